package orchestrator

import "testing"

func TestRaiseKeepsTheGlobalVolumeOfAWorkerWithoutASlot(t *testing.T) {
	for _, condition := range []string{"is draining", "is down"} {
		s := newContainerSimulation(level3Reporter{t}, 3)
		s.deployAndSettle(makeGlobalSpec("db", "worker-2", localMount))
		s.setAvailability("worker-2", drain)
		s.runUntilSettled()
		if condition == "is down" {
			s.setWorkersDown(true, 2)
			s.setAvailability("worker-2", active)
		}
		s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(newestFeatureLevel) })
		s.checked = false
		s.removeServiceAndSettle("db")
		s.deployService(makeNamedSpec("db", localMount))
		s.requirePending("db", "volume data is on worker worker-2, which "+condition)
	}
}

func TestRaiseRequiresTheVolumeOfAStoppedService(t *testing.T) {
	for _, trigger := range []string{"scale", "exit"} {
		t.Run(trigger, func(t *testing.T) {
			s := newDatabaseSimulation(level3Reporter{t}, localMount)
			if trigger == "scale" {
				s.scaleService("db", 0)
				s.runUntilSettled()
			} else {
				s.exitTask(s.requireWorker("db", "worker-0"), 1)
			}
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(newestFeatureLevel) })
			s.scaleService("db", 1)
			s.runFor(10)
			mask := s.requireWorker("db", "worker-0").RequiredVolumeMask
			s.require(mask == 1, "the task of db has RequiredVolumeMask %d, expected 1", mask)
		})
	}
}
