package orchestrator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestCommandsInOneBlockShareTheChangesOfAService(t *testing.T) {
	for name, test := range map[string]struct {
		targets  []uint32
		expected []int
	}{
		"up twice":          {[]uint32{10, 12}, []int{5, 2}},
		"down twice":        {[]uint32{3, 0}, []int{2, 3}},
		"partly taken back": {[]uint32{8, 12, 10}, []int{3, 2, 0}},
		"fully taken back":  {[]uint32{9, 5}, []int{0, 0}},
		"reversed":          {[]uint32{9, 2}, []int{0, 3}},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newRolloutSimulation(t, 5, nil)
			var ids []certificate.Hash
			changes := s.runBlock(func(o *Orchestrator) {
				for _, target := range test.targets {
					ids = append(ids, s.submitScale(o, "web", target))
				}
			}).TaskChanges
			total := 0
			for position, expected := range test.expected {
				count := countDirectChanges(changes, ids[position])
				s.require(count == expected, "command %d caused %d changes, expected %d", position, count, expected)
				total += count
			}
			s.require(total == len(changes), "%d changes, of which %d are attributed", len(changes), total)
		})
	}
}

// requireOwnBlockEffect checks that a scale and a drain take effect in the block that contains them.
func (s *simulation) requireOwnBlockEffect(drained string, before func(*Orchestrator)) []TaskChange {
	s.t.Helper()
	var scaleID, drainID certificate.Hash
	replicas := s.getService("small").GetDesiredTasks()
	changes := s.runBlock(func(o *Orchestrator) {
		before(o)
		scaleID, drainID = s.submitScale(o, "small", replicas+10), s.submitAvailability(o, drained, drain)
	}).TaskChanges
	s.require(countDirectChanges(changes, scaleID) == 10, "the scale caused %d of 10 changes", countDirectChanges(changes, scaleID))
	s.require(countDirectChanges(changes, drainID) > 0, "the drain started no replacement")
	s.require(len(changes) <= 2500, "one block made %d changes", len(changes))
	return changes
}

func newLargeSimulation(t *testing.T) *simulation {
	s := newSimulation(t)
	s.checked = false
	s.addWorkers(0, 400, nil)
	s.deployService(makeServiceSpec("small", "v1", 400))
	return s
}

func TestSmallCommandsTakeEffectInTheirOwnBlockBehindALargeDeploy(t *testing.T) {
	s := newLargeSimulation(t)
	var largeID certificate.Hash
	changes := s.requireOwnBlockEffect("worker-1", func(o *Orchestrator) { largeID = s.submitDeploy(o, makeServiceSpec("large", "v1", 100_000)) })
	changes = append(changes, s.requireOwnBlockEffect("worker-2", func(*Orchestrator) {})...)
	for s.fleet.HasWork() {
		changes = append(changes, s.runBlock(nil).TaskChanges...)
	}
	s.require(countDirectChanges(changes, largeID) == 100_000, "%d deferred starts kept their cause", countDirectChanges(changes, largeID))
}

func TestCommandsDoNotLiftTheBacklogOfALargeDeployIntoTheForeground(t *testing.T) {
	s := newLargeSimulation(t)
	s.deployService(makeServiceSpec("large", "v1", 100_000))
	for name, submit := range map[string]func(*Orchestrator){
		"drain": func(o *Orchestrator) { s.submitAvailability(o, "worker-1", drain) },
		"scale": func(o *Orchestrator) { s.submitScale(o, "large", 100_001) },
	} {
		changeCount := len(s.runBlock(submit).TaskChanges)
		s.require(changeCount <= 500, "a block with one %s made %d changes", name, changeCount)
	}
}

func TestScaleAndDrainDoNotWaitForTheBatchOfTheirOwnService(t *testing.T) {
	s := newLargeSimulation(t)
	service := makeServiceSpec("large", "v1", 4000)
	service.Update = &api.UpdatePolicy{Parallelism: new(uint32(0))}
	s.deployService(service)
	s.runUntilSettled()
	service.Task.Image = "v2"
	s.deployService(service)
	for name, submit := range map[string]func(*Orchestrator) certificate.Hash{
		"drain": func(o *Orchestrator) certificate.Hash { return s.submitAvailability(o, "worker-399", drain) },
		"scale": func(o *Orchestrator) certificate.Hash { return s.submitScale(o, "large", 4001) },
	} {
		var id certificate.Hash
		changes := s.runBlock(func(o *Orchestrator) { id = submit(o) }).TaskChanges
		changes = slices.DeleteFunc(changes, func(change TaskChange) bool { return change.Service != "large" })
		s.require(countDirectChanges(changes, id) > 0, "the %s changed no task of the service in its block", name)
	}
	s.require(s.fleet.HasWork(), "the batch is full")
}

