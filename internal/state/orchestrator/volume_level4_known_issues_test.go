package orchestrator

import (
	"errors"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestSharedVolumesDoNotDelayAnotherRestart(t *testing.T) {
	checkRestart := func(volumeSetCount int) error {
		s := newDatabaseSimulation(t, localMount)
		s.checked = false
		s.runBlock(func(o *Orchestrator) {
			for index := range 200 {
				var mounts []*api.Mount
				for number := range 16 {
					mounts = append(mounts, &api.Mount{Source: fmt.Sprintf("v%d-%d", index%volumeSetCount, number), Target: fmt.Sprint("/v", number)})
				}
				service := makeNamedSpec(fmt.Sprint("team-", index), mounts...)
				service.Task.CpuMillis, service.Task.MemoryMib = 0, 0
				s.submitDeploy(o, service)
			}
		})
		s.exitTask(s.requireWorker("db", "worker-0"), 1)
		for range 15 {
			s.timeMs += 1000
			s.runBlock(nil)
		}
		if len(s.listAssignedTasks("db")) == 0 {
			return errors.New("db has no task 15 blocks and 15 s after its exit")
		}
		return nil
	}
	if err := checkRestart(200); err != nil {
		t.Fatalf("with separate volumes: %v", err)
	}
	knownissue.ExpectFailure(t, "HALT-25", checkRestart(1))
}

func TestRaiseKeepsTheGlobalVolumeOfADrainedWorker(t *testing.T) {
	s := newContainerSimulation(level3Reporter{t}, 3)
	s.deployAndSettle(makeGlobalSpec("db", "worker-2", localMount))
	s.setAvailability("worker-2", drain)
	s.runUntilSettled()
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(newestFeatureLevel) })
	s.checked = false
	s.removeServiceAndSettle("db")
	s.deployService(makeNamedSpec("db", localMount))
	var err error
	if tasks := s.listAssignedTasks("db"); len(tasks) > 0 {
		err = fmt.Errorf("db starts on %s, expected it to wait for worker-2", tasks[0].GetWorker())
	}
	knownissue.ExpectFailure(t, "LOSS-32", err)
}

func TestRaiseRequiresTheVolumeOfAStoppedService(t *testing.T) {
	s := newDatabaseSimulation(level3Reporter{t}, localMount)
	s.scaleService("db", 0)
	s.runUntilSettled()
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(newestFeatureLevel) })
	s.scaleService("db", 1)
	var err error
	if s.requireWorker("db", "worker-0").RequiredVolumeMask == 0 {
		err = errors.New("the task of db has RequiredVolumeMask 0, expected 1")
	}
	knownissue.ExpectFailure(t, "LOSS-33", err)
}
