package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// A task whose copies cannot be mounted waits instead of failing, so that it uses up no attempt of a job or a restart policy.

// waitingTask is an assigned task for which the store could not locate a copy.
type waitingTask struct {
	retryAt time.Time
	// missingCopyID, unless 0, is the copy that is certainly absent, and message says what it lacks.
	missingCopyID uint64
	message       string
}

// lacksVolumes reports whether assigned cannot start until an operator or the cluster acts.
func (a *Agent) lacksVolumes(assignment *workerpb.Assignment, assigned *workerpb.AssignedTask) bool {
	_, isWaiting := a.waitingTasks[getIdentity(assigned)]
	return isWaiting || len(assigned.CopyIds) > 0 && a.findStore(assignment) == nil
}

// mayMountVolumes reports whether assigned, which has spec, may be prepared or started now.
func (a *Agent) mayMountVolumes(assignment *workerpb.Assignment, assigned *workerpb.AssignedTask, spec *api.TaskSpec) bool {
	if assignment.RestoreId != 0 && slices.ContainsFunc(spec.GetContainer().GetMounts(), hasVolume) {
		return false
	}
	if len(assigned.CopyIds) == 0 {
		return true
	}
	return a.findStore(assignment) != nil && !time.Now().Before(a.waitingTasks[getIdentity(assigned)].retryAt) &&
		!slices.ContainsFunc(assigned.CopyIds, func(copyID uint64) bool {
			order := a.orders.byCopyID[copyID]
			return a.orders.running[copyID] || order != nil && !order.isMountable
		})
}

func hasVolume(mount *api.Mount) bool {
	return mount.ResolveVolumeScope() != api.MountScope_MOUNT_SCOPE_DISPOSABLE
}

// recordMountResult reports whether t must wait because of err, the result of a preparation that began when finishedOrderCount orders had ended.
func (a *Agent) recordMountResult(t *task, err error, finishedOrderCount uint64) (mustWait bool) {
	isMissing := errors.Is(err, volumestore.ErrMissing)
	if !isMissing && !errors.Is(err, volumestore.ErrUnavailable) && !errors.Is(err, volumestore.ErrUndetermined) {
		delete(a.waitingTasks, t.Identity)
		return false
	}
	if _, wasWaiting := a.waitingTasks[t.Identity]; !wasWaiting {
		a.config.Logger.Warn("a task waits for its volumes", "task", t.ID, "service", t.Service, "error", err)
	}
	waiting := waitingTask{retryAt: a.scheduleRetry(volumeRetryInterval)}
	// An order that has ended meanwhile may have made the result outdated.
	if mountError, found := errors.AsType[*volumestore.MountError](err); found && isMissing && finishedOrderCount == a.orders.finishedCount {
		waiting.missingCopyID, waiting.message = mountError.CopyID, formatLine(mountError.Cause.Error(), statepb.MaxStatusUpdateMessageBytes)
	}
	a.waitingTasks[t.Identity] = waiting
	return true
}
