package orchestrator

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestForcedRemovalOfADownWorkerStartsNoSecondWriter(t *testing.T) {
	for _, release := range []string{"join", "join and removal", "removal"} {
		t.Run(release, func(t *testing.T) {
			s := newDatabaseSimulation(t, sharedMount)
			submitRemoval := func(isForced bool) (err error) {
				s.runBlock(func(o *Orchestrator) {
					if operation := (&api.RemoveWorker{Name: "worker-0", Force: isForced}); !o.ReleaseRemovedWorker(operation) {
						_, err = o.RemoveWorker(s.nextCommandID(), operation)
					}
				})
				return err
			}
			removed := s.fleet.store.Workers.Get(0)
			s.setWorkersDown(true, 0)
			s.requireNoError(submitRemoval(true))
			s.requireRejection(submitRemoval(true), api.ResultCode_RESULT_CODE_NOT_FOUND, "worker-0")
			s.runFor(120)
			s.requirePending("db", "if that machine is off, 'node rm worker-0' without --force")
			s.replaceService("db", makeRenamedSpec("db2", sharedMount))
			s.requirePending("db2", "if that machine is off")
			if release != "removal" {
				s.addWorkers(3, 1, func(_ int, worker *api.WorkerSpec) { worker.Name = "worker-0" })
				s.runFor(120)
				if s.requirePending("db2", "its agent has not confirmed the stop"); release == "join" {
					s.runBlock(func(o *Orchestrator) { confirmStop(o, removed) })
				} else {
					s.requireNoError(submitRemoval(false))
					s.require(!s.fleet.store.WorkersByName.Has("worker-0"), "worker-0 exists, expected its removal")
				}
				s.runFor(10)
				s.requirePending("db2", "the wait ends in")
				s.runFor(30)
			} else {
				s.requireNoError(submitRemoval(false))
				s.requireRejection(submitRemoval(false), api.ResultCode_RESULT_CODE_NOT_FOUND, "worker-0")
			}
			s.requireWorker("db2", "worker-1")
		})
	}
}

func TestWaitAfterARestoreNamesTheWorkersThatExtendIt(t *testing.T) {
	s := newLevel4Simulation(t, 9)
	s.runBlock((*Orchestrator).PrepareRestore)
	s.setWorkersDown(true, 1, 2, 3, 4, 5, 6, 7, 8)
	s.deployService(makeNamedSpec("db", sharedMount))
	s.runFor(2 * restoreGraceMs / 1000)
	s.requirePending("db", "8 of 9 workers are down; move them to this cluster or, if those machines are off, drain or remove them; the wait then ends in 5m")
	for index := 1; index <= 8; index++ {
		s.setAvailability(fmt.Sprint("worker-", index), drain)
	}
	s.runFor(restoreGraceMs / 1000)
	s.requireWorker("db", "worker-0")
}

func confirmStop(o *Orchestrator, removed *store.Worker) {
	o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: removed.Spec.GetKey(), HasStopped: true})
}

func TestForcedRemovalOfAnUpWorkerWaitsForItsConfirmation(t *testing.T) {
	s := newDatabaseSimulation(t, sharedMount)
	removed := s.fleet.store.Workers.Get(0)
	s.runBlock(func(o *Orchestrator) {
		_, err := o.RemoveWorker(s.nextCommandID(), &api.RemoveWorker{Name: "worker-0", Force: true})
		s.requireNoError(err)
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: removed.Spec.GetKey()})
	})
	s.removeWorker("worker-2")
	s.runFor(120)
	s.requirePending("db", "if that machine is off, 'node rm worker-0' without --force")
	s.runBlock(func(o *Orchestrator) { confirmStop(o, removed) })
	s.runFor(30)
	s.requireWorker("db", "worker-1")
}
