package statestore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

func TestRetentionFallsWithTheRateOfTaskChanges(t *testing.T) {
	const blockInterval, lastHeight = 10 * time.Millisecond, 400
	for taskChangeCount, expected := range map[int]time.Duration{
		0: maxRetention, 15: maxRetention, maxRetainedTaskChanges / 100: time.Second, maxRetainedTaskChanges: minRetention,
	} {
		store, now := New(), time.Unix(0, 0)
		for height := range uint64(lastHeight + 1) {
			now = now.Add(blockInterval)
			store.Retain(height, &state.State{}, taskChangeCount, now)
			store.Prune(now)
		}
		store.Publish(&Committed{Checkpoint: certificate.Checkpoint{Height: lastHeight}})
		oldestHeight := lastHeight - uint64(expected/blockInterval) - 1
		_, err := store.WaitForHeight(t.Context(), oldestHeight)
		require.NoError(t, err, "%d task changes in each block", taskChangeCount)
		_, err = store.WaitForHeight(t.Context(), oldestHeight-1)
		require.ErrorContains(t, err, "no longer held", "%d task changes in each block", taskChangeCount)
	}
}
