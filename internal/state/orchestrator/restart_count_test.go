package orchestrator

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// checkRestartsAcrossAnEviction evicts the only worker of service during its last attempt, and lets it return.
func checkRestartsAcrossAnEviction(t *testing.T, service *api.ServiceSpec) error {
	const maxAttempts = 2
	s := newRegionalSimulation(t, 1)
	service.Restart = &api.RestartPolicy{MaxAttempts: maxAttempts, DelayMs: new(uint32(0))}
	s.deployService(service)
	failureCount := 0
	for s.runFor(2); len(s.listAssignedTasks("web")) > 0 && failureCount < 10; s.runFor(2) {
		if failureCount == maxAttempts {
			s.setWorkersDown(true, 0)
			s.passEvictionDelay()
			s.setWorkersDown(false, 0)
			s.runFor(2)
		}
		s.exitTask(s.fleet.store.FindTask(s.listAssignedTasks("web")[0].GetId()), 1)
		failureCount++
	}
	return lo.Validate(failureCount == 1+maxAttempts, "the slot has failed %d times, expected %d", failureCount, 1+maxAttempts)
}

func TestReturnOfAWorkerKeepsTheRestartCountOfASlot(t *testing.T) {
	if err := checkRestartsAcrossAnEviction(t, makeServiceSpec("web", "v1", 1)); err != nil {
		t.Fatal(err)
	}
}

func TestReturnOfAWorkerKeepsTheRestartCountOfAGlobalSlot(t *testing.T) {
	service := makeServiceSpec("web", "v1", 1)
	service.Global, service.Replicas = true, nil
	knownissue.ExpectFailure(t, "TASK-246", checkRestartsAcrossAnEviction(t, service))
}
