package client

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

// holdCommand returns a command that is in flight, and its ID.
func holdCommand(t *testing.T, f *fakeCluster, c *Client) (*Pending, []byte) {
	f.update(func() { f.held = true })
	pending := c.Submit(newScale("web"))
	outcome := waitFor(t, pending, 100*time.Millisecond)
	expectStatus(t, outcome, StatusUnknown)
	return pending, outcome.CommandID[:]
}

func TestForgedReceiptsResolveNothing(t *testing.T) {
	forgeries := map[string]func(retired, current *linktest.Epoch, result *api.Result) *api.ReceiptBatch{
		"two signatures": func(_, current *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			return newReceiptBatch(current, result, 0, 1)
		},
		"repeated signer": func(_, current *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			return newReceiptBatch(current, result, 0, 0, 1)
		},
		"retired set": func(retired, _ *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			return newReceiptBatch(retired, result, 0, 1, 2)
		},
		"future set": func(_, current *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			return newReceiptBatch(current.Replace(t, 1, 9), result, 0, 1, 2)
		},
		"another cluster": func(_, _ *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			return newReceiptBatch(linktest.NewEpoch(t).Replace(t, 1, 9), result, 0, 1, 2)
		},
		"another command's path": func(_, current *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			batch := newReceiptBatch(current, &api.Result{CommandId: make([]byte, 32)}, 0, 1, 2)
			batch.Receipts[0].Result = api.Encode(result)
			return batch
		},
		"false ancestor": func(_, current *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			batch := newReceiptBatch(current, result)
			genuine := current.Certify(certificate.Checkpoint{Height: 1}, 0, 1, 2)
			batch.Checkpoint = &api.CheckpointProof{Ancestors: [][]byte{batch.Checkpoint.Certificate.Checkpoint}, Certificate: genuine}
			return batch
		},
		"missing fields": func(_, _ *linktest.Epoch, result *api.Result) *api.ReceiptBatch {
			return &api.ReceiptBatch{Receipts: []*api.Receipt{{}, {Result: commandIDPrefix}, {Result: api.Encode(result)}}}
		},
	}
	for name, forge := range forgeries {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				retired := f.epoch
				f.replaceManager(0)
				pending, id := holdCommand(t, f, f.dial())
				f.sendFrom(0, &api.ClientResponse{Receipts: forge(retired, f.epoch, &api.Result{CommandId: id, Code: api.ResultCode_RESULT_CODE_CONFLICT})})
				expectStatus(t, waitFor(t, pending, time.Second), StatusUnknown)
				f.update(func() { f.held = false })
				expectStatus(t, pending.Wait(t.Context()), StatusApplied)
			})
		})
	}
}

func TestReceiptOfTheSendingEpochCountsAfterReconfiguration(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(dropAllButReadiness, 0, 1, 2, 3)
		c := f.dial()
		pending := c.Submit(newScale("web"))
		synctest.Wait()
		f.replaceManager(0)
		time.Sleep(time.Second)
		f.setFilter(nil, 1)
		expectStatus(t, waitFor(t, pending, time.Minute), StatusApplied)
		if epoch := c.Trust().Current().Epoch(); epoch != 2 {
			t.Errorf("the client is in epoch %d", epoch)
		}
	})
}

func TestUnverifiedCopyOfCachedProofNeverReachesCaller(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		_, firstID := holdCommand(t, f, c)
		second, secondID := holdCommand(t, f, c)
		results := [][]byte{
			api.Encode(&api.Result{CommandId: firstID, Code: api.ResultCode_RESULT_CODE_APPLIED}),
			api.Encode(&api.Result{CommandId: secondID, Code: api.ResultCode_RESULT_CODE_APPLIED}),
		}
		tree := certificate.NewMerkleTree(results)
		for index, signers := range [][]int{{0, 1, 2}, {}} {
			f.sendFrom(0, &api.ClientResponse{Receipts: &api.ReceiptBatch{
				Checkpoint: &api.CheckpointProof{Certificate: f.epoch.Certify(certificate.Checkpoint{ResultsRoot: tree.Root()}, signers...)},
				Receipts:   []*api.Receipt{{Result: results[index], Path: tree.Prove(index)}},
			}})
		}
		if _, err := c.Trust().Current().VerifyReceipt(waitFor(t, second, time.Second).Receipt); err != nil {
			t.Errorf("the receipt does not verify offline: %v", err)
		}
	})
}

