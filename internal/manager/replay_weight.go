package manager

import (
	"time"

	"github.com/quorate/quorate/internal/state"
)

const replayWeightUnit = 250 * time.Nanosecond

// The cost of replaying each part of a block, in replayWeightUnit. All managers need the same values, or they cannot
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
	weight := blockReplayWeight + estimateChangeWeight(block, effects)
	for _, report := range block.Reports {
		weight += reportReplayWeight + len(report.Body.StatusUpdates)*statusUpdateReplayWeight
	}
	for _, index := range effects.ChangedWorkers {
		weight += after.Fleet().CountAssignedTasks(index) * assignedTaskReplayWeight
	}
	return uint64(weight)
}

// estimateChangeWeight returns the weight of the commands and task changes of block, which no report of one manager can raise.
func estimateChangeWeight(block state.Block, effects *state.Effects) int {
	weight := len(effects.TaskChanges) * taskChangeReplayWeight
	for _, command := range block.Commands {
		weight += len(command.Body.Operations) * operationReplayWeight
	}
	return weight
}
