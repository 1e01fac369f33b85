package oracle

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// serviceIntent is what the operator's commands have established for one service.
type serviceIntent struct {
	// image is that of the current spec, and images that of each revision.
	image  string
	images map[uint64]string
	// unpromotedImages holds the images of the current canary stage, and canaryCount its highest count.
	unpromotedImages map[string]bool
	canaryCount      uint32
	// placementCanaryCount is that of an unpromoted change of the constraints. A release that supersedes the change inherits it.
	placementCanaryCount uint32
	// hasReadyCanary is set once a task of image has been ready.
	hasReadyCanary bool
	// undoneImage is the one that the newest rollback has left for restoredImage, until the operator names a revision or the rollback fails.
	undoneImage, restoredImage string
	// rotatedRevision is the one that the newest rotation has made, if that followed a finished update.
	rotatedRevision uint64
	// hasUnboundedUpdate is set from a rotation by the administrator until the end of the service's rollouts. The quota does not bind
	// their second tasks, because the key may keep a usage that is above it.
	hasUnboundedUpdate bool
	// hasWorked holds the images that do not crash, and have had a ready task outside a rollout.
	hasWorked map[string]bool
	// priority is the last one that did not come with an unpromoted update.
	priority api.Priority
	// plannedSlot is the slot whose stop has left the service without a ready task, until one is ready or exits.
	plannedSlot uint32

	// epochs numbers the commands that have made each image of a job current.
	epochs map[string]int
	// hasShrunk is set once the replica count has fallen, and changedAtMs is the time of the newest command.
	hasShrunk   bool
	changedAtMs int64
	// scheduledAtMs is when the schedule has last changed, and lastRunNumber the newest run at that time.
	scheduledAtMs int64
	lastRunNumber uint64
	// runReplicaCounts holds the replica count of each run at its start.
	runReplicaCounts map[string]uint32
	// hasSucceeded holds the outcome of each image of a job that has had a run.
	hasSucceeded map[string]bool
}

func newServiceIntent() *serviceIntent {
	return &serviceIntent{
		images: map[uint64]string{}, unpromotedImages: map[string]bool{}, epochs: map[string]int{}, runReplicaCounts: map[string]uint32{}, hasSucceeded: map[string]bool{},
		hasWorked: map[string]bool{},
	}
}

func (i *serviceIntent) clone() *serviceIntent {
	copied := *i
	copied.images, copied.unpromotedImages, copied.epochs = maps.Clone(i.images), maps.Clone(i.unpromotedImages), maps.Clone(i.epochs)
	copied.runReplicaCounts, copied.hasSucceeded, copied.hasWorked = maps.Clone(i.runReplicaCounts), maps.Clone(i.hasSucceeded), maps.Clone(i.hasWorked)
	return &copied
}

// hasSeveralRevisions reports whether image has had two revisions. The runs of one show nothing about the other.
func (i *serviceIntent) hasSeveralRevisions(image string) bool {
	return len(filterValues(slices.Collect(maps.Values(i.images)), func(other string) bool { return other == image })) > 1
}

func (i *serviceIntent) endCanaryStage() {
	clear(i.unpromotedImages)
	i.canaryCount, i.placementCanaryCount = 0, 0
}

// recordRevision notes the spec of service. Another image than that of its intent is the result of an automatic rollback.
func (w *workloadWorld) recordRevision(service *api.ServiceInfo) {
	intent, image := w.intents[service.Spec.Name], service.Spec.Task.Image
	if image != intent.image {
		// An automatic rollback may return to an undone release that has worked, if the rollback's target never has.
		if intent.hasWorked[intent.restoredImage] {
			w.checkRollbackTarget(service)
		}
		w.features[featureRollback], intent.image, intent.undoneImage = true, image, ""
	}
	intent.images[service.Revision] = image
	if isRolloutFinished(service) && service.UpdatedTasks == service.DesiredTasks {
		intent.hasUnboundedUpdate = false
	}
	if service.RolloutState == api.RolloutState_ROLLOUT_STATE_NONE || service.RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED {
		intent.hasWorked[image] = intent.hasWorked[image] || service.UpdatedTasks > 0 && w.releases[image].crashRounds == 0
	}
	if service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK || service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK {
		intent.endCanaryStage()
	}
	if service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED || service.LastFailure != "" && service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK {
		intent.undoneImage = ""
	}
	if intent.canaryCount == 0 || intent.canaryCount == math.MaxUint32 {
		intent.priority = service.Spec.Priority
	}
}

