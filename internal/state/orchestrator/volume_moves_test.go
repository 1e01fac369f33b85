package orchestrator

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
	"pgregory.net/rapid"
)

// newMoveSimulation runs db, which mounts data and logs, on worker-0 of three.
func newMoveSimulation(t reporter) *simulation {
	s := newContainerSimulation(t, 3)
	s.deployTogether(makeMountingSpec("db", 1, namedText, `source: "logs"`))
	s.requirePlacement("1@0")
	return s
}

func (s *simulation) tryMoveWithData(operation *api.MoveVolume, authority MoveAuthority) error {
	return s.runOperation(func(o *Orchestrator) error { return o.MoveVolume(s.nextCommandID(), operation, authority) })
}

func (s *simulation) beginMove() *statepb.MoveRecord {
	s.requireNoError(s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, Worker: "worker-1"}, MoveAuthority{}))
	return s.getMove()
}

// getMove returns the only move, or nil.
func (s *simulation) getMove() *statepb.MoveRecord {
	return append(s.fleet.store.Catalog.ListMoves(), nil)[0]
}

func makeMoveUpdate(st *store.Store, w *store.Worker, update *statepb.MoveUpdate) *statepb.VolumeUpdate {
	return &statepb.VolumeUpdate{WorkerIndex: w.Index, StoreKeyPrefix: binary.BigEndian.Uint64(st.Catalog.GetStore(w.StoreID).Key), Move: update}
}

func (s *simulation) reportMove(workerIndex uint32, update *statepb.MoveUpdate) {
	update.MoveId = s.getMove().Order.Id
	s.runBlock(func(o *Orchestrator) {
		o.ApplyVolumeUpdate(makeMoveUpdate(o.store, o.store.Workers.Get(workerIndex), update))
	})
}

// advanceMove brings the move from its start to phase.
func (s *simulation) advanceMove(phase api.MovePhase) {
	if phase >= api.MovePhase_MOVE_PHASE_STOPPING {
		// The target prepares its standby tasks.
		s.runStep(0)
		s.reportMove(0, &statepb.MoveUpdate{IsConverged: true})
	}
	if phase == api.MovePhase_MOVE_PHASE_FINISHING {
		s.runUntilSettled()
	}
	s.require(s.getMove().Order.Phase == phase, "the move has the phase %v, expected %v", s.getMove().Order.Phase, phase)
}

func (s *simulation) getDataInstance() *api.VolumeInstanceInfo {
	return newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Volume: "data"}, "").VolumeInstances[0]
}

// drawMoveOperation returns a command or a statement of an agent that concerns a move with data of instance.
func (s *simulation) drawMoveOperation(t *rapid.T, operation *api.MoveVolume, key uint64) func(*Orchestrator) {
	id, action := s.nextCommandID(), drawOne(t, "step of a move", "advance", "advance", "advance", "advance", "cancel", "fail")
	return func(o *Orchestrator) {
		move := o.store.Catalog.FindMove(key)
		if move == nil || action == "cancel" {
			_ = o.MoveVolume(id, &api.MoveVolume{Volume: operation.Volume, Instance: operation.Instance, Cancel: move != nil}, MoveAuthority{})
			return
		}
		source, target := o.store.GetMoveWorkers(move)
		update := &statepb.MoveUpdate{MoveId: move.Order.Id, IsConverged: true, IsComplete: true}
		if action == "fail" {
			update.Failure = "no space left on device"
		}
		for _, id := range move.StandbyTaskIds {
			o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: id, Prepared: true})
		}
		o.ApplyVolumeUpdate(makeMoveUpdate(o.store, source, update))
		o.ApplyVolumeUpdate(makeMoveUpdate(o.store, target, update))
	}
}

