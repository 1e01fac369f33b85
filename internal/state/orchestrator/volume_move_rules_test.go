package orchestrator

import (
	"fmt"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// checkStandbyTask checks that the assigned standby task t is held, and belongs to a move to its worker.
func (s *simulation) checkStandbyTask(t *store.Task) {
	st := s.fleet.store
	s.require(t.Held && slices.ContainsFunc(st.Catalog.ListMoves(), func(move *statepb.MoveRecord) bool {
		return move.TargetStoreId == st.GetWorkerOf(t.ID).StoreID && slices.Contains(move.StandbyTaskIds, t.ID)
	}), "standby task %d is not held, or has no move", t.ID)
}

// classifyMovedStart reports whether the new task t is a replica on the source of a move of its instances around its block, and whether
// a move has guaranteed it its worker. Neither holds for a job.
func (s *simulation) classifyMovedStart(parent *Orchestrator, t *store.Task) (isMoving, isGuaranteed bool) {
	if parent.store.IsBelowLevel6() || s.fleet.store.IsJobTask(t) {
		return false, false
	}
	w := s.fleet.store.GetWorkerOf(t.ID)
	for _, mount := range t.Volumes.ListMounts() {
		before, after := parent.store.Catalog.FindMove(mount.InstanceKey), s.fleet.store.Catalog.FindMove(mount.InstanceKey)
		wasSource, isSource := before != nil && before.SourceStoreId == w.StoreID, after != nil && after.SourceStoreId == w.StoreID
		isMoving, isGuaranteed = isMoving || wasSource || isSource, isGuaranteed || wasSource && after == nil
	}
	if owner := parent.store.FindService(t.Template.ServiceID); owner != nil && owner.GetSlot(t.Slot) != nil {
		reservation := owner.GetSlot(t.Slot).Reservation
		isGuaranteed = isGuaranteed || reservation.GetIsGuaranteed() && reservation.WorkerIndex == w.Index
	}
	return isMoving, isGuaranteed
}

// runMoves runs blocks of one second, in which both workers of every move do their part at once. edit may change each task status update.
func (s *simulation) runMoves(seconds int, edit func(*store.Task, *statepb.TaskStatusUpdate)) {
	for range seconds {
		s.timeMs += 1000
		st, statusUpdates, volumeUpdates := s.fleet.store, s.listStatusUpdates(), s.listVolumeUpdates()
		for _, move := range st.Catalog.ListMoves() {
			source, target := st.GetMoveWorkers(move)
			update := &statepb.MoveUpdate{MoveId: move.Order.Id, IsConverged: true, IsComplete: true}
			volumeUpdates = append(volumeUpdates, makeMoveUpdate(st, source, update), makeMoveUpdate(st, target, update))
		}
		s.runBlock(func(o *Orchestrator) {
			for _, statusUpdate := range statusUpdates {
				if edit != nil {
					edit(st.FindTask(statusUpdate.TaskId), statusUpdate)
				}
				o.ApplyStatusUpdate(statusUpdate)
			}
			for _, update := range volumeUpdates {
				o.ApplyVolumeUpdate(update)
			}
		})
		s.fleet = lo.Must(reloadFleet(s.fleet))
	}
}

func (s *simulation) cancelDataMove() {
	s.requireNoError(s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, Cancel: true}, MoveAuthority{}))
}

// deployOnSource deploys services on worker-0.
func (s *simulation) deployOnSource(services ...*api.ServiceSpec) {
	for number := 1; number < s.fleet.store.Workers.Len(); number++ {
		s.setAvailability(fmt.Sprint("worker-", number), pause)
		defer s.setAvailability(fmt.Sprint("worker-", number), active)
	}
	s.deployTogether(services...)
}

// stateCapacity has the worker with index state another capacity. A value of 0 stays as it is.
func (s *simulation) stateCapacity(index, cpuMillis, memoryMiB uint32) {
	w := s.fleet.store.Workers.Get(index)
	s.runBlock(func(o *Orchestrator) {
		o.SetWorkerCondition(&statepb.WorkerCondition{WorkerKey: w.Spec.GetKey(), VolumeStore: w.StoreStatus, CpuMillis: cpuMillis, MemoryMib: memoryMiB})
	})
}

func (s *simulation) getSlotWorker(service string) string {
	s.t.Helper()
	_, name := s.locateSlot(service, 1)
	return name
}

func makeDatabaseSpecs(count int, cpuMillis uint32) (services []*api.ServiceSpec) {
	for number := range count {
		service := makeMountingSpec(fmt.Sprint("db", number), 1, fmt.Sprintf(`source: "data%d"`, number))
		service.Task.CpuMillis = cpuMillis
		services = append(services, service)
	}
	return services
}

