package manager

import (
	"github.com/quorate/quorate/internal/state"
)

// The cost of replaying each part of a block, in units of 250 ns. All managers need the same values, or they cannot
// confirm each other's snapshots, so a change needs a new feature level.
const (
	blockReplayWeight        = 64
	reportReplayWeight       = 192
	statusUpdateReplayWeight = 16
	operationReplayWeight    = 128
	taskChangeReplayWeight   = 64
	// The assignment of a changed worker is hashed whole.
	assignedTaskReplayWeight = 1
)

// estimateReplayWeight returns the consensus.Execution.ReplayWeight of block, which led to after.
func estimateReplayWeight(block state.Block, effects *state.Effects, after *state.State) uint64 {
	weight := blockReplayWeight + len(effects.TaskChanges)*taskChangeReplayWeight
	for _, report := range block.Reports {
		weight += reportReplayWeight + len(report.Body.StatusUpdates)*statusUpdateReplayWeight
	}
	for _, command := range block.Commands {
		weight += len(command.Body.Operations) * operationReplayWeight
	}
	for _, index := range effects.ChangedWorkers {
		weight += after.Fleet().CountAssignedTasks(index) * assignedTaskReplayWeight
	}
	return uint64(weight)
}