func TestDrainAtTheDeadlineOfARolloutHasTheDisruptionBudgetOfTheRollback(t *testing.T) {
	s, service := newSimulation(t), makeServiceSpec("web", "v1", 12)
	s.addWorkers(0, 2, nil)
	service.MaxDisruptions = 1
	s.deployService(service)
	s.runUntilSettled()
	service.Task.Image, service.MaxDisruptions = "v2", 3
	service.Update = &api.UpdatePolicy{ProgressDeadlineMs: 1000, FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
	s.deployService(service)
	for deadlineMs := s.fleet.rollouts.rules.getRolloutWakeTime(s.fleet.store.LookUpService("web")); ; s.runBlock(func(*Orchestrator) {}) {
		if s.timeMs += maxClockStepMs; s.fleet.store.ClockMs+maxClockStepMs >= deadlineMs {
			break
		}
	}
	s.setAvailability("worker-1", drain)
	current := s.fleet.store.LookUpService("web")
	s.require(current.Rollout.IsRollingBack() && current.MovingCount == 1, "%d slots move in state %v", current.MovingCount, current.Rollout.State)
}

func TestSmallCommandsTakeEffectInTheirOwnBlockBehindALostRegion(t *testing.T) {
	s := newLargeSimulation(t)
	s.deployService(makeServiceSpec("large", "v1", 40_000))
	s.runUntilSettled()
	s.setWorkersDown(true, listIndexes(100, 4)...)
	s.passEvictionDelay()
	s.timeMs += 1000
	s.requireOwnBlockEffect("worker-1", func(*Orchestrator) {})
	s.require(s.fleet.HasWork(), "the evictions were no backlog")
}

func TestOrdinaryLargeCommandFinishesInItsOwnBlock(t *testing.T) {
	s := newLargeSimulation(t)
	s.deployService(makeServiceSpec("large", "v1", 100_000))
	var id certificate.Hash
	changes := s.runBlock(func(o *Orchestrator) { id = s.submitScale(o, "small", 1200) }).TaskChanges
	s.require(countDirectChanges(changes, id) == 800, "%d of 800 changes happened", countDirectChanges(changes, id))
}

// listWrittenServices returns the services that differ from those of parent.
func listWrittenServices(parent, next *Orchestrator) (names []string) {
	for index, s := range next.store.Services.Ascend(0) {
		if parent.store.Services.Get(index) != s {
			names = append(names, s.GetName())
		}
	}
	return names
}

func TestUnschedulableServicesAreNotVisitedByUnrelatedBlocks(t *testing.T) {
	s := newLargeSimulation(t)
	s.runBlock(func(o *Orchestrator) {
		for number := range 1000 {
			service := makeServiceSpec(fmt.Sprintf("blocked-%d", number), "v1", 10)
			if service.Task.MemoryMib = 1 << 20; number%2 == 0 {
				service.Task.MemoryMib, service.Placement = 1, &api.Placement{Constraints: []string{fmt.Sprintf("node.labels.gpu==%d", number)}}
			}
			s.submitDeploy(o, service)
		}
	})
	s.runUntilSettled()
	parent := s.fleet
	s.scaleService("small", 100)
	s.runUntilSettled()
	s.require(len(listWrittenServices(parent, s.fleet)) == 1 && s.fleet.store.Satisfiable.Len() == 0, "the blocks visited blocked services")
	s.require(newReader(s.fleet).Summarize().GetPendingTasks() == 10_000, "summary: %v", newReader(s.fleet).Summarize())
}

func TestFreedCapacityWakesOnlyTheServicesThatItCanHold(t *testing.T) {
	s := newRegionalSimulation(t, 1)
	s.runBlock(func(o *Orchestrator) {
		for number := range 100 {
			service := makeServiceSpec(fmt.Sprintf("job-%d", number), "v1", 1)
			service.Task.CpuMillis = 32000
			s.submitDeploy(o, service)
		}
	})
	s.scaleService("job-0", 0)
	// The exit frees the capacity.
	parent := s.fleet
	s.runStep(0)
	written := fmt.Sprint(listWrittenServices(parent, s.fleet))
	s.require(written == "[job-0 job-1 job-2]" && len(s.listAssignedTasks("job-1")) == 1, "the block visited %s", written)
}

func TestRestoreKeepsAssignmentsAndSkipsTaskIDs(t *testing.T) {
	s, _ := newRolloutSimulation(t, 4, nil)
	before, _, _ := newReader(s.fleet).GetAssignment(0)
	newestID := s.listTasks("web")[3].GetId()
	restored, err := decodeSnapshot(encodeSnapshot(s.fleet))
	s.requireNoError(err)
	s.fleet, s.height = restored, 0
	s.requireChanges(s.runBlock((*Orchestrator).PrepareRestore).TaskChanges, 0, 0, byCommand)
	after, _, _ := newReader(s.fleet).GetAssignment(0)
	s.require(after.RestoreId != 0, "the assignment does not ask for the markers")
	after.RestoreId, after.ChangeCounter = 0, after.ChangeCounter-1
	s.require(before.EqualVT(after), "the restore changed more than the restore ID of an assignment")
	s.require(s.scaleService("web", 5).TaskChanges[0].TaskID > newestID+s.fleet.store.MakeTaskID(restoreSequenceStep, 0), "a task ID of the old cluster may be reused")
}

func TestIdleBlocksGrowWithTheFleet(t *testing.T) {
	countIdleChanges := func(workerCount int) int {
		s := newSimulation(t)
		s.checked = false
		s.addWorkers(0, workerCount, func(int, *api.WorkerSpec) {})
		s.runUntilSettled()
		s.deployService(makeServiceSpec("large", "v1", 20_000))
		s.timeMs += 2 * busyPeriodMs
		return len(s.runBlock(func(*Orchestrator) {}).TaskChanges)
	}
	small, large := countIdleChanges(workersPerBacklogFactor), countIdleChanges(2*workersPerBacklogFactor)
	if small < 700 || small > 1200 || large < 1400 || large > 2400 {
		t.Errorf("an idle block made %d changes, and %d in twice the fleet, expected about 1,024 and 2,048", small, large)
	}
}
