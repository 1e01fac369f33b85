package state

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestLookupFindsExactlyTheUnacknowledgedResults(t *testing.T) {
	const sessionCount = 3 * maxRecentResults
	var store sessionStore
	// Some of these IDs have the same prefix.
	getCommandID := func(index int) []byte { return fmt.Appendf(nil, "%09d", index) }
	getSessionKey := func(index int) string { return (&SessionKey{ExpiresAtMs: int64(index)}).encode() }
	isAcknowledged := map[int]bool{}
	for index := range sessionCount {
		store.recordResult(getSessionKey(index), nil, &api.Command{Sequence: 1}, &api.Result{CommandId: getCommandID(index), Height: uint64(index)})
		// One of these results is still recent, and the other one has entered the maps.
		for _, earlier := range []int{index - 5, index - maxRecentResults - 6} {
			if earlier >= 0 && index%3 == 0 {
				store.acknowledgeResults(getSessionKey(earlier), nil, 1)
				isAcknowledged[earlier] = true
			}
		}
		store.applyResultWrites()
		store.applyIndexWrites()
	}
	for index := range sessionCount {
		result, _, found := store.findResult(getCommandID(index))
		require.Equal(t, !isAcknowledged[index], found, "result %d", index)
		require.True(t, !found || result.Height == uint64(index), "result %d has height %d", index, result.GetHeight())
	}
	store.index.indexRecentResults(&store.results)
	require.Equal(t, store.results.Len(), store.index.keysByAge.Len(), "results by age")
	require.Equal(t, store.results.Len(), store.index.keysByCommand.Len(), "results by command")
}
