package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// maxConcurrentStarts bounds the calls of Start in progress. Further tasks wait in the agent, and not in a queue of the
// driver, so that each start follows its check of the certificate at once.
const maxConcurrentStarts = 16

// slowStartTimeout is the time after which a call of Start no longer counts, so that tasks whose mounts block do not
// block all others.
const slowStartTimeout = 5 * time.Second

// launcher is the agent's state for the tasks on their way through the driver's Prepare and Start.
type launcher struct {
	traits driver.Traits
	// ctx ends with Run.
	ctx context.Context
	// startingCount is the number of tasks that have entered phaseStarting within slowStartTimeout, and are still in it.
	startingCount int
	// lostTasks holds the held tasks that may have been reported as prepared, and are not prepared now. It is nil before the first pass.
	lostTasks map[driver.Identity]bool
}

// startAssignedTasks prepares each new task whose spec and secrets have arrived, and starts each prepared task. A task
// whose predecessor occupies its slot waits for that one's exit, so that a stop-first update needs only one assignment
// update. It reports whether assignment stayed authorized.
func (a *Agent) startAssignedTasks(assignment *workerpb.Assignment, occupiedSlots map[slotKey]bool) bool {
	a.lacksSpec = false
	a.forgetLostTasks(assignment)
	usedFetches, occupiedSources := map[*secretFetch]bool{}, a.listOccupiedSources()
	isOccupiedSource := func(source string) bool { return slices.Contains(occupiedSources, source) }
	hasReleasedTask, occupiedGPUMask, occupiedAddresses := a.hasReleasedTask(), a.getOccupiedGPUMask(), a.getOccupiedAddresses()
	for _, assigned := range assignment.Tasks {
		known, isAuthorized := a.tasks[assigned.Id], true
		awaitsExit := hasReleasedTask || assigned.GpuMask&occupiedGPUMask != 0
		switch {
		case known == nil && occupiedAddresses[assigned.Address]:
		case known == nil:
			isAuthorized = a.admitTask(assignment, assigned, awaitsExit || occupiedSlots[slotKey{assigned.Service, assigned.Slot}], usedFetches)
		case known.phase != phasePrepared || known.isOmitted || known.request == nil:
		case assigned.Held:
			a.holdTask(known)
		case !a.mayMountVolumes(assignment, assigned, known.request.Spec):
		case !awaitsExit && !occupiedSlots[known.getSlot()] && !slices.ContainsFunc(known.WritableSources, isOccupiedSource):
			isAuthorized = a.startTask(assignment, known)
		}
		if !isAuthorized {
			return false
		}
		a.updateRestartPlan(assigned, usedFetches)
	}
	a.discardFetches(usedFetches)
	return true
}

// admitTask gives a new task to the driver or, if it has to wait, adds its secrets to usedFetches. It reports whether
// assignment stayed authorized.
func (a *Agent) admitTask(assignment *workerpb.Assignment, assigned *workerpb.AssignedTask, isSlotOccupied bool, usedFetches map[*secretFetch]bool) bool {
	identity := getIdentity(assigned)
	encodedSpec, found := a.findSpec(identity.SpecHash)
	if !found {
		a.lacksSpec = true
		return true
	}
	request, err := a.createRequest(assigned, encodedSpec)
	err = cmp.Or(a.checkFirstRun(identity.ID), err)
	if err == nil && !a.mayMountVolumes(assignment, assigned, request.Spec) {
		return true
	}
	var fetches []*secretFetch
	if err == nil {
		fetches = a.fetchSecrets(request.Spec.ListSecretVersions())
		request.Secrets, err = listSecretValues(fetches, len(request.Spec.Secrets))
	}
	isImmediate := a.launcher.traits.IsImmediate
	if err == nil && (len(request.Secrets) < len(fetches) || (isImmediate && (isSlotOccupied || assigned.Held))) {
		for _, fetch := range fetches {
			usedFetches[fetch] = true
		}
		return true
	}
	// The entry exists before the start, because the driver may report an exit before Start returns.
	admitted := &task{Record: driver.NewRecord(identity, driver.Status{TaskID: identity.ID}, request.Spec)}
	admitted.GPUMask, admitted.Address = assigned.GpuMask, assigned.Address
	a.tasks[identity.ID] = admitted
	isAuthorized := true
	switch {
	case err != nil:
		a.failLaunch(admitted, err)
	case isImmediate && len(assigned.CopyIds) == 0:
		var status driver.Status
		isAuthorized = a.callDriver(assignment, func(d driver.Driver) { status = d.Start(request) }) && (status.Started || status.Exited)
		if isAuthorized {
			a.finishLaunch(admitted, status)
		}
	default:
		isAuthorized = a.prepareTask(assignment, admitted, request, assigned.CopyIds)
	}
	if !isAuthorized {
		admitted.releaseRequest()
		delete(a.tasks, identity.ID)
	}
	return isAuthorized
}