func TestMoveWithDataCommitsOnlyAfterTheExitTheMarkersAndTheTargetsReport(t *testing.T) {
	s := newMoveSimulation(t)
	oldTaskID, oldCopyID, move := s.getSlotTask("db", 1).ID, s.getCopyOfSlot("db", 1), s.beginMove()
	require.Len(t, move.Order.Copies, 2, "the whole group moves")
	for index, expectedCount := range []int{1, 1, 0} {
		assignment, _, _ := newReader(s.fleet).GetAssignment(uint32(index))
		require.Len(t, assignment.Moves, expectedCount)
	}

	s.reportMove(1, &statepb.MoveUpdate{Port: 7407, IsConverged: true, IsComplete: true})
	s.reportMove(2, &statepb.MoveUpdate{Failure: "another worker has no say"})
	s.reportMove(0, &statepb.MoveUpdate{CopiedBytes: 1024, TotalBytes: 4096, Port: 1})
	s.runFor(5)
	require.EqualValues(t, 7407, s.getMove().Order.TargetPort)
	require.Equal(t, "moving to worker-1: copied 1KiB of 4KiB", s.getDataInstance().FormatMessage())
	require.Equal(t, oldTaskID, s.getSlotTask("db", 1).ID)

	s.advanceMove(api.MovePhase_MOVE_PHASE_STOPPING)
	s.requirePendingReason("db", "is moving to worker worker-1")
	require.False(t, s.fleet.store.Catalog.GetCopy(oldCopyID).IsActive)
	confirmMarkers := func(o *Orchestrator) {
		for _, update := range s.listVolumeUpdates() {
			o.ApplyVolumeUpdate(update)
		}
	}
	confirmExit := func(o *Orchestrator) { o.ApplyStatusUpdate(&statepb.TaskStatusUpdate{TaskId: oldTaskID, Exited: true}) }
	for _, confirmOne := range []func(*Orchestrator){confirmMarkers, confirmExit} {
		trial := s.fleet.Fork()
		confirmOne(trial)
		require.False(t, objectRules{trial}.hasStopped(s.getMove()))
	}
	s.runUntilSettled()
	require.Equal(t, api.MovePhase_MOVE_PHASE_FINISHING, s.getMove().Order.Phase)

	s.reportMove(0, &statepb.MoveUpdate{IsComplete: true})
	require.Equal(t, oldCopyID, s.getDataInstance().CopyId, "only the target completes a move")
	s.reportMove(1, &statepb.MoveUpdate{IsComplete: true})
	s.requirePlacement("1@1")
	s.runUntilSettled()
	require.Equal(t, move.Order.Copies[0].Marker.CopyId, s.getCopyOfSlot("db", 1))
	require.Len(t, s.getDataInstance().Copies, 2)
	require.Nil(t, s.getMove())
	require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "logs", Instance: 1, FromWorker: "worker-0"}, MoveAuthority{}))
	require.Nil(t, s.getMove(), "a drain does not move the group twice")
}

func TestCancelledMoveContinuesWithTheOldCopy(t *testing.T) {
	for reason, interrupt := range map[string]func(*simulation){
		"an operator": func(s *simulation) {
			s.requireNoError(s.tryMoveWithData(&api.MoveVolume{Volume: "logs", Instance: 1, Cancel: true}, MoveAuthority{}))
		},
		"no space left":    func(s *simulation) { s.reportMove(1, &statepb.MoveUpdate{Failure: "no space left"}) },
		"has been removed": func(s *simulation) { s.removeNamedWorker("worker-1", true) },
		"went down": func(s *simulation) {
			if s.getMove().Order.Phase == api.MovePhase_MOVE_PHASE_COPYING {
				s.advanceMove(api.MovePhase_MOVE_PHASE_STOPPING)
			}
			s.runBlock(func(o *Orchestrator) { o.SetWorkerDown(1) })
		},
	} {
		for phase := range api.MovePhase_MOVE_PHASE_FINISHING + 1 {
			s := newMoveSimulation(t)
			oldCopyID := s.getCopyOfSlot("db", 1)
			s.beginMove()
			s.advanceMove(phase)
			interrupt(s)
			s.runUntilSettled()
			require.Contains(t, s.getDataInstance().MoveFailure, reason)
			require.Equal(t, oldCopyID, s.getCopyOfSlot("db", 1))
			require.True(t, s.getSlotTask("db", 1).IsServing(), "%s in %v", reason, phase)
			require.Len(t, s.getDataInstance().Copies, 1)
		}
	}
}

