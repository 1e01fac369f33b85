package orchestrator

import (
	"errors"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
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
	if err := checkRestart(1); err != nil {
		t.Fatalf("with the same volumes: %v", err)
	}
}