func TestCancelledMoveRestartsItsTasksOnASourceThatTakesNoOthers(t *testing.T) {
	for name, change := range map[string]func(*simulation){
		"draining": func(s *simulation) { s.setAvailability("worker-0", drain) },
		"without label": func(s *simulation) {
			s.updateWorker(&api.UpdateWorker{Name: "worker-0", RemoveLabels: []string{"disk"}})
		},
		"overcommitted": func(s *simulation) { s.stateCapacity(0, 50, 0) },
	} {
		for _, phase := range []api.MovePhase{api.MovePhase_MOVE_PHASE_STOPPING, api.MovePhase_MOVE_PHASE_FINISHING} {
			t.Run(fmt.Sprint(name, "/", phase), func(t *testing.T) {
				s, db := newContainerSimulation(t, 2), makeMountingSpec("db", 1, namedText)
				for _, worker := range []string{"worker-0", "worker-1"} {
					s.updateWorker(&api.UpdateWorker{Name: worker, AddLabels: []*api.Label{{Key: "disk", Value: "ssd"}}})
				}
				db.Placement = &api.Placement{Constraints: []string{"node.labels.disk==ssd"}}
				s.deployTogether(db)
				change(s)
				s.beginMove()
				s.advanceMove(phase)
				s.cancelDataMove()
				s.runMoves(5, nil)
				require.Equal(t, "worker-0", s.getSlotWorker("db"))
				require.Zero(t, s.fleet.store.Workers.Get(1).Tasks.Len())
			})
		}
	}
}

func TestCancelledMoveOfADrainStartsAReplicaThatWasAddedAfterTheStop(t *testing.T) {
	s := newMoveSimulation(t)
	s.setAvailability("worker-0", drain)
	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_FINISHING)
	s.scaleService("db", 0)
	s.scaleService("db", 1)
	s.cancelDataMove()
	s.runMoves(5, nil)
	require.Equal(t, []string{"worker-0 v1 100"}, s.listServingTasks())
}

func TestTaskThatCrashesDuringTheMoveOfADrainRestartsOnTheSource(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		s := newMoveSimulation(t)
		s.setAvailability("worker-0", drain)
		s.beginMove()
		s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getSlotTask("db", 1).ID, Exited: true, ExitCode: 1})
		if isCancelled {
			s.cancelDataMove()
		}
		s.runFor(10)
		require.Equal(t, "worker-0", s.getSlotWorker("db"))
	}
}

func TestDrainFillsItsTargetsExactly(t *testing.T) {
	s, services := newContainerSimulation(t, 3), makeDatabaseSpecs(6, 1000)
	s.deployOnSource(services...)
	s.stateCapacity(1, 3000, 0)
	s.stateCapacity(2, 3000, 0)
	s.runBlock(func(o *Orchestrator) {
		s.submitAvailability(o, "worker-0", drain)
		for number := range services {
			require.NoError(t, o.MoveVolume(s.nextCommandID(), &api.MoveVolume{Volume: fmt.Sprint("data", number), Instance: 1, FromWorker: "worker-0"}, MoveAuthority{}))
		}
	})
	// Another service does not get the room of the moves.
	competitor := makeMountingSpec("web", 1)
	competitor.Priority = api.Priority_PRIORITY_HIGH
	require.NoError(t, s.tryDeploy(competitor))
	s.runMoves(20, nil)
	for _, service := range services {
		require.NotEqual(t, "worker-0", s.getSlotWorker(service.Name))
	}
	s.requirePendingReason("web", "insufficient CPU")
}

func TestMoveIsRejectedIfItsGroupDoesNotFitBesideTheOtherMoves(t *testing.T) {
	for expected, configure := range map[string]func(*api.ServiceSpec){
		"insufficient CPU":    func(service *api.ServiceSpec) { service.Task.CpuMillis = 1500 },
		"insufficient memory": func(service *api.ServiceSpec) { service.Task.MemoryMib = 1500 },
		"insufficient GPUs":   func(service *api.ServiceSpec) { service.Task.Gpus = 1 },
	} {
		for _, isOneGroup := range []bool{false, true} {
			s, services := newContainerSimulation(t, 2), makeDatabaseSpecs(2, 100)
			s.updateWorker(&api.UpdateWorker{Name: "worker-0", Gpus: new(uint32(2))})
			s.updateWorker(&api.UpdateWorker{Name: "worker-1", Gpus: new(uint32(1))})
			s.stateCapacity(1, 2000, 2000)
			if isOneGroup {
				services[0] = makeMountingSpec("db0", 1, `source: "data1" read_only: true`)
			}
			configure(services[0])
			configure(services[1])
			s.deployOnSource(services...)
			if !isOneGroup {
				require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data0", Instance: 1, Worker: "worker-1"}, MoveAuthority{}))
			}
			require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data1", Instance: 1, Worker: "worker-1"}, MoveAuthority{}), expected)
		}
	}
}

