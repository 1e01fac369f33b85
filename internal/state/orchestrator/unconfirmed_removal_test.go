package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

const unconfirmedStopMessage = "its agent has not confirmed the stop"

// removeWorkerWithoutConfirmation is removeWorker for an agent that does not report its stop. It returns the removed worker.
func (s *simulation) removeWorkerWithoutConfirmation(name string) *store.Worker {
	removed, err := s.fleet.store.FindWorkerByName(name)
	s.requireNoError(err)
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: name, Force: !removed.Down})
		s.requireNoError(err)
	})
	return removed
}

// requireFenceUntilConfirmation requires that service starts on worker-1, but only after removed has confirmed its stop.
func (s *simulation) requireFenceUntilConfirmation(service string, removed *store.Worker) {
	s.runFor(120)
	s.requirePending(service, unconfirmedStopMessage)
	s.runBlock(func(o *Orchestrator) { confirmStop(o, removed) })
	s.runFor(30)
	s.requireWorker(service, "worker-1")
}

func TestNoCommandEndsTheFenceOfAnUnconfirmedRemoval(t *testing.T) {
	commands := listDelayedCommands(sharedMount)
	commands["none"] = func(*simulation) string { return "db" }
	commands["move"] = func(s *simulation) string {
		s.moveService("db", "worker-1")
		return "db"
	}
	for name, runCommand := range commands {
		for level, start := range map[int]func(*testing.T) reporter{
			3: func(t *testing.T) reporter { return level3Reporter{t} },
			4: func(t *testing.T) reporter { return t },
		} {
			t.Run(fmt.Sprint(name, " from level ", level), func(t *testing.T) {
				s := newDatabaseSimulation(start(t), []*api.Mount{sharedMount, localMount}[:1+store.CountIf(name == "move")]...)
				removed := s.removeWorkerWithoutConfirmation("worker-0")
				level3ExpiryMs := s.timeMs + 22_000
				s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(4) })
				service := runCommand(s)
				if level == 4 {
					s.requireFenceUntilConfirmation(service, removed)
					return
				}
				s.runFor(int(level3ExpiryMs-s.timeMs)/1000 - 1)
				s.require(len(s.listAssignedTasks(service)) == 0, "%s has the tasks %v before the fence expires", service, s.listTasks(service))
				s.runFor(1)
				s.requireWorker(service, "worker-1")
			})
		}
	}
}

func TestChangeOfScopeDoesNotEndTheFenceOfAnUnconfirmedRemoval(t *testing.T) {
	s, mount := newDatabaseSimulation(t, bindMount), bindMount.CloneVT()
	mount.Scope = api.MountScope_MOUNT_SCOPE_SHARED
	removed := s.removeWorkerWithoutConfirmation("worker-0")
	s.deployService(makeDatabaseSpec("v1", 1, mount))
	s.requireFenceUntilConfirmation("db", removed)
}

func TestWorkerOfTheSameNameInheritsNoVolumeAfterAnUnconfirmedRemoval(t *testing.T) {
	s := newDatabaseSimulation(t, localMount)
	s.removeWorkerWithoutConfirmation("worker-0")
	s.addWorkers(9, 1, func(_ int, worker *api.WorkerSpec) {
		worker.Name, worker.Runtime = "worker-0", api.Runtime_RUNTIME_CONTAINER
	})
	s.runFor(30)
	s.requireWaiting("volume data is on worker worker-0, which has been removed")
	s.requireNoError(s.moveTask("worker-0"))
	s.requirePlacement("1@0")
}

func TestUnconfirmedRemovalReleasesNoRecreatedService(t *testing.T) {
	for _, name := range []string{"db", "postgres"} {
		s := newDatabaseSimulation(t, localMount)
		s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
		s.replaceService("db", makeNamedSpec(name, localMount))
		s.removeWorkerWithoutConfirmation("worker-0")
		s.runFor(30)
		s.requirePending(name, "is on worker worker-0, which has been removed")
		s.moveService(name, "worker-2")
		s.requireWorker(name, "worker-2")
	}
}

func TestUnforcedRemovalOfADownWorkerNeedsNoConfirmation(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.runFor(60)
	s.requireWaiting("'node rm worker-0' releases them")
	s.removeWorkerWithoutConfirmation("worker-0")
	s.requirePlacement("1@1")
}

func TestRevisionStaysProvenAfterAnUnconfirmedRemoval(t *testing.T) {
	s, service := newRolloutSimulation(pinLevel4(t), 1, &api.UpdatePolicy{FailureAction: actionRollback})
	s.runSteps(12)
	s.removeWorkerWithoutConfirmation("worker-0")
	s.deployImage(service, "crash")
	s.runSteps(20)
	s.requireRolloutState(stateRolledBack)
}

func TestNewestCopyOfAHostPathMatchesARenameAfterAnUnconfirmedRemoval(t *testing.T) {
	s := newLevel4Simulation(t, 3)
	s.completeJob(makeGlobalJobSpec(bindMount))
	s.removeServiceAndSettle("job")
	s.deployAndSettle(constrainSpec(makeRenamedSpec("db", bindMount), "worker-2"))
	s.removeWorkerWithoutConfirmation("worker-2")
	s.replaceService("db", addArgument(makeRenamedSpec("database", bindMount)))
	s.runFor(60)
	s.requirePending("database", "has been removed")
}

// The tests that call removeWorker for a worker without tasks thus cover the unconfirmed removal too.
func TestConfirmationChangesNothingAfterTheRemovalOfAWorkerWithoutTasks(t *testing.T) {
	for _, mount := range []*api.Mount{localMount, bindMount, sharedMount} {
		s := newDatabaseSimulation(t, mount)
		s.removeServiceAndSettle("db")
		removed := s.removeWorkerWithoutConfirmation("worker-0")
		confirmed := *s
		confirmed.runBlock(func(o *Orchestrator) { confirmStop(o, removed) })
		s.runBlock(func(*Orchestrator) {})
		s.require(confirmed.hash == s.hash, "the confirmation changed the state hash beside the mount %v", mount)
	}
}
