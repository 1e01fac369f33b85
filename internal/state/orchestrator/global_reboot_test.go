package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
)

func TestGlobalTaskThatFailsDuringAnEvictionIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		// exitDelaySeconds is the time from the worker's return to the exit, and negative if the exit is reported first.
		exitDelaySeconds  int
		exitCode          int32
		isJob, isReplaced bool
	}{
		"exit before the return": {exitDelaySeconds: -1, exitCode: -1, isReplaced: true},
		"exit after the return":  {exitDelaySeconds: 2, exitCode: 255, isReplaced: true},
		"later failure":          {exitDelaySeconds: 60, exitCode: 1},
		"completion":             {exitDelaySeconds: -1},
		"job":                    {exitDelaySeconds: -1, exitCode: -1, isJob: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, service := newContainerSimulation(t, 3), makeGlobalSpec("agent", "worker-0", bindMount)
			service.Job, service.Restart = test.isJob, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
			s.deployService(service)
			s.runFor(10)
			first := s.requireWorker("agent", "worker-0")
			s.setWorkersDown(true, 0)
			s.passEvictionDelay()
			if test.exitDelaySeconds >= 0 {
				s.setWorkersDown(false, 0)
				s.runFor(test.exitDelaySeconds)
			}
			s.exitTask(first, test.exitCode)
			s.setWorkersDown(false, 0)
			s.runFor(5)
			if test.isReplaced {
				s.exitTask(s.requireWorker("agent", "worker-0"), 1)
				s.runFor(5)
			}
			s.requireAssigned(0, "")
		})
	}
}
