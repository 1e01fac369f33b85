package client

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func isChangeWait(request *api.ClientRequest) bool { return request.GetRead().GetWaitForChange() }

func TestWatchesLeaveSlotsToReadsAndAreCanceled(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(func(request *api.ClientRequest, _ *api.ClientResponse) bool { return !isChangeWait(request) }, 0, 1, 2, 3)
		c, query := f.dial(), &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}
		ctx, cancel := context.WithCancel(t.Context())
		for range 300 {
			go c.WaitForChange(ctx, query, 1) //nolint:errcheck // The test cancels the wait.
		}
		require.Equal(t, certificate.ManagerCount*maxChangeWaits, f.countRequests(isChangeWait))
		cancel()
		synctest.Wait()
		_, _, err := c.Read(t.Context(), query)
		require.NoError(t, err)
		synctest.Wait()
		f.update(func() {
			var canceledIDs []uint64
			for _, request := range f.requests[0] {
				canceledIDs = append(canceledIDs, request.CanceledIds...)
			}
			require.False(t, slices.ContainsFunc(f.requests[0], func(request *api.ClientRequest) bool {
				return isChangeWait(request) && !slices.Contains(canceledIDs, request.Id)
			}), "a wait was not canceled")
		})
	})
}

func TestWaitForChangeReflectsEveryAcknowledgedCommand(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		var changedHeight uint64
		f.update(func() {
			changedHeight = f.appendState("first")
			f.appendState("second")
		})
		// The managers that respond first have committed only the first change.
		f.setFilter(filterReads(func(request *api.ClientRequest, response *api.ClientResponse) {
			if isChangeWait(request) {
				response.Read.Certificate = f.epoch.Certify(certificate.Checkpoint{Height: changedHeight}, 1, 2, 3)
				setResult(request, response, f.evaluateQuery(request.Read.Query, changedHeight))
			}
		}), 0, 1, 2, 3)
		result, _, err := f.dial().WaitForChange(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}, changedHeight-1)
		require.NoError(t, err)
		require.Equal(t, []string{"first", "second"}, listNames(result.Services))
	})
}

func TestCommandWithADiscardedResultLeavesTheWindow(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool { return response.Receipts == nil }, 0, 1, 2, 3)
		c := f.dial()
		pending := c.Submit(newScale("first"))
		time.Sleep(minResendDelay / 2)
		var id certificate.Hash
		f.update(func() {
			for id = range f.receipts {
				delete(f.receipts, id)
			}
		})
		f.setFilter(nil, 0, 1, 2, 3)
		// Each resend renews the claims.
		for range 2 {
			for index := range certificate.Quorum {
				f.sendFrom(index, &api.ClientResponse{ExecutedCommands: [][]byte{id[:]}})
			}
		}
		expectStatus(t, c.Execute(t.Context(), newScale("second")), StatusApplied)
		f.update(func() { require.Equal(t, f.executed[1].Sequence-1, f.executed[1].AcknowledgedSequence) })
		select {
		case <-pending.Done():
			require.ErrorIs(t, pending.Wait(t.Context()).Err, errResultDiscarded)
		default:
			t.Fatal("the command has no final outcome")
		}
	})
}
