package orchestrator

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestHistoriesWithPausesConvergeWithVolumes(t *testing.T) { TestHistoriesWithPausesConverge(t) }

func TestHistoriesWithPausesConvergeWithContainers(t *testing.T) { TestHistoriesWithPausesConverge(t) }

// A block of a pause forgets its own records of work, so each must reach a persistent queue.
func TestHistoriesWithPausesConverge(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := runRandomBlocks(t, rapid.IntRange(1, 8).Draw(t, "worker count"), func(s *simulation, operations []func(*Orchestrator)) {
			toggle := drawOne(t, "toggle", func(*Orchestrator) {}, func(*Orchestrator) {}, (*Orchestrator).Pause, (*Orchestrator).Resume)
			applyOperations(s, append(operations, toggle))
			s.require(!s.fleet.IsPaused() || !s.fleet.HasWork(), "a paused fleet has work")
		})
		s.runBlock(func(o *Orchestrator) {
			o.Resume()
			for index, workerSpec := range newReader(s.fleet).ListWorkers() {
				o.SetWorkerUp(index)
				o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: workerSpec.GetKey()})
			}
		})
		s.runUntilSettled()
		for _, current := range s.fleet.store.Services.Ascend(0) {
			s.checkConverged(current)
			s.checkUnplacedSlots(current)
		}
	})
}

// A pause ignores the workers' reports of their markers, so running workers would seem to be off.
func TestRestoreCannotBeFinishedDuringAPause(t *testing.T) {
	s := newContainerSimulation(t, 2)
	s.deployTogether(makeMountingSpec("db", 1, namedText))
	s.runBlock(func(o *Orchestrator) {
		o.Pause()
		o.PrepareRestore()
		for _, finish := range []*api.FinishRestore{{}, {WithoutWorkers: []string{"worker-0", "worker-1"}}} {
			s.requireRejection(o.FinishRestore(finish), api.ResultCode_RESULT_CODE_CONFLICT, "quorate orchestration resume")
		}
	})
}
