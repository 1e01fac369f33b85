package witness

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestLiveTasksEqualAMapAcrossTheOverflow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var live liveTasks
	expected := map[uint64]bool{}
	for step := range 4000 {
		// The set grows and shrinks in turns, so that an ID in the overflow is updated while the slice has room.
		exitPercent := 10 + step/500%2*80
		update := &statepb.TaskStatusUpdate{TaskId: random.Uint64N(3 * maxListedLiveTasks), Started: random.IntN(20) > 0, Exited: random.IntN(100) < exitPercent}
		live.applyStatusUpdate(update)
		if expected[update.TaskId] = true; !update.Started || update.Exited {
			delete(expected, update.TaskId)
		}
		require.Equal(t, expected[update.TaskId], live.has(update.TaskId))
		require.Equal(t, len(expected), live.count())
		require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(slices.Values(live.listIDs())))
	}
}