func TestMovesCountTowardTheMaximumReplicasOfTheirTarget(t *testing.T) {
	s, db := newContainerSimulation(t, 3), makeMountingSpec("db", 2, perSlotText)
	db.Placement = &api.Placement{MaxReplicasPerWorker: 1}
	s.deployTogether(db)
	require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data-1", Instance: 1, Worker: "worker-2"}, MoveAuthority{}))
	require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data-2", Instance: 1, Worker: "worker-2"}, MoveAuthority{}), "replicas")
}

func TestMoveStopsNoTaskForAnImageThatItsTargetLacks(t *testing.T) {
	s := newMoveSimulation(t)
	taskID := s.getSlotTask("db", 1).ID
	s.beginMove()
	s.runMoves(30, func(_ *store.Task, statusUpdate *statepb.TaskStatusUpdate) { statusUpdate.Prepared = false })
	require.Equal(t, taskID, s.getSlotTask("db", 1).ID)
	require.Contains(t, s.getDataInstance().Move.Message, "worker worker-1 has not pulled the image of service db")
	require.EqualValues(t, 0, s.getService("db").StartingTasks)

	s.runMoves(5, func(_ *store.Task, statusUpdate *statepb.TaskStatusUpdate) {
		statusUpdate.Prepared, statusUpdate.Exited, statusUpdate.ExitCode, statusUpdate.Message = false, true, -1, "manifest unknown"
	})
	require.Equal(t, "worker worker-1 cannot run service db: manifest unknown", s.getDataInstance().MoveFailure)
	require.Equal(t, taskID, s.getSlotTask("db", 1).ID)
	require.Len(t, s.listTasks("db"), 1)
}

func TestMoveWaitsForAnUpdateAndThenTakesTheRevisionThatRuns(t *testing.T) {
	for _, expectedImage := range []string{"v1", "v2"} {
		s := newMoveSimulation(t)
		taskID, next := s.getSlotTask("db", 1).ID, makeMountingSpec("db", 1, namedText, `source: "logs"`)
		next.Task.Image = "v2"
		require.NoError(t, s.tryDeploy(next))
		s.beginMove()
		s.runMoves(20, func(t *store.Task, statusUpdate *statepb.TaskStatusUpdate) { statusUpdate.Prepared = t.IsStandby() })
		require.False(t, s.fleet.store.FindTask(taskID).IsStopping())
		require.Contains(t, s.getDataInstance().Move.Message, "service db is being updated")

		s.runMoves(40, func(t *store.Task, statusUpdate *statepb.TaskStatusUpdate) {
			if expectedImage == "v1" && t.Template.Spec.Image == "v2" && !t.IsStandby() {
				statusUpdate.Prepared, statusUpdate.Exited, statusUpdate.ExitCode = false, true, -1
			}
		})
		require.Equal(t, "worker-1", s.getSlotWorker("db"))
		require.Equal(t, expectedImage, s.getSlotTask("db", 1).Template.Spec.Image)
	}
}

func TestCancelledMoveRestartsTheRevisionThatRanBesideAnUpdateWithoutRoom(t *testing.T) {
	s, next := newMoveSimulation(t), makeMountingSpec("db", 1, namedText, `source: "logs"`)
	s.stateCapacity(0, 1000, 0)
	next.Task.CpuMillis = 2000
	require.NoError(t, s.tryDeploy(next))
	s.runUntil(1000, func() bool { return s.fleet.store.LookUpService("db").Rollout.IsPaused() })
	s.beginMove()
	s.runFor(6)
	s.advanceMove(api.MovePhase_MOVE_PHASE_FINISHING)
	s.cancelDataMove()
	s.runMoves(5, nil)
	require.Equal(t, "worker-0", s.getSlotWorker("db"))
}

func TestMoveKeepsAReplicaRunningWhoseBlockedUpdateDropsTheVolume(t *testing.T) {
	s, next := newMoveSimulation(t), makeMountingSpec("db", 1, `source: "other"`)
	next.Task.CpuMillis = 100_000
	taskID := s.getSlotTask("db", 1).ID
	require.NoError(t, s.tryDeploy(next))
	s.beginMove()
	s.runMoves(20, nil)
	require.True(t, s.fleet.store.FindTask(taskID).IsServing())
	require.Contains(t, s.getDataInstance().Move.Message, "service db is being updated")
}