func TestExecutedClaimNeedsTwoManagersAndVerifiedRead(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.ignoresSignsResult = true })
		pending, id := holdCommand(t, f, f.dial())
		claim := &api.ClientResponse{ExecutedCommands: [][]byte{{1}, id, id}}
		f.sendFrom(0, claim)
		f.sendFrom(0, claim)
		if count := f.countRequests(func(request *api.ClientRequest) bool { return request.Read != nil }); count != 0 {
			t.Errorf("one manager's claim caused %d reads", count)
		}
		f.sendFrom(1, claim)
		expectStatus(t, waitFor(t, pending, time.Second), StatusUnknown)

		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			if response.Receipts != nil {
				response.Receipts, response.ExecutedCommands = nil, [][]byte{id}
			}
			return true
		}, 0, 1, 2, 3)
		f.update(func() { f.held = false })
		outcome := waitFor(t, pending, time.Second)
		if expectStatus(t, outcome, StatusApplied); outcome.Receipt != nil || outcome.Result == nil {
			t.Errorf("the outcome has receipt %v and result %v", outcome.Receipt, outcome.Result)
		}
	})
}

func TestCommandsThatCommitThroughDistantDescendantsApply(t *testing.T) {
	for _, ancestorCount := range []int{api.MaxProofAncestors, api.MaxProofAncestors + 1, 5000} {
		runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
			f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
				if response.Receipts == nil {
					return true
				}
				checkpoint, _ := certificate.DecodeCheckpoint(response.Receipts.Checkpoint.Certificate.Checkpoint)
				proof := &api.CheckpointProof{}
				for range ancestorCount {
					proof.Ancestors = append(proof.Ancestors, checkpoint.Encode())
					checkpoint.ParentHash = checkpoint.Hash()
					checkpoint.Height++
				}
				proof.Certificate = f.epoch.Certify(checkpoint, 0, 1, 2)
				response.Receipts = &api.ReceiptBatch{Checkpoint: proof, Receipts: response.Receipts.Receipts}
				return true
			}, 0, 1, 2, 3)
			c := f.dial()
			for range 3 {
				outcome := waitFor(t, c.Submit(newScale("web")), time.Second)
				if expectStatus(t, outcome, StatusApplied); (outcome.Receipt.GetCheckpoint() != nil) != (ancestorCount <= api.MaxProofAncestors) {
					t.Errorf("with %d ancestors, the presence of a checkpoint is %t", ancestorCount, outcome.Receipt.GetCheckpoint() != nil)
				}
			}
		})
	}
}

func TestFloodingManagerIsThrottledAndDelaysNothing(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		c := f.dial()
		f.sendFrom(0, &api.ClientResponse{Receipts: &api.ReceiptBatch{Receipts: make([]*api.Receipt, 1<<20)}})
		if err := c.GetManagerStatuses(t.Context())[0].Err; err == nil {
			t.Error("the stream survived a message of a million receipts")
		}
		time.Sleep(time.Second)
		f.update(func() {
			for id := range uint64(10_000) {
				f.streams[0].Send(&api.ClientResponse{Id: 1<<40 + id, Readiness: &api.Readiness{Ready: id%2 == 0}})
			}
		})
		startedAt := time.Now()
		submitSequence(t, f, c, 10, 0)
		if _, err := c.ListServices(t.Context(), ""); err != nil || time.Since(startedAt) > 5*minBodyDelay {
			t.Errorf("the commands and a read took %s, with error %v", time.Since(startedAt), err)
		}
		startedAt = time.Now()
		if err := c.GetManagerStatuses(t.Context())[0].Err; err != nil || time.Since(startedAt) == 0 {
			t.Errorf("the flood was not throttled, or the status failed with %v", err)
		}
	})
}

// A worker refuses a log request above 64 KiB, so a padded receipt would let a faulty manager deny access to logs.
func TestReceiptHoldsNoPadding(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		pending, id := holdCommand(t, f, f.dial())
		batch := newReceiptBatch(f.epoch, &api.Result{CommandId: id, Code: api.ResultCode_RESULT_CODE_APPLIED}, 0, 1, 2)
		honestSize, commit := batch.SizeVT(), batch.Checkpoint.Certificate
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: 3, Signature: make([]byte, 32<<10)})
		for _, part := range []api.Message{batch.Checkpoint, commit, commit.Signatures[0]} {
			require.NoError(t, part.UnmarshalVT(bytes.Repeat([]byte{15 << 3, 0}, 16<<10)))
		}
		f.sendFrom(0, &api.ClientResponse{Receipts: batch})
		receipt := waitFor(t, pending, time.Second).Receipt
		if _, err := f.epoch.Trust.Current().VerifyReceipt(receipt); err != nil || receipt.SizeVT() > honestSize {
			t.Errorf("the receipt has %d bytes and error %v, expected at most %d and none", receipt.SizeVT(), err, honestSize)
		}
	})
}