// createRequest returns the task without its secrets, or why this worker must not run it.
func (a *Agent) createRequest(assigned *workerpb.AssignedTask, encodedSpec []byte) (driver.Task, error) {
	identity := getIdentity(assigned)
	request := driver.Task{Identity: identity, Spec: &api.TaskSpec{}}
	request.Address, request.FeatureLevel = assigned.Address, a.getFeatureLevel()
	request.RequiredVolumeMask, request.AdoptedVolumeMask = assigned.RequiredVolumeMask, assigned.AdoptedVolumeMask
	request.RunsToCompletion, request.GPUMask = assigned.RunsToCompletion, assigned.GpuMask
	request.ChecksImageVolumes = assigned.ChecksImageVolumes
	request.IsAuthorized = func() bool { return a.isStartAuthorized(identity) }
	if err := request.Spec.UnmarshalVT(encodedSpec); err != nil {
		return request, err
	}
	if actual, expected := a.launcher.traits.Runtime, request.Spec.GetRuntime(); actual != expected {
		return request, fmt.Errorf("the task is a %s, and this worker's driver runs %ss", expected.FormatName(), actual.FormatName())
	}
	if request.Spec.IsContainer() {
		// A field of a later release may restrict the container.
		known := &api.TaskSpec{}
		if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(encodedSpec, known); err != nil || !known.EqualVT(request.Spec) {
			return request, errors.New("the spec has a field of a later release; upgrade this worker")
		}
		if a.launcher.traits.Tunnel != nil && assigned.Address == 0 && !request.Spec.GetContainer().GetHostNetwork() {
			return request, errors.New("the worker's subnet has no free address")
		}
	}
	for index, mount := range request.Spec.GetContainer().GetMounts() {
		if (&api.Mount{Source: mount.Source}).ResolveScope() == api.MountScope_MOUNT_SCOPE_DISPOSABLE {
			request.PerTaskVolumeMask |= 1 << index
		}
	}
	request.Spec = taskspec.ExpandPlaceholders(request.Spec, taskspec.Identity{
		Service: identity.Service, Worker: a.config.Name, TaskID: identity.ID, Slot: identity.Slot,
	})
	return request, nil
}

// isStartAuthorized reports whether the guard authorizes an assignment with identity. The caller does not hold the mutex.
func (a *Agent) isStartAuthorized(identity driver.Identity) bool {
	a.mutex.Lock()
	current := *a.guard
	a.mutex.Unlock()
	// The Unlock of a contended mutex yields the processor, so the clock is read after it.
	assignment, err := current.AuthorizeAction(time.Now())
	return err == nil && isAssigned(assignment, identity)
}

// prepareTask locates the copies with copyIDs and runs Prepare in the background, and reports whether assignment stayed authorized.
func (a *Agent) prepareTask(assignment *workerpb.Assignment, t *task, request driver.Task, copyIDs []uint64) bool {
	request.Secrets = cloneSecrets(request.Secrets)
	ctx, cancel := context.WithCancel(context.Background())
	request.Cancelled = ctx.Done()
	t.phase, t.request, t.cancelPrepare = phasePreparing, &request, cancel
	store, finishedOrderCount := a.findStore(assignment), a.orders.finishedCount
	return a.callDriver(assignment, func(d driver.Driver) {
		a.background.Go(func() {
			resolved, err := request, error(nil)
			if len(copyIDs) > 0 {
				resolved, err = store.ResolveMounts(ctx, request, copyIDs)
			}
			if err == nil {
				err = d.Prepare(ctx, resolved)
			}
			a.mutex.Lock()
			defer a.mutex.Unlock()
			// A cancelled task has not failed. It is omitted or the agent has stopped, so it is never started either.
			switch t.phase = phasePrepared; {
			case ctx.Err() != nil:
				t.releaseRequest()
			case a.recordMountResult(t, err, finishedOrderCount):
				t.abandonLaunch()
			case err != nil:
				a.failLaunch(t, err)
			default:
				t.request, t.WritableSources = &resolved, driver.ListWritableSources(resolved.Spec)
			}
			a.requestReconcile()
		})
	})
}

// startTask runs Start in the background, unless too many are in progress. It reports whether assignment stayed
// authorized.
func (a *Agent) startTask(assignment *workerpb.Assignment, t *task) bool {
	if a.launcher.startingCount == maxConcurrentStarts {
		return true
	}
	// Another agent may have used the key since the task was prepared.
	if err := a.checkFirstRun(t.ID); err != nil {
		a.failLaunch(t, err)
		return true
	}
	t.phase = phaseStarting
	a.launcher.startingCount++
	isAuthorized := a.callDriver(assignment, func(d driver.Driver) {
		a.background.Go(func() {
			slowTimer := time.AfterFunc(slowStartTimeout, func() {
				a.mutex.Lock()
				defer a.mutex.Unlock()
				a.launcher.startingCount--
				a.requestReconcile()
			})
			status := d.Start(*t.request)
			a.mutex.Lock()
			defer a.mutex.Unlock()
			if slowTimer.Stop() {
				a.launcher.startingCount--
			}
			if status.Started || status.Exited {
				a.finishLaunch(t, status)
			} else {
				t.abandonLaunch()
			}
			a.requestReconcile()
		})
	})
	if !isAuthorized {
		t.phase = phasePrepared
		a.launcher.startingCount--
	}
	return isAuthorized
}

// abandonLaunch makes the next pass remove t as if it were omitted, and then admit it again.
func (t *task) abandonLaunch() {
	t.releaseRequest()
	t.phase, t.isOmitted = phasePrepared, true
}

func (a *Agent) failLaunch(t *task, cause error) {
	a.finishLaunch(t, driver.NewFailedStatus(t.ID, fmt.Errorf("cannot start: %w", cause)))
}

func (a *Agent) finishLaunch(t *task, status driver.Status) {
	t.releaseRequest()
	t.phase = phaseLaunched
	a.counters.starts++
	a.recordStatus(status)
}

// releaseRequest erases the task's secret values. No call of the driver for it may be in progress.
func (t *task) releaseRequest() {
	if t.request == nil {
		return
	}
	eraseSecrets(t.request.Secrets)
	t.cancelPrepare()
	t.request, t.cancelPrepare = nil, nil
}

// cancelLaunches abandons the tasks whose Start has not returned. It is called when the agent stops.
func (a *Agent) cancelLaunches() {
	for _, known := range a.tasks {
		a.endRestarts(known)
		switch known.phase {
		case phasePreparing, phaseStarting:
			known.cancelPrepare()
		case phasePrepared:
			known.releaseRequest()
		}
	}
}
