package manager

import "github.com/quorate/quorate/internal/state"

// getReplayWeight is estimateReplayWeight, except that a block on a parent at feature level 1 has none. Release 0.1.0
// stored chain weights without it, and managers that replay from different snapshots must reach the same one.
func getReplayWeight(parent *state.State, block state.Block, effects *state.Effects, after *state.State) uint64 {
	if parent.IsLevel1() {
		return 0
	}
	return estimateReplayWeight(block, effects, after)
}
