package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestProblemBlocksSimulatedTasksOrTasksWithSecretFiles(t *testing.T) {
	for problem, expectedCount := range map[*api.WorkerProblem]uint32{{BlocksStandIns: true}: 0, {BlocksSecretFiles: true}: 1} {
		s := newRegionalSimulation(t, 1)
		s.checked = false
		s.setWorkerCondition(0, &statepb.WorkerCondition{LacksEngine: true})
		withSecret := makeServiceSpec("first", "v1", 1)
		s.secretVersions["key"], withSecret.Task.Secrets = 1, []*api.SecretReference{{Name: "key"}}
		// The second service must not wait behind the first one.
		s.deployService(withSecret)
		s.deployService(makeServiceSpec("second", "v1", 1))
		s.setWorkerCondition(0, &statepb.WorkerCondition{Problem: problem})
		s.runUntilSettled()
		s.require(s.getWorker("worker-0").TaskCount == expectedCount, "with %v: %v", problem, s.getWorker("worker-0"))

		s.setWorkerCondition(0, &statepb.WorkerCondition{})
		s.runUntilSettled()
		s.require(s.getWorker("worker-0").TaskCount == 2, "after %v: %v", problem, s.getWorker("worker-0"))
	}
}