func TestMoveStopsNoTaskWhileTheTargetCannotTakeIt(t *testing.T) {
	s := newMoveSimulation(t)
	setAvailability := func(availability api.Availability) {
		s.requireNoError(s.runOperation(func(o *Orchestrator) error {
			return o.UpdateWorker(s.nextCommandID(), &api.UpdateWorker{Name: "worker-1", Availability: &availability})
		}))
	}
	s.beginMove()
	setAvailability(api.Availability_AVAILABILITY_PAUSE)
	s.reportMove(0, &statepb.MoveUpdate{IsConverged: true})
	s.runFor(20)
	require.Contains(t, s.getDataInstance().Move.Message, "cannot take the tasks yet: down, drained or paused")
	require.True(t, s.getSlotTask("db", 1).IsServing())
	setAvailability(api.Availability_AVAILABILITY_ACTIVE)
	s.runFor(20)
	require.Equal(t, api.MovePhase_MOVE_PHASE_FINISHING, s.getMove().Order.Phase)

	setAvailability(api.Availability_AVAILABILITY_PAUSE)
	s.reportMove(1, &statepb.MoveUpdate{IsComplete: true})
	s.requirePlacement("1@0")
}

func TestLevel5MoveSaysThatItsSourceCannotWriteAMarker(t *testing.T) {
	s := newMoveSimulation(level5Reporter{t})
	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_STOPPING)
	s.runBlock(func(o *Orchestrator) {
		o.ApplyVolumeUpdate(makeVolumeUpdate(o.store, o.store.Catalog.GetCopy(s.getDataInstance().CopyId), statepb.CopyOutcome_COPY_OUTCOME_FAILED))
	})
	s.requirePendingReason("db", "but worker worker-0 cannot prepare its copy")
}

func TestCommandsThatWouldInterfereWithAMoveAreRejected(t *testing.T) {
	s := newMoveSimulation(t)
	s.beginMove()
	require.ErrorContains(t, s.tryMoveVolume("logs", 1, "worker-2", false), "is moving to worker worker-1")
	require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "logs", Instance: 1, Worker: "worker-2"}, MoveAuthority{}), "is moving")
	require.ErrorContains(t, s.tryDeploy(makeMountingSpec("reader", 1, readerText)), "while volume")
	require.ErrorContains(t, s.tryDeploy(constrainToWorker("worker-0", makeMountingSpec("db", 1, namedText, `source: "logs"`))), "while volume")
	s.removeNamedService("db")
	s.runUntilSettled()
	require.ErrorContains(t, s.tryRemoveVolume("data", 0, 0), "is moving")
	require.NotNil(t, s.getMove())
}

func TestMoveWithDataStaysWithinTheSignersAuthority(t *testing.T) {
	s := newMoveSimulation(t)
	placement, err := spec.ParsePlacement(&api.Placement{Constraints: []string{"node.hostname!=worker-1"}})
	require.NoError(t, err)
	otherPrefix, bounded := MoveAuthority{Scope: spec.Scope{Prefix: "da"}}, MoveAuthority{Placement: placement}
	require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1}, otherPrefix), "outside the key's prefix")
	require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, Worker: "worker-1"}, bounded), "the signer's key")
	require.NoError(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1}, bounded))
	require.Equal(t, "worker-2", s.getDataInstance().Move.TargetWorker)
	require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "data", Instance: 1, Cancel: true}, otherPrefix), "outside the key's prefix")
}

func TestDataThatIsNotTheClustersIsNotCopied(t *testing.T) {
	for _, mount := range []string{`source: "other" volume_driver: "san"`, `source: "other" external: true`, hostPathText + ` volume: "other"`} {
		s := newMoveSimulation(t)
		s.deployTogether(makeMountingSpec("web", 1, mount))
		require.ErrorContains(t, s.tryMoveWithData(&api.MoveVolume{Volume: "other", Instance: 1}, MoveAuthority{}), "not the cluster's to copy")
	}
}
