package client

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/fuzzing"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

func FuzzDecodeOperatorFiles(f *testing.F) {
	keys, signer, snapshot := linktest.NewEpoch(f), certificate.GenerateKey(), []byte("snapshot")
	trustText := lo.Must(keys.Trust.MarshalText())
	header := backupHeader{
		Trust: keys.Trust, Proof: api.Encode(&api.CheckpointProof{Certificate: keys.Certify(certificate.Checkpoint{Height: 7}, 0, 1, 2)}),
		Signer: signer.Public(), Digest: sha256.Sum256(snapshot), Size: uint64(len(snapshot)),
	}
	files := [][]byte{
		fmt.Appendf(nil, "version: 1\nname: admin\nprivate_key: %s\ntrust: %s\n", encodePrivateKey(signer), trustText),
		fmt.Appendf(nil, "%s%s.%s", joinTokenPrefix, encodePrivateKey(signer), trustText),
		append(lo.Must(header.encodeSigned(signer)), snapshot...),
	}
	for index, content := range files {
		f.Add(uint8(index), fuzzing.NewMask(content))
	}
	f.Fuzz(func(t *testing.T, fileIndex uint8, mask []byte) {
		original := files[int(fileIndex)%len(files)]
		content := fuzzing.ApplyMask(original, mask)
		config, configErr := decodeConfig(content)
		token, tokenErr := ParseJoinToken(string(content))
		var restored bytes.Buffer
		backup, backupErr := VerifyBackup(bytes.NewReader(content), &restored)
		switch {
		case configErr == nil && config.validate() != nil, tokenErr == nil && token.validate() != nil:
			t.Fatalf("%q gives a configuration without a key or a trust chain", content)
		case backupErr == nil && (backup.Checkpoint.Height != 7 || !bytes.Equal(restored.Bytes(), snapshot)):
			t.Fatalf("the altered backup %q verifies", content)
		case configErr != nil && tokenErr != nil && backupErr != nil && bytes.Equal(content, original):
			t.Fatalf("a valid file is refused: %v", errors.Join(configErr, tokenErr, backupErr))
		}
	})
}

func FuzzHandleReceipts(f *testing.F) {
	keys, id := linktest.NewEpoch(f), certificate.Hash{1}
	result := &api.Result{CommandId: id[:], Code: api.ResultCode_RESULT_CODE_CONFLICT}
	original := api.Encode(newReceiptBatch(keys, result, 0, 1, 2))
	f.Add(fuzzing.NewMask(original))
	f.Fuzz(func(t *testing.T, mask []byte) {
		encoded, batch, pending := fuzzing.ApplyMask(original, mask), &api.ReceiptBatch{}, &Pending{id: id, done: make(chan struct{})}
		c := &Client{epoch: newEpoch(t.Context(), keys.Trust), outbox: outbox{inFlight: map[certificate.Hash]*Pending{id: pending}}}
		if api.DecodeBounded(encoded, batch) != nil {
			return
		}
		err := c.handleReceipts(c.epoch, batch)
		if (pending.isResolved() || bytes.Equal(encoded, original)) && !pending.outcome.Result.EqualVT(result) {
			t.Fatalf("the result is %v with error %v, expected %v", pending.outcome.Result, err, result)
		}
	})
}
