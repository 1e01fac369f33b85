package orchestrator

import (
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// listServingTasks returns the worker, the image and the CPU reservation of each serving task.
func (s *simulation) listServingTasks() (descriptions []string) {
	for _, w := range s.fleet.store.Workers.Ascend(0) {
		for t := range w.Tasks.All() {
			if t.IsServing() {
				descriptions = append(descriptions, fmt.Sprint(w.Spec.Name, " ", t.Template.Spec.Image, " ", t.Template.Spec.CpuMillis))
			}
		}
	}
	return descriptions
}

func makeMovedSpec(image string, cpuMillis uint32) *api.ServiceSpec {
	service := makeMountingSpec("db", 1, namedText, `source: "logs"`)
	service.Task.Image, service.Task.CpuMillis = image, cpuMillis
	return service
}

func TestUpdateRightAfterAMoveKeepsTheUnreadyTaskUntilItsSuccessorCanStart(t *testing.T) {
	for _, isCancelled := range []bool{false, true} {
		for next, expected := range map[*api.ServiceSpec]string{
			makeMovedSpec("missing", 100): " v1 100", makeMovedSpec("v1", 100_000): " v1 100", makeMovedSpec("v2", 100): " v2 100",
		} {
			s := newMoveSimulation(t)
			s.beginMove()
			s.advanceMove(api.MovePhase_MOVE_PHASE_FINISHING)
			if isCancelled {
				s.cancelDataMove()
			} else {
				s.reportMove(1, &statepb.MoveUpdate{IsComplete: true})
			}
			require.False(t, s.getSlotTask("db", 1).Started)
			require.NoError(t, s.tryDeploy(next))
			s.runMoves(60, nil)
			require.Equal(t, []string{lo.Ternary(isCancelled, "worker-0", "worker-1") + expected}, s.listServingTasks())
		}
	}
}

func TestRolloutWaitsForTheRestartOfAReplicaThatAMoveHasStopped(t *testing.T) {
	deployNext := func(next *api.ServiceSpec) func(*simulation) {
		return func(s *simulation) { s.requireNoError(s.tryDeploy(next)) }
	}
	for name, test := range map[string]struct {
		beforeMove, afterStop func(*simulation)
		expected              string
	}{
		"update that fits":    {afterStop: deployNext(makeMovedSpec("v1", 200)), expected: " v1 200"},
		"update without room": {afterStop: deployNext(makeMovedSpec("v1", 100_000)), expected: " v1 100"},
		"two updates": {afterStop: func(s *simulation) {
			deployNext(makeMovedSpec("v1", 200))(s)
			deployNext(makeMovedSpec("v1", 100_000))(s)
		}, expected: " v1 100"},
		"update that times out": {afterStop: func(s *simulation) {
			next := makeMovedSpec("v1", 100_000)
			next.Update = &api.UpdatePolicy{ProgressDeadlineMs: 1000}
			deployNext(next)(s)
			for range 5 {
				s.timeMs += 1000
				s.runBlock(nil)
			}
		}, expected: " v1 100"},
		"resumed update whose pull fails": {
			beforeMove: func(s *simulation) {
				s.requireNoError(s.tryDeploy(makeMovedSpec("missing", 100)))
				s.runUntil(1000, func() bool { return s.fleet.store.LookUpService("db").Rollout.IsPaused() })
			},
			afterStop: func(s *simulation) {
				s.requireNoError(s.runOperation(func(o *Orchestrator) error {
					return o.ResumeService(s.nextCommandID(), &api.ResumeService{Name: "db"})
				}))
			},
			expected: " v1 100",
		},
	} {
		for _, phase := range []api.MovePhase{api.MovePhase_MOVE_PHASE_STOPPING, api.MovePhase_MOVE_PHASE_FINISHING} {
			for _, isCancelled := range []bool{false, true} {
				t.Run(fmt.Sprint(name, "/", phase, "/", isCancelled), func(t *testing.T) {
					s := newMoveSimulation(t)
					if test.beforeMove != nil {
						test.beforeMove(s)
					}
					s.beginMove()
					s.runFor(6)
					s.advanceMove(phase)
					test.afterStop(s)
					if isCancelled {
						s.cancelDataMove()
					}
					s.runMoves(60, nil)
					require.Equal(t, []string{lo.Ternary(isCancelled, "worker-0", "worker-1") + test.expected}, s.listServingTasks())
				})
			}
		}
	}
}

func TestMoveLetsAnUpdateThatLacksRoomContinueOnItsTarget(t *testing.T) {
	s := newMoveSimulation(t)
	s.stateCapacity(0, 1000, 0)
	require.NoError(t, s.tryDeploy(makeMovedSpec("v2", 2000)))
	s.runFor(2)
	s.beginMove()
	s.runMoves(40, nil)
	require.Equal(t, []string{"worker-1 v2 2000"}, s.listServingTasks())
	require.Equal(t, api.RolloutState_ROLLOUT_STATE_COMPLETED, s.getService("db").RolloutState)
}

func TestUpdateReachesAReplicaThatWasAddedAfterTheStopAndLacksRoom(t *testing.T) {
	s, db := newContainerSimulation(t, 2), makeMountingSpec("db", 1, namedText+" instance: 1")
	s.deployOnSource(db)
	s.stateCapacity(0, 150, 0)
	s.beginMove()
	s.advanceMove(api.MovePhase_MOVE_PHASE_FINISHING)
	s.scaleService("db", 2)
	s.cancelDataMove()
	s.runMoves(5, nil)
	require.Len(t, s.listServingTasks(), 1)

	db = makeMountingSpec("db", 2, namedText+" instance: 1")
	db.Task.CpuMillis = 50
	require.NoError(t, s.tryDeploy(db))
	s.runMoves(60, nil)
	require.Equal(t, []string{"worker-0 v1 50", "worker-0 v1 50"}, s.listServingTasks())
}
