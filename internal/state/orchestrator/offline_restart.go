package orchestrator

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// The assignment says of each task whether its worker may restart it without a lease. That policy follows the service's
// current spec, as the restart policy does, so a change of it edits the assigned tasks and replaces none.

// getOfflineRestartPolicy returns AssignedTask.offline_restart for a task of s that has template, which may be of an earlier revision.
func getOfflineRestartPolicy(st *store.Store, s *store.Service, template *store.Template) *api.RestartPolicy {
	policy := spec.GetOfflineRestartPolicy(s.Config.Spec)
	if policy == nil || st.ClassifyData(template).WritesShared {
		return nil
	}
	return policy
}

// scheduleOfflineRestartUpdate precedes the change of the spec of s to next.
func scheduleOfflineRestartUpdate(s *store.Service, next *api.ServiceSpec) {
	if !spec.GetOfflineRestartPolicy(s.Config.Spec).EqualVT(spec.GetOfflineRestartPolicy(next)) {
		s.OfflineRestartCursor = 1
	}
}

// updateOfflineRestarts continues to give a changed policy to the assigned tasks of s.
func (c *taskController) updateOfflineRestarts(s *store.Service) {
	for s.OfflineRestartCursor != 0 && c.work.hasBudget() {
		index, sl := s.Slots.Seek(s.OfflineRestartCursor - 1)
		if sl == nil {
			s.OfflineRestartCursor = 0
			return
		}
		s.OfflineRestartCursor = index + 2
		c.store.Block.Cost += slotReadCost
		c.updateOfflineRestart(s, c.store.FindTask(sl.TaskID))
		c.updateOfflineRestart(s, c.store.FindTask(sl.PredecessorID))
	}
}

// updateOfflineRestart ignores t if it is nil.
func (c *taskController) updateOfflineRestart(s *store.Service, t *store.Task) {
	if t == nil || t.IsStopping() {
		return
	}
	if policy := getOfflineRestartPolicy(c.store, s, t.Template); !policy.EqualVT(t.OfflineRestart) {
		next := *t
		next.OfflineRestart = policy
		c.store.WriteTask(t, &next)
		c.store.MarkAssignmentChanged(c.store.EditWorker(store.GetWorkerIndex(t.ID)))
		c.store.Block.Cost += taskChangeCost
	}
}