// checkRollbackTarget judges a rollback of service that names no revision.
func (w *workloadWorld) checkRollbackTarget(service *api.ServiceInfo) {
	intent, image := w.intents[service.Spec.Name], service.Spec.Task.Image
	if image == intent.image {
		return
	}
	if image == intent.undoneImage {
		reportViolation(WrongRollback, "service %s returns to %s, which a rollback had undone", service.Spec.Name, image)
	}
	if hasSucceeded, hasRun := intent.hasSucceeded[image]; hasRun && !hasSucceeded && service.Spec.Schedule != nil && !intent.hasSeveralRevisions(image) {
		reportViolation(WrongRollback, "job %s returns to %s, whose runs have all failed", service.Spec.Name, image)
	}
}

// checkRollbackOfRotation requires a rollback that has led from before to after to change something, if it follows a finished rotation.
func (w *workloadWorld) checkRollbackOfRotation(before, after *api.ServiceInfo) {
	if before.Revision == w.intents[before.Spec.Name].rotatedRevision && before.RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED && after.Spec.EqualVT(before.Spec) {
		reportViolation(WrongRollback, "the rollback of service %s follows a rotation, and changes nothing", before.Spec.Name)
	}
}

func (t *workloadTask) isPreempted() bool {
	return t.info.Cause.GetKind() == api.CauseKind_CAUSE_KIND_PREEMPTION
}

// isReady reports whether the managers have reason to count t as ready.
func (w *workloadWorld) isReady(t *workloadTask) bool {
	return t.reported.GetHealthy() && !t.reported.GetExited() && !t.isReportedUnready && !t.hasExitedInInterruption && !w.workers[t.agent.index].Down
}

// checkStops judges the tasks of service that one block has stopped. before describes it before that block, or is nil.
func (w *workloadWorld) checkStops(service, before *api.ServiceInfo, stopped []*workloadTask) {
	intent, remaining := w.intents[service.Spec.Name], w.listAssignedTasks(service.Spec.Name)
	stoppedReady, hasReadyTask := filterValues(stopped, w.isReady), slices.ContainsFunc(remaining, w.isReady)
	for _, t := range stopped {
		w.recordStopFeatures(t)
		if t.isPreempted() {
			w.checkVictim(service, t, hasReadyTask)
		}
	}
	if hasReadyTask || service.RestartingTasks+service.PendingTasks > 0 {
		intent.plannedSlot = 0
	}
	if hasReadyTask || len(stoppedReady) == 0 || before == nil || service.Spec.Job || service.Spec.Global || service.DesiredTasks == 0 {
		return
	}
	// One block can end a move, and then stop the replacement.
	last, policy := findFirst(stoppedReady, func(t *workloadTask) bool {
		return !slices.ContainsFunc(stoppedReady, func(other *workloadTask) bool { return other.slot == t.slot && other.id > t.id })
	}), service.Spec.Update
	step := w.stepsByCommand[string(last.info.Cause.GetCommandId())]
	isUnreadyReplica := func(t *workloadTask) bool {
		return t.slot != last.slot && !t.isHeld && !t.isDisplaced && !slices.ContainsFunc(stopped, func(other *workloadTask) bool { return other.slot == t.slot })
	}
	isMove := step == "drain" || step == "rebalance"
	switch {
	case slices.ContainsFunc(stoppedReady, (*workloadTask).isPreempted):
		return
	case step == "task restart":
	case policy.StartFirst || isMove && !policy.StopFirst:
		reportViolation(LastReadyTaskStopped, "%v stops for a %s before its replacement is ready", last, step)
	case policy.GetParallelism() != 1 && !isMove && step != "scale":
	case service.DesiredTasks > 1 && len(stoppedReady) > 1 && isMove, slices.ContainsFunc(remaining, isUnreadyReplica):
		reportViolation(LastReadyTaskStopped, "%v stops for a %s, and no other replica is ready", last, step)
	}
	intent.plannedSlot = last.slot
}

func (w *workloadWorld) recordStopFeatures(t *workloadTask) {
	switch step := w.stepsByCommand[string(t.info.Cause.GetCommandId())]; {
	case t.isPreempted():
		w.features[featurePreemption], t.isDisplaced = true, true
	case t.info.Cause.GetKind() == api.CauseKind_CAUSE_KIND_WORKER_DOWN || t.info.State == api.TaskState_TASK_STATE_LOST && w.isReplaced(t):
		w.features[featureEviction] = true
	case step == "drain":
		w.features[featureDrain] = true
	case step == "rebalance":
		w.features[featureRebalance] = true
	}
}

func (w *workloadWorld) isReplaced(t *workloadTask) bool {
	return slices.ContainsFunc(w.listAssignedTasks(t.service), func(other *workloadTask) bool { return other.slot == t.slot })
}

