package orchestrator

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (s *simulation) requireWebRolloutState(expected api.RolloutState) {
	s.t.Helper()
	info := s.getService("web")
	s.require(info.GetRolloutState() == expected, "the rollout is %s, expected %s: %s", info.GetRolloutState(), expected, info.GetRolloutMessage())
}

func TestProgressDeadlineExcludesTheWaitsThatTheSpecPermits(t *testing.T) {
	const deadlineMs, waitMs = 5000, 30_000
	for name, check := range map[string]*api.HealthCheck{
		"start period": {TcpPort: 80, StartPeriodMs: waitMs},
		"retries":      {TcpPort: 80, IntervalMs: waitMs / 2, Retries: 2},
	} {
		t.Run(name, func(t *testing.T) {
			s, web := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 1)
			web.Update, web.Task.StopGracePeriodMs = &api.UpdatePolicy{ProgressDeadlineMs: deadlineMs}, new(uint32(4*waitMs))
			oldID := s.deployService(web).TaskChanges[0].TaskID
			s.runUntilSettled()
			// The grace period of the old revision applies to its task.
			web.Task.StopGracePeriodMs, web.Task.HealthCheck = nil, check
			s.deployService(web)
			s.advanceClock(4 * waitMs)
			s.applyStatusUpdates(&statepb.TaskStatusUpdate{TaskId: oldID, Exited: true})
			s.advanceClock(waitMs + deadlineMs - maxClockStepMs)
			s.requireWebRolloutState(api.RolloutState_ROLLOUT_STATE_UPDATING)
			s.advanceClock(maxClockStepMs)
			s.requireWebRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED)
		})
	}
}

func TestScaleDownsDoNotPostponeTheProgressDeadline(t *testing.T) {
	s, web := newRegionalSimulation(t, 1), makeServiceSpec("web", "v1", 30)
	web.Update, web.Task.HealthCheck = &api.UpdatePolicy{ProgressDeadlineMs: 5000}, &api.HealthCheck{TcpPort: 80}
	s.deployService(web)
	s.runUntilSettled()
	web.Task.Image = "hang"
	s.deployService(web)
	for replicas := uint32(29); replicas > 10; replicas-- {
		s.runStep(maxClockStepMs)
		s.scaleService("web", replicas)
	}
	s.requireWebRolloutState(api.RolloutState_ROLLOUT_STATE_PAUSED)
}
