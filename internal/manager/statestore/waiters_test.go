package statestore

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

func commitHeights(store *Store, first, last uint64) {
	for height := first; height <= last; height++ {
		store.Retain(height, &state.State{}, 0, time.Now())
	}
	store.Publish(&Committed{Checkpoint: certificate.Checkpoint{Height: last}})
	synctest.Wait()
}

func startWaiter(ctx context.Context, store *Store, height uint64) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := store.WaitForHeight(ctx, height)
		result <- err
	}()
	synctest.Wait()
	return result
}

func TestCommitWakesExactlyTheWaitersOfTheHeightsThatItReaches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New()
		results := map[uint64]<-chan error{}
		for _, height := range []uint64{6, 2, 5, 3} {
			results[height] = startWaiter(t.Context(), store, height)
		}
		commitHeights(store, 1, 5)
		for _, height := range []uint64{2, 3, 5} {
			require.NoError(t, <-results[height], "height %d", height)
		}
		require.Empty(t, results[6])
		commitHeights(store, 6, 6)
		require.NoError(t, <-results[6])
		require.NoError(t, <-startWaiter(t.Context(), store, 6))
		require.Zero(t, store.waiters.groups.Len())
	})
}

func TestCanceledWaiterFreesItsEntryAndKeepsTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := New()
		ctx, cancel := context.WithCancel(t.Context())
		canceled := []<-chan error{startWaiter(ctx, store, 1), startWaiter(ctx, store, 1<<60)}
		remaining := startWaiter(t.Context(), store, 1)
		cancel()
		for _, result := range canceled {
			require.ErrorIs(t, <-result, context.Canceled)
		}
		require.Equal(t, []uint64{1}, store.waiters.groups.Keys())
		commitHeights(store, 1, 1)
		require.NoError(t, <-remaining)
	})
}