// checkVictim judges the preemption of t. hasReadyTask states whether service has one left.
func (w *workloadWorld) checkVictim(service *api.ServiceInfo, t *workloadTask, hasReadyTask bool) {
	intent := w.intents[t.service]
	isNormal := intent.priority != api.Priority_PRIORITY_LOW
	switch {
	case service.Spec.Global || service.Spec.Job && (isNormal || isAtMostOnce(service) || t.isFromBackup):
		reportViolation(WrongVictim, "%v is preempted, and cannot run again elsewhere", t)
	case isNormal && !hasReadyTask && w.isReady(t):
		reportViolation(WrongVictim, "%v is preempted, and was the last ready task of a service with the priority normal", t)
	case isNormal && !hasReadyTask && intent.plannedSlot == t.slot && service.RolloutState != api.RolloutState_ROLLOUT_STATE_PAUSED &&
		service.RolloutState != api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED:
		reportViolation(WrongVictim, "%v is preempted, and replaces the last ready task of a service with the priority normal", t)
	}
}

func (w *workloadWorld) checkCanaries(service, before *api.ServiceInfo) {
	intent, canarySlots := w.intents[service.Spec.Name], map[uint32]bool{}
	if intent.canaryCount == 0 {
		return
	}
	for _, t := range w.listAssignedTasks(service.Spec.Name) {
		if intent.unpromotedImages[t.release.image] && !w.workers[t.agent.index].Down {
			canarySlots[t.slot] = true
		}
	}
	for _, t := range w.tasks {
		intent.hasReadyCanary = intent.hasReadyCanary || t.release.image == intent.image && t.reported.GetHealthy()
	}
	if uint32(len(canarySlots)) > intent.canaryCount {
		reportViolation(WrongCanaries, "%d slots of service %s have an unpromoted spec, expected at most %d", len(canarySlots), service.Spec.Name, intent.canaryCount)
	}
	if service.RolloutState == api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION && before != nil && before.RolloutState != service.RolloutState {
		if w.features[featureCanary] = true; !intent.hasReadyCanary && (service.DesiredTasks > 0 || service.Spec.Global && service.LostTasks > 0) {
			reportViolation(WrongCanaries, "service %s awaits its promotion, and no canary has been ready", service.Spec.Name)
		}
	}
}

// sumReservations returns the CPU that the tasks which isCounted accepts reserve. A task that waits for the exit of another on the
// same worker shares its reservation.
func (w *workloadWorld) sumReservations(isCounted func(*workloadTask) bool) (cpuMillis uint32) {
	type slotID struct {
		service string
		slot    uint32
		agent   *workloadAgent
	}
	started, shared := map[slotID]uint32{}, map[slotID]uint32{}
	for _, t := range w.tasks {
		switch id := (slotID{t.service, t.slot, t.agent}); {
		case t.info == nil || !isCounted(t):
		case t.info.Assigned && !t.isHeld:
			started[id] += t.release.cpuMillis
			shared[id] = max(shared[id], started[id])
		default:
			shared[id] = max(shared[id], t.release.cpuMillis)
		}
	}
	for _, amount := range shared {
		cpuMillis += amount
	}
	return cpuMillis
}

// checkReservations requires the tasks to fit their workers, and those of the team to fit its quota. The quota does not cover the
// task that a drain, an eviction or a preemption stops.
func (w *workloadWorld) checkReservations() {
	for _, a := range w.agents {
		if used := w.sumReservations(func(t *workloadTask) bool { return t.agent == a && t.hasProcess() }); used > w.profile.capacityMillis {
			reportViolation(LimitExceeded, "the processes on worker %s reserve %d CPU millis, and it has %d", a.name, used, w.profile.capacityMillis)
		}
	}
	used := w.sumReservations(func(t *workloadTask) bool {
		isReplacement := func(other *workloadTask) bool { return other.slot == t.slot && (other.id > t.id || !t.info.Assigned) }
		return strings.HasPrefix(t.service, teamPrefix) && !t.isDisplaced && !t.isHeld &&
			(w.intents[t.service] == nil || !w.intents[t.service].hasUnboundedUpdate || !slices.ContainsFunc(w.listAssignedTasks(t.service), isReplacement))
	})
	if used > w.profile.quotaMillis {
		reportViolation(LimitExceeded, "the tasks of the team reserve %d CPU millis, and its quota is %d", used, w.profile.quotaMillis)
	}
	w.features[featureQuota] = w.features[featureQuota] || used == w.profile.quotaMillis
}

// hasRoom reports whether worker is active, satisfies the constraints of spec, and has cpuMillis unreserved.
func hasRoom(worker *api.WorkerInfo, spec *api.ServiceSpec, cpuMillis uint32) bool {
	return worker.Availability == api.Availability_AVAILABILITY_ACTIVE && admitsWorker(spec, worker) && worker.ReservedCpuMillis+cpuMillis <= worker.Spec.CpuMillis
}

func admitsWorker(spec *api.ServiceSpec, worker *api.WorkerInfo) bool {
	return len(spec.GetPlacement().GetConstraints()) == 0 || len(worker.Spec.Labels) > 0
}
