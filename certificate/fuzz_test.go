package certificate_test

import (
	"bytes"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The fuzzer holds no private key, so whatever a verifier accepts must prove the same statement as the seed input.

func FuzzFixedEncodings(f *testing.F) {
	f.Add((&certificate.Checkpoint{View: 1}).Encode())
	f.Add((&certificate.Header{View: 1}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if checkpoint, err := certificate.DecodeCheckpoint(encoded); err == nil && !bytes.Equal(checkpoint.Encode(), encoded) {
			t.Errorf("checkpoint %+v has two encodings", checkpoint)
		}
		if header, err := certificate.DecodeHeader(encoded); err == nil && !bytes.Equal(header.Encode(), encoded) {
			t.Errorf("header %+v has two encodings", header)
		}
	})
}

func FuzzVerifyReceipt(f *testing.F) {
	managers := newTrust(f, "a").Current()
	f.Add(api.Encode(signReceipt(managers)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		receipt := &api.Receipt{}
		if receipt.UnmarshalVT(encoded) != nil {
			return
		}
		if result, err := managers.VerifyReceipt(receipt); err == nil && !result.EqualVT(newResult(int(result.Index))) {
			t.Errorf("the forged result %v was accepted", result)
		}
	})
}

func FuzzDecodeTrust(f *testing.F) {
	genuine := extendTrust(f, newTrust(f, "a"), 2)
	f.Add(genuine.Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		trust, err := certificate.DecodeTrust(encoded)
		if err != nil || trust.ClusterID() != genuine.ClusterID() {
			return
		}
		if expected, err := genuine.GetManagers(trust.Current().Epoch()); err != nil || expected.Hash() != trust.Current().Hash() {
			t.Errorf("the forged manager set %v was accepted", trust.Current().Set())
		}
	})
}

func FuzzVerifyEvidence(f *testing.F) {
	trust := newTrust(f, "a")
	sign := func(domain certificate.Domain, message []byte) *api.SignedStatement {
		return &api.SignedStatement{Domain: string(domain), Message: message, Signature: newKey(1, 2).Sign(trust.Current().Scope(domain), message)}
	}
	checkpoint := newCheckpoint(trust.Current())
	vote := sign(certificate.DomainBlockVote, checkpoint.Encode())
	for _, skippedView := range []uint64{checkpoint.View, checkpoint.View + 1} {
		f.Add(api.Encode(&api.Evidence{
			FormatVersion: certificate.EvidenceVersion, Epoch: 1, Signer: 2,
			First: vote, Second: sign(certificate.DomainSkipVote, certificate.EncodeSkip(skippedView)),
		}))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if proven, err := trust.VerifyEvidence(encoded); err == nil && (proven.FaultySigner != 2 || proven.View != checkpoint.View) {
			t.Errorf("forged evidence of %+v was accepted", proven)
		}
	})
}

func FuzzVerifiersAgree(f *testing.F) {
	key := newKey(1, 1)
	public := key.Public()
	f.Add(public[:], []byte("message"), key.Sign(testScope, []byte("message")))
	for _, encoding := range listSmallOrderEncodings() {
		f.Add(encoding[:], []byte{}, append(encoding[:], make([]byte, 32)...))
	}
	f.Fuzz(func(t *testing.T, encodedKey, message, signature []byte) {
		if _, err := certificate.ParsePublicKey(encodedKey); err == nil || len(encodedKey) == len(public) {
			verifyEverywhere(t, certificate.PublicKey(encodedKey), message, signature)
		}
	})
}
