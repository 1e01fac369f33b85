package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestOnlyALastingJumpOfTheManagersClocksDatesACommand(t *testing.T) {
	for jumpDuration, isFollowed := range map[time.Duration]bool{time.Second: false, time.Hour: true} {
		runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
			correctedAt := time.Now().Add(jumpDuration)
			f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
				if response.Readiness != nil && time.Now().Before(correctedAt) {
					response.Readiness.ClockMs += 8 * time.Hour.Milliseconds()
				}
				return true
			}, 0, 1, 2, 3)
			c := f.dial()
			expectStatus(t, c.ScaleService(t.Context(), "first", 1), StatusApplied)
			startedAt := time.Now()
			expectStatus(t, c.ScaleService(t.Context(), "second", 1), StatusApplied)
			require.Zero(t, time.Since(startedAt))
			f.update(func() {
				assert.Equal(t, isFollowed, f.executed[0].DeadlineAtMs > time.Now().Add(time.Hour).UnixMilli())
			})
		})
	}
}

func TestJoinReturnsToItsProofAfterARaiseOfTheFeatureLevel(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			if response.Receipts == nil {
				return true
			}
			result := &api.Result{}
			assert.NoError(t, result.UnmarshalVT(response.Receipts.Receipts[0].Result))
			switch result.Height {
			case 2:
				result.Code, result.Message = api.ResultCode_RESULT_CODE_INVALID, "unknown field at feature level 3"
			case 3:
				result.Code, result.Message = api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "no proof, which feature level 4 requires"
			}
			response.Receipts = newReceiptBatch(f.epoch, result, 0, 1, 2)
			return true
		}, 0, 1, 2, 3)
		expectStatus(t, f.dial().executeJoin(t.Context(), &api.WorkerSpec{}, []byte("proof")), StatusApplied)
		f.update(func() { assert.NotEmpty(t, f.executed[2].Operations[0].GetJoinWorker().PossessionProof) })
	})
}

func TestAppliedCommandHasAReceiptAfterAllManagersHaveLostTheirs(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			if response.Receipts != nil && len(f.executed) == 1 {
				id, _ := findCommandID(response.Receipts.Receipts[0])
				response.Receipts, response.ExecutedCommands = nil, [][]byte{id[:]}
			}
			return true
		}, 0, 1, 2, 3)
		outcome, managers := f.dial().ScaleService(t.Context(), "web", 1), f.epoch.Trust.Current()
		require.NoError(t, outcome.Err)
		result, err := managers.VerifyReceipt(outcome.Receipt)
		require.NoError(t, err)
		require.True(t, result.EqualVT(outcome.Result))

		for name, edit := range map[string]func(*api.Receipt){
			"result":          func(r *api.Receipt) { r.Result[len(r.Result)-1]++ },
			"epoch":           func(r *api.Receipt) { r.ResultCertificate.Epoch++ },
			"repeated signer": func(r *api.Receipt) { r.ResultCertificate.Signatures[2] = r.ResultCertificate.Signatures[0] },
		} {
			edited := outcome.Receipt.CloneVT()
			edit(edited)
			_, err := managers.VerifyReceipt(edited)
			require.Error(t, err, name)
		}
	})
}

// Manager 0 is faulty and omits its signature, while the replies of manager 3 are lost.
func TestOmittedResultSignatureDoesNotReplaceTheReceiptFromLevel5(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() { f.featureLevel = signedResultsFeatureLevel })
		dropReceipts := func(_ *api.ClientRequest, response *api.ClientResponse) bool {
			if response.Receipts != nil {
				id, _ := findCommandID(response.Receipts.Receipts[0])
				response.Receipts, response.ExecutedCommands = nil, [][]byte{id[:]}
			}
			return true
		}
		f.setFilter(dropReceipts, 1, 2)
		f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
			response.ResultSignature = nil
			return dropReceipts(request, response)
		}, 0)
		returnsAt := time.Now().Add(time.Minute)
		f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
			return time.Now().After(returnsAt) && dropReceipts(request, response)
		}, 3)
		outcome := f.dial().ScaleService(t.Context(), "web", 1)
		require.NoError(t, outcome.Err)
		require.NotNil(t, outcome.Receipt)
		_, err := f.epoch.Trust.Current().VerifyReceipt(outcome.Receipt)
		require.NoError(t, err)
	})
}