func TestMoveKeepsAReplicaRunningWhoseRevisionACompletedRolloutHasDropped(t *testing.T) {
	s, next := newMoveSimulation(t), makeMountingSpec("db", 1, `source: "other"`)
	next.Task.Image, next.Update = "missing", &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_CONTINUE}
	taskID := s.getSlotTask("db", 1).ID
	require.NoError(t, s.tryDeploy(next))
	s.runUntil(1000, func() bool { return !s.fleet.store.LookUpService("db").Rollout.IsActive() })
	require.Empty(t, s.fleet.store.LookUpService("db").Config.Retained)
	s.beginMove()
	s.runMoves(60, nil)
	require.True(t, s.fleet.store.FindTask(taskID).IsServing())
	require.Contains(t, s.getDataInstance().Move.Message, "the task of db.1 is being replaced")
}

func TestMoveWaitsForARunningJobUntilItsDrainTimeout(t *testing.T) {
	for _, completes := range []bool{true, false} {
		s, job := newMoveSimulation(t), makeMountingSpec("backup", 1, readerText)
		job.Job, job.JobDrainTimeoutMs, job.Restart = true, 60_000, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
		require.NoError(t, s.tryDeploy(job))
		s.runFor(2)
		taskID, jobID := s.getSlotTask("db", 1).ID, s.getSlotTask("backup", 1).ID
		s.beginMove()
		s.runMoves(55, nil)
		require.True(t, s.fleet.store.FindTask(taskID).IsServing() && s.fleet.store.FindTask(jobID).IsServing())
		require.True(t, s.getDataInstance().Move.AwaitsJob)
		if completes {
			s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: jobID, Exited: true})
		}
		s.runMoves(20, nil)
		require.Equal(t, "worker-1", s.getSlotWorker("db"))
		require.Equal(t, completes, s.fleet.store.LookUpService("backup").GetCompletedCount() == 1)
	}
}

func TestJobDoesNotStartWhileAMoveWaitsForAnother(t *testing.T) {
	s, job := newMoveSimulation(t), makeMountingSpec("backup", 1, readerText+" instance: 1")
	job.Job, job.Restart = true, &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_ON_FAILURE}
	require.NoError(t, s.tryDeploy(job))
	s.beginMove()
	s.runMoves(10, nil)
	s.scaleService("backup", 2)
	s.runMoves(10, nil)
	s.requirePendingReason("backup", "is moving to worker worker-1")
	s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: s.getSlotTask("backup", 1).ID, Exited: true})
	s.runMoves(20, nil)
	_, workerName := s.locateSlot("backup", 2)
	require.Equal(t, "worker-1", workerName)
}

func TestEachPhaseAfterTheStopHasADeadline(t *testing.T) {
	s := newMoveSimulation(t)
	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_STOPPING)
	for range 120 {
		s.timeMs += 1000
		s.runBlock(nil)
	}
	require.Contains(t, s.getDataInstance().MoveFailure, "has not confirmed the stop in time")
	s.runUntilSettled()

	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_FINISHING)
	s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(0) })
	s.runFor(200)
	require.NotNil(t, s.getMove(), "the move resumes after an outage of its source")
	s.runBlock(func(o *Orchestrator) { o.SetWorkerUp(0) })
	s.runFor(130)
	require.Contains(t, s.getDataInstance().MoveFailure, "were not stored in time")
	require.Equal(t, "worker-0", s.getSlotWorker("db"))
}

func TestMoveIsCancelledIfItsSourceCannotWriteAMarker(t *testing.T) {
	s := newMoveSimulation(t)
	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_STOPPING)
	s.runBlock(func(o *Orchestrator) {
		o.ApplyVolumeUpdate(makeVolumeUpdate(o.store, o.store.Catalog.GetCopy(s.getDataInstance().CopyId), statepb.CopyOutcome_COPY_OUTCOME_FAILED))
	})
	require.Contains(t, s.getDataInstance().MoveFailure, "worker worker-0 cannot prepare its copy")
	s.requirePlacement("1@0")
}

func TestActivationCancelsOnlyTheMovesOfTheDrain(t *testing.T) {
	for _, fromWorker := range []string{"worker-0", ""} {
		s := newMoveSimulation(t)
		s.setAvailability("worker-0", drain)
		require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, FromWorker: fromWorker}, MoveAuthority{}))
		s.setAvailability("worker-0", active)
		require.Equal(t, fromWorker == "", s.getMove() != nil)
	}
}

