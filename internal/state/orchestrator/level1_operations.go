package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// level1Operations is the operationRules of feature level 1.
type level1Operations struct{ *Orchestrator }

// Level 1 records neither the signer of a cause, nor the versions of removed services, nor stopped tasks.

func (level1Operations) setSigner(string)               {}
func (level1Operations) reserveVersions(*store.Service) {}
func (level1Operations) recordStoppedTask(*store.Task)  {}

func (level1Operations) normalizeService(service *api.ServiceSpec) (*api.ServiceSpec, error) {
	return spec.NormalizeServiceAtLevel1(service)
}

// recordResize leaves a rollback no replica count to restore.
func (level1Operations) recordResize(*store.Service, uint32, bool) {}

// findRollbackTarget defaults to the previous revision, and always selects the newest secret versions.
func (level1Operations) findRollbackTarget(s *store.Service, number uint64, newest SecretResolver) (*api.Revision, SecretResolver, error) {
	target, err := s.FindRollbackTarget(cmp.Or(number, s.Config.Number-1))
	return target, newest, err
}

// applyExit does not let a predecessor complete its slot, and forgets the restarts of an earlier spec. It records no
// outcome, and monitors a task only for the monitor period after its start.
func (o level1Operations) applyExit(exit taskExit) {
	s, t := exit.service, exit.task
	previous := *s.GetSlot(t.Slot)
	if previous.PredecessorID == t.ID {
		o.tasks.dropPredecessor(s, t.Slot)
		return
	}
	if !t.Template.RunsLike(s.Config.Template) {
		previous.Restart = nil
	}
	next := o.vacateExitedSlot(previous, exit)
	next.Restart.Failed, next.Restart.FailedWorkers = false, nil
	o.store.WriteSlot(s, t.Slot, &next)

	r := &s.Rollout
	o.revisions.rules.recordProgress(s, previous, exit.isCompletion)
	isRecent := t.Rollout == r.Number && o.store.ClockMs-t.RunningClockMs <= getLevel1MonitorMs(s.GetRolloutPolicy())
	if !exit.isCompletion && r.IsActive() && (r.WaitsFor(&previous) || isRecent) {
		o.rollouts.countRolloutFailure(s, exit.description)
	}
}

func (level1Operations) getBacklogFactor() int { return 1 }

// level1BusyBlockCount is the number of blocks, from one with a command on, in which the backlog gets the smaller budget.
const level1BusyBlockCount = 8

// updateBusyPeriod counts blocks instead of time.
func (o level1Operations) updateBusyPeriod() bool {
	if o.work.commandCount > 0 {
		o.store.Level1BusyBlocks = level1BusyBlockCount
	}
	if o.store.Level1BusyBlocks == 0 {
		return false
	}
	o.store.Level1BusyBlocks--
	return true
}
