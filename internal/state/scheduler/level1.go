package scheduler

import "github.com/quorate/quorate/internal/state/store"

// schedulerRules lists the methods of Scheduler that feature level 1 replaces.
type schedulerRules interface {
	hasFreedReplica(t *store.Task, isReplaced bool) bool
	needsGlobalTasks(w *store.Worker) bool
}

func (sc *Scheduler) getRules() schedulerRules {
	if sc.store.IsLevel1() {
		return level1Scheduler{}
	}
	return sc
}

// level1Scheduler counts no stopping task as a replica, and stops the global tasks of a worker when its drain begins.
type level1Scheduler struct{}

func (level1Scheduler) hasFreedReplica(t *store.Task, _ bool) bool { return t.IsStopping() }
func (level1Scheduler) needsGlobalTasks(*store.Worker) bool        { return false }