func TestStandbyTasksEndWithTheirReplicaOrTheirTarget(t *testing.T) {
	for name, change := range map[string]func(*simulation){
		"removal of the service": func(s *simulation) { s.removeNamedService("db") },
		"scale-down":             func(s *simulation) { s.scaleService("db", 0) },
		"drain of the target":    func(s *simulation) { s.setAvailability("worker-1", drain) },
		"restore":                func(s *simulation) { s.runBlock((*Orchestrator).PrepareRestore) },
	} {
		s := newMoveSimulation(t)
		s.beginMove()
		require.Equal(t, 1, s.fleet.store.Workers.Get(1).Tasks.Len())
		change(s)
		s.runFor(7)
		require.Zero(t, s.fleet.store.Workers.Get(1).Tasks.Len(), name)
		require.Zero(t, s.fleet.store.Workers.Get(1).Reserved, name)
	}
}

// The load of a snapshot derives Worker.Reserved from the tasks alone, so it must not depend on the order of the writes.
func TestStandbyTaskSharesNoReservationWithATaskOfItsSlot(t *testing.T) {
	s := newMoveSimulation(t)
	s.beginMove()
	st := s.fleet.store.Fork()
	standby := st.Workers.Get(1).Tasks.Get(0)
	demand := standby.Template.Demand.CPUMillis
	require.NotZero(t, demand)

	st.TaskSequence++
	held := *standby
	held.ID, held.Standby = st.MakeTaskID(st.TaskSequence, 1), store.StandbyNone
	released := held
	released.Held = false
	st.WriteTask(st.WriteTask(nil, &held), &released)
	require.Equal(t, 2*demand, st.Workers.Get(1).Reserved.CPUMillis)

	st.WriteTask(st.FindTask(standby.ID), nil)
	require.Equal(t, demand, st.Workers.Get(1).Reserved.CPUMillis)
}

func TestRemovedServiceDoesNotWaitForAMoveInAnyPhase(t *testing.T) {
	for phase := range api.MovePhase_MOVE_PHASE_FINISHING + 1 {
		s := newMoveSimulation(t)
		s.beginMove()
		s.advanceMove(phase)
		s.removeNamedService("db")
		s.runUntilSettled()
		require.NotNil(t, s.getMove(), phase)
		require.Zero(t, s.fleet.store.Services.Len(), phase)
		require.Zero(t, s.fleet.store.Workers.Get(1).Reserved, phase)
	}
}

func TestMoveOfLevel5FinishesOrRestartsAfterTheRaise(t *testing.T) {
	for phase := range api.MovePhase_MOVE_PHASE_FINISHING + 1 {
		for _, isCancelled := range []bool{false, true} {
			s := newMoveSimulation(level5Reporter{t})
			s.setAvailability("worker-0", drain)
			s.beginMove()
			s.advanceMove(phase)
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(6) })
			if isCancelled {
				s.cancelDataMove()
			}
			s.runMoves(10, nil)
			require.Equal(t, lo.Ternary(isCancelled, "worker-0", "worker-1"), s.getSlotWorker("db"), phase)
		}
	}
}

func TestLastPassOfAMoveOfLevel5HasADeadlineAfterTheRaise(t *testing.T) {
	s := newMoveSimulation(level5Reporter{t})
	s.runFor(1000)
	s.beginMove()
	s.runFor(10)
	s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(6) })
	s.reportMove(0, &statepb.MoveUpdate{IsConverged: true})
	s.runUntil(1000, func() bool { return s.getMove().Order.Phase == api.MovePhase_MOVE_PHASE_FINISHING })
	s.runFor(125)
	require.NotNil(t, s.getMove())
	s.runFor(15)
	require.Contains(t, s.getDataInstance().MoveFailure, "were not stored in time")
}

func TestServiceThatIsCreatedAgainDuringAMoveFollowsItsData(t *testing.T) {
	for phase := range api.MovePhase_MOVE_PHASE_FINISHING + 1 {
		s := newMoveSimulation(t)
		s.beginMove()
		s.advanceMove(phase)
		s.removeNamedService("db")
		require.NoError(t, s.tryDeploy(makeMountingSpec("db", 1, namedText, `source: "logs"`)), phase)
		if s.runFor(2); phase == api.MovePhase_MOVE_PHASE_COPYING {
			require.Equal(t, "worker-0", s.getSlotWorker("db"))
		}
		s.runMoves(20, nil)
		require.Equal(t, "worker-1", s.getSlotWorker("db"), phase)
	}
}
