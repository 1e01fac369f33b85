package client

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

// BenchmarkReceiptBatch measures decoding and handling one block's receipts, for the first copy and for a later one.
func BenchmarkReceiptBatch(b *testing.B) {
	keys := linktest.NewEpoch(b)
	for _, count := range []int{1, 64} {
		ids, results := make([]certificate.Hash, count), make([][]byte, count)
		for index := range ids {
			ids[index] = certificate.HashCommand(binary.AppendUvarint(nil, uint64(index)))
			results[index] = api.Encode(&api.Result{CommandId: ids[index][:], Code: api.ResultCode_RESULT_CODE_APPLIED})
		}
		tree := certificate.NewMerkleTree(results)
		batch := &api.ReceiptBatch{Checkpoint: &api.CheckpointProof{Certificate: keys.Certify(certificate.Checkpoint{ResultsRoot: tree.Root()}, 0, 1, 2)}}
		for index, result := range results {
			batch.Receipts = append(batch.Receipts, &api.Receipt{Result: result, Path: tree.Prove(index)})
		}
		encoded := api.Encode(batch)
		for _, copyName := range []string{"first", "later"} {
			b.Run(fmt.Sprintf("receipts=%d/%s", count, copyName), func(b *testing.B) {
				c := &Client{epoch: newEpoch(b.Context(), keys.Trust), outbox: outbox{inFlight: map[certificate.Hash]*Pending{{}: {}}}}
				for b.Loop() {
					if copyName == "first" {
						clear(c.checkpoints.entries)
						for _, id := range ids {
							c.outbox.inFlight[id] = &Pending{id: id, done: make(chan struct{})}
						}
					}
					received := &api.ReceiptBatch{}
					if received.UnmarshalVT(encoded) != nil || c.handleReceipts(c.epoch, received) != nil || len(c.outbox.inFlight) != 1 {
						b.Fatal("the receipts did not resolve their commands")
					}
				}
			})
		}
	}
}
