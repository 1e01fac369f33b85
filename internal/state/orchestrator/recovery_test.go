package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/streampb"
)

// advanceClock runs empty blocks for durationMs, and returns their task changes.
func (s *simulation) advanceClock(durationMs int64) (changes []TaskChange) {
	for ; durationMs > 0; durationMs -= maxClockStepMs {
		s.timeMs += min(durationMs, maxClockStepMs)
		changes = append(changes, s.runBlock(nil).TaskChanges...)
	}
	return changes
}

func TestGradualReturnFromASharedOutageMovesNoTask(t *testing.T) {
	for name, test := range map[string]struct {
		workerCount int
		failed      []uint32
		intervalMs  int64
		isRestored  bool
		configure   func(*api.ServiceSpec)
	}{
		"all workers":      {workerCount: 8, failed: listIndexes(8, 1), intervalMs: store.RecoveryGraceMs - 1},
		"both workers":     {workerCount: 2, failed: listIndexes(2, 1), intervalMs: 100},
		"restored cluster": {workerCount: 8, failed: listIndexes(8, 1), intervalMs: 120_000, isRestored: true},
		"restored, with most workers connected at once": {workerCount: 8, failed: listIndexes(2, 1), intervalMs: 120_000, isRestored: true},
		"global service on both workers": {workerCount: 2, failed: listIndexes(2, 1), intervalMs: 100, configure: func(service *api.ServiceSpec) {
			service.Global, service.Replicas = true, nil
		}},
		"the only eligible region": {workerCount: 16, failed: listIndexes(4, 4), intervalMs: 5000, configure: func(service *api.ServiceSpec) {
			service.Placement = &api.Placement{Constraints: []string{"node.region==north"}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s, service := newRegionalSimulation(t, test.workerCount), makeServiceSpec("web", "v1", 16)
			if test.configure != nil {
				test.configure(service)
			}
			s.deployService(service)
			s.runUntilSettled()
			if test.isRestored {
				s.runBlock((*Orchestrator).PrepareRestore)
			}
			changes := slices.Concat(s.advanceClock(11_000), s.setWorkersDown(true, test.failed...).TaskChanges, s.advanceClock(60_000))
			for _, index := range test.failed {
				changes = slices.Concat(changes, s.setWorkersDown(false, index).TaskChanges, s.advanceClock(test.intervalMs))
			}
			s.requireChanges(append(changes, s.runUntilSettled()...), 0, 0, 0)
			s.require(s.getService("web").GetRunningTasks() == s.getService("web").GetDesiredTasks(), "service: %v", s.getService("web"))
		})
	}
}

func TestManagerOutageRestartsTheGracePeriodOfADownWorker(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	s.setWorkersDown(true, 0)
	s.timeMs += 60_000
	s.runBlock(nil)
	s.requireChanges(s.advanceClock(store.RecoveryGraceMs-1), 0, 0, 0)
	s.requireContains(s.getWorker("worker-0").GetMessage(), "shared outage")
	s.require(len(s.advanceClock(1)) > 0, "the worker was not evicted after the grace period")
}

func TestFlappingWorkerDoesNotPostponeAnEvictionWithoutBound(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	s.setWorkersDown(true, 0, 1)
	for range 3 {
		s.setWorkersDown(false, 1)
		s.advanceClock(streampb.HeartbeatTimeout.Milliseconds())
		s.setWorkersDown(true, 1)
	}
	s.require(s.fleet.store.Workers.Get(0).Evicted, "worker-0 has not been evicted: %v", s.getWorker("worker-0"))
}

func TestFailureDuringARecoveryIsEvictedWithoutItsGracePeriod(t *testing.T) {
	s, _ := newRolloutSimulation(t, 8, nil)
	s.runBlock((*Orchestrator).PrepareRestore)
	s.advanceClock(60_000)
	s.setWorkersDown(true, 0)
	s.require(len(s.advanceClock(store.EvictionDelayMs)) > 0, "worker-0 has not been evicted: %v", s.getWorker("worker-0"))
}
