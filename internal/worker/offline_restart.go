package worker

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// A task whose assignment has offline_restart can have several runs. The managers know only task.Status, in which an exit is
// final and releases the task's volumes. The agent therefore withholds the end of a run until three managers have responded to a
// later heartbeat. If the lease lapses instead, it starts another run, and the managers never learn of that end.

// restartPlan is what the agent needs to run a task again without a manager. It exists only in memory.
type restartPlan struct {
	// order is the task's entry in the last assignment that the agent has applied under a lease.
	order *workerpb.AssignedTask
	// request is nil once the task gets no further run. The plan owns its secret values.
	request *driver.Task
	// run is the status of the newest run.
	run driver.Status
	// readyAt is when that run became healthy, or zero. withheldAt is when it began to fail or exited, or zero if the managers know that.
	readyAt, withheldAt time.Time
	// dueAt is the end of the backoff that follows the run's exit.
	dueAt            time.Time
	consecutiveExits uint32
	// cancelLaunch is set while a run is being prepared or started.
	cancelLaunch context.CancelFunc
}

// hasRun reports whether p, which may be nil, has a process or is about to get one.
func (p *restartPlan) hasRun() bool {
	return p != nil && (p.isLaunching() || p.run.Started && !p.run.Exited)
}

func (p *restartPlan) isLaunching() bool { return p != nil && p.cancelLaunch != nil }

// hasExclusiveResources reports whether the managers may give another task a volume or a GPU of this one once they have its exit.
func (p *restartPlan) hasExclusiveResources() bool {
	return p.order.GpuMask != 0 || slices.ContainsFunc(p.request.Spec.GetContainer().GetMounts(), hasVolume)
}

// isReleased reports whether t runs although its exit has been sent, so that the managers may have given its resources away.
func (t *task) isReleased() bool { return t.Status.Exited && t.restart.hasRun() }

// mayRunAgain reports whether the task with taskID has a plan, or may get one because the driver has not reported its exit yet.
// The caller does not hold the mutex.
func (a *Agent) mayRunAgain(taskID uint64) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	t := a.tasks[taskID]
	return t != nil && (!t.Status.Exited || t.restart != nil && t.restart.request != nil)
}

// updateRestartPlan makes the plan of the task of assigned follow that entry of an authorized assignment. It adds the secrets that a new
// plan still lacks to usedFetches.
func (a *Agent) updateRestartPlan(assigned *workerpb.AssignedTask, usedFetches map[*secretFetch]bool) {
	t := a.tasks[assigned.Id]
	if t == nil || t.isOmitted {
		return
	}
	// Managers send the spec of a started task only to a new agent, and the policy may arrive at any later time.
	if t.encodedSpec == nil {
		t.encodedSpec, _ = a.findSpec(t.SpecHash)
	}
	switch {
	case assigned.OfflineRestart == nil:
		a.endRestarts(t)
	case t.restart != nil && t.restart.request != nil:
		t.restart.order = assigned
	case t.encodedSpec != nil && !t.Status.Exited && !t.Status.Failing && !t.restart.isLaunching():
		a.createRestartPlan(t, assigned, usedFetches)
	}
}

func (a *Agent) createRestartPlan(t *task, assigned *workerpb.AssignedTask, usedFetches map[*secretFetch]bool) {
	request, err := a.createRequest(assigned, t.encodedSpec)
	if err != nil || driver.WritesSharedVolume(request.Spec) {
		return
	}
	// A restart pulls nothing, and the managers delete a version of registry credentials that only running tasks use.
	fetches := a.fetchSecrets(slices.DeleteFunc(slices.Clone(request.Spec.Secrets), (*api.SecretReference).GetRegistryCredentials))
	values, err := listSecretValues(fetches, len(fetches))
	if err != nil {
		// This pass discards the failed fetch, and the next one repeats it.
		a.config.Logger.Warn("a task cannot restart without a lease until its secrets have arrived", "task", t.ID, "service", t.Service, "error", err)
		a.scheduleRetry(minRetryInterval)
		return
	}
	if len(values) < len(fetches) {
		for _, fetch := range fetches {
			usedFetches[fetch] = true
		}
		return
	}
	request.Secrets, request.IsRestart = make([][]byte, len(request.Spec.ListSecretVersions())), true
	for index, reference := range request.Spec.Secrets {
		if !reference.RegistryCredentials {
			request.Secrets[index], values = bytes.Clone(values[0]), values[1:]
		}
	}
	t.restart = &restartPlan{order: assigned, request: &request, run: t.Status}
}

func cloneSecrets(values [][]byte) (clones [][]byte) {
	for _, value := range values {
		clones = append(clones, bytes.Clone(value))
	}
	return clones
}

func eraseSecrets(values [][]byte) {
	for _, value := range values {
		clear(value)
	}
}

// endRestarts gives t no further run, and reports what has been withheld. A launch in progress does so when it has ended.
func (a *Agent) endRestarts(t *task) {
	plan := t.restart
	if plan == nil {
		return
	}
	if plan.request != nil {
		eraseSecrets(plan.request.Secrets)
		plan.request = nil
	}
	if plan.isLaunching() {
		plan.cancelLaunch()
	} else {
		a.reportRun(t)
	}
}

func (a *Agent) reportRun(t *task) {
	t.restart.withheldAt = time.Time{}
	a.reportStatus(t, t.restart.run)
}

// recordRunStatus is recordStatus for a task with a plan.
func (a *Agent) recordRunStatus(t *task, status driver.Status) {
	plan, now := t.restart, time.Now()
	previous := plan.run
	if plan.run = previous.Merge(status); plan.run.Healthy && !previous.Healthy {
		plan.readyAt = now
	}
	hasEnded := plan.run.Failing || plan.run.Exited
	isFinal := !plan.run.Started && !t.Status.Started ||
		plan.run.Exited && plan.run.ExitCode == 0 && plan.order.OfflineRestart.GetCondition() != api.RestartCondition_RESTART_CONDITION_ANY
	if plan.request == nil || hasEnded && isFinal {
		a.endRestarts(t)
		return
	}
	a.reportStatus(t, driver.Status{TaskID: t.ID, Prepared: plan.run.Prepared, Started: plan.run.Started, Healthy: plan.run.Healthy})
	if hasEnded && plan.withheldAt.IsZero() {
		plan.withheldAt, a.hasEndedRuns = now, true
		a.retrySoon()
	}
	if plan.run.Exited && !previous.Exited {
		if !plan.readyAt.IsZero() && now.Sub(plan.readyAt) >= taskspec.BackoffResetMs*time.Millisecond {
			plan.consecutiveExits = 0
		}
		delayMs := taskspec.ComputeBackoffMs(int64(plan.order.OfflineRestart.GetDelayMs()), plan.consecutiveExits)
		plan.dueAt = a.scheduleRetry(time.Duration(delayMs) * time.Millisecond)
		plan.consecutiveExits++
	}
}

// advanceRestarts reports or restarts each run that has ended. While there is one, each heartbeat and each reply requests a pass.
func (a *Agent) advanceRestarts() {
	if !a.hasEndedRuns || !a.running {
		return
	}
	a.hasEndedRuns = false
	now := time.Now()
	hasLease := a.guard.CheckLease(now) == nil
	for _, t := range a.tasks {
		switch plan := t.restart; {
		case plan == nil || plan.request == nil || !plan.isLaunching() && !plan.run.Failing && !plan.run.Exited:
			continue
		case plan.isLaunching():
			if a.guard.AuthorizeOfflineRestart(plan.order, now) != nil {
				plan.cancelLaunch()
			}
		case hasLease && !plan.withheldAt.IsZero() && a.guard.IsConfirmedSince(plan.withheldAt):
			// The managers cannot take back a failed health check, and an exit hands the volumes and GPUs over. Any other
			// exit may still fail to commit.
			if a.reportRun(t); t.Status.Failing || plan.hasExclusiveResources() {
				a.endRestarts(t)
			}
		case plan.run.Exited && t.phase == phaseLaunched && !now.Before(plan.dueAt) && a.guard.AuthorizeOfflineRestart(plan.order, now) == nil:
			a.beginRestart(t)
		}
		a.hasEndedRuns = true
	}
}

// beginRestart launches the next run of t in the background.
func (a *Agent) beginRestart(t *task) {
	plan := t.restart
	ctx, cancel := context.WithCancel(context.Background())
	request, previous := *plan.request, plan.run
	t.WasHealthy = t.WasHealthy || t.Status.Healthy
	request.WasHealthy = t.WasHealthy
	request.Secrets, request.Cancelled = cloneSecrets(request.Secrets), ctx.Done()
	plan.cancelLaunch, plan.run, plan.readyAt, plan.withheldAt = cancel, driver.Status{TaskID: t.ID}, time.Time{}, time.Time{}
	a.background.Go(func() {
		defer cancel()
		defer eraseSecrets(request.Secrets)
		a.config.Logger.Warn("restarting a task without a lease, as its service asks", "task", t.ID, "service", t.Service, "cause", previous.Message)
		status := a.launchRun(ctx, plan, request)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if plan.cancelLaunch = nil; status.Started {
			a.counters.offlineRestarts++
		} else if !status.Exited {
			status = previous
		}
		a.recordRunStatus(t, status)
		a.requestReconcile()
	})
}

// launchRun replaces the exited run of plan in the driver, and asks the guard again before the start. As with Driver.Start, a
// status with neither Started nor Exited means that nothing has run.
func (a *Agent) launchRun(ctx context.Context, plan *restartPlan, request driver.Task) driver.Status {
	d, traits := a.config.Driver, a.launcher.traits
	if traits.GetImageID != nil && request.ImageID == "" {
		request.ImageID = traits.GetImageID(request.ID)
	}
	a.mutex.Lock()
	order, store := plan.order, a.findStore(a.guard.GetAssignment())
	if plan.request != nil {
		plan.request.ImageID = request.ImageID
	}
	a.mutex.Unlock()
	var err error
	switch {
	case len(order.CopyIds) == 0:
	case store == nil:
		return driver.Status{}
	default:
		request, err = store.ResolveMounts(ctx, request, order.CopyIds)
	}
	if err == nil {
		if d.Remove(request.ID); !traits.IsImmediate {
			err = d.Prepare(ctx, request)
		}
	}
	request.IsAuthorized = func() bool {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		return ctx.Err() == nil && a.guard.AuthorizeOfflineRestart(order, time.Now()) == nil
	}
	switch {
	case !request.MayStart():
		d.Remove(request.ID)
		return driver.Status{}
	case err != nil:
		return driver.NewFailedStatus(request.ID, fmt.Errorf("cannot restart: %w", err))
	}
	return d.Start(request)
}

// hasReleasedTask reports whether a task runs that has left the assignment because its exit was sent. No task starts beside it.
func (a *Agent) hasReleasedTask() bool {
	for _, t := range a.tasks {
		if t.isOmitted && t.isReleased() {
			return true
		}
	}
	return false
}
