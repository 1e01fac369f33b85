package oracle

import (
	"cmp"
	"fmt"

	"github.com/quorate/quorate/api"
)

// maxScheduledFailures is the first attempt of a replica of a scheduled job, and its default number of restarts.
const maxScheduledFailures = 4

// workID identifies the work of one replica of a job. A second task with the same ID repeats it.
type workID struct {
	image, run string
	// epoch is the value of serviceIntent.epochs.
	epoch int
	slot  uint32
}

// workRecord is what has really become of one workID.
type workRecord struct {
	startCount, failureCount int
	newestTaskID             uint64
	completedTask            *workloadTask
	// isCompletionKnown is set if the managers have had the completion, or have lost it only in a restore.
	isCompletionKnown bool
	// isUnknown is set if only a cluster that a restore has replaced has assigned the work.
	isUnknown bool
}

func isAtMostOnce(service *api.ServiceInfo) bool {
	return service.GetSpec().GetRestart().GetCondition() == api.RestartCondition_RESTART_CONDITION_NONE
}

// formatRun returns a name of run that a restore does not reuse, or "" for nil.
func formatRun(run *api.JobRun) string {
	if run == nil {
		return ""
	}
	return fmt.Sprintf("%d/%x", run.ScheduledAtMs, run.CommandId)
}

// registerJobTask judges the assignment of t.
func (w *workloadWorld) registerJobTask(service *api.ServiceInfo, t *workloadTask) {
	intent, run := w.intents[t.service], service.JobStatus.GetLastRun()
	work := workID{image: t.release.image, run: formatRun(run), slot: t.slot}
	if service.Spec.Schedule == nil {
		work.epoch = intent.epochs[t.release.image]
	}
	if !t.info.Assigned {
		// The block has stopped t again. It never runs, but its run has begun.
		w.works[work] = cmp.Or(w.works[work], &workRecord{})
		return
	}
	t.work = &work
	isFirstOfRun := true
	for id := range w.works {
		isFirstOfRun = isFirstOfRun && (id.run != t.work.run || id.image != t.work.image)
	}
	if w.works[*t.work] == nil {
		w.works[*t.work] = &workRecord{}
	}
	record := w.works[*t.work]
	record.newestTaskID, record.isUnknown, w.features[featureJob] = t.id, false, true
	switch schedule := service.Spec.Schedule; {
	case record.isCompletionKnown:
		reportViolation(JobRepeated, "%v repeats the work that %v has completed", t, record.completedTask)
	case schedule == nil:
	case !admitsWorker(service.Spec, w.workers[t.agent.index]):
		reportViolation(WrongRun, "%v starts on a worker that the current constraints exclude", t)
	case intent.images[run.GetRevision()] != t.release.image:
		reportViolation(WrongRun, "%v has another spec than its run", t)
	case record.failureCount >= maxScheduledFailures:
		reportViolation(WrongRun, "%v follows %d failures of its replica", t, record.failureCount)
	case run.ScheduledAtMs == 0 || !isFirstOfRun:
	case w.cluster.clockMs > run.ScheduledAtMs+int64(schedule.StartDeadlineMs):
		reportViolation(WrongRun, "%v is the first of its run, and follows the start deadline", t)
	default:
		w.features[featureSchedule] = true
	}
}

func (w *workloadWorld) checkJobStart(t *workloadTask) {
	record := w.works[*t.work]
	if record.startCount++; record.startCount > 1 && isAtMostOnce(w.findService(t.service)) {
		reportViolation(JobRepeated, "%v is the second process of a replica with the restart condition none", t)
	}
}

// recordJobExit notes that the managers get the exit of t. If they have given its slot another task meanwhile, it need not count.
func (w *workloadWorld) recordJobExit(t *workloadTask) {
	if record := w.works[*t.work]; record.newestTaskID == t.id && t.info.Assigned {
		if record.isCompletionKnown = record.isCompletionKnown || t.status.Completed; t.status.ExitCode == 1 {
			record.failureCount++
		}
	}
	if t.isDisplaced {
		w.works[*t.work].failureCount = 0
	}
}

// forgetFailuresOfLostSlots resets the failures of the global job service on the workers that are down or excluded. A slot that the
// job regains counts its restarts anew.
func (w *workloadWorld) forgetFailuresOfLostSlots(service *api.ServiceInfo) {
	for id, record := range w.works {
		if _, isOwn := w.intents[service.Spec.Name].epochs[id.image]; isOwn && (w.workers[id.slot-1].Down || !admitsWorker(service.Spec, w.workers[id.slot-1])) {
			record.failureCount = 0
		}
	}
}

// countCompletedSlots returns the number of slots that have completed the work of image in run, and of those that have only begun it.
func (w *workloadWorld) countCompletedSlots(image, run string) (completedCount, uncompletedCount uint32) {
	isCompleted := map[uint32]bool{}
	for id, record := range w.works {
		if id.image == image && id.run == run && record.startCount > 0 && (!record.isUnknown || record.completedTask != nil) {
			isCompleted[id.slot] = isCompleted[id.slot] || record.completedTask != nil
		}
	}
	for _, isSlotCompleted := range isCompleted {
		if isSlotCompleted {
			completedCount++
		}
	}
	return completedCount, uint32(len(isCompleted)) - completedCount
}

// checkJob judges what service claims about its replicas and runs, if it is a job.
func (w *workloadWorld) checkJob(service *api.ServiceInfo) {
	intent := w.intents[service.Spec.Name]
	if service.Spec.Global && service.Spec.Schedule != nil {
		w.forgetFailuresOfLostSlots(service)
	}
	for _, run := range service.JobStatus.GetRuns() {
		name := formatRun(run)
		if _, isKnown := intent.runReplicaCounts[name]; !isKnown && run.Revision != 0 {
			intent.runReplicaCounts[name] = service.Spec.GetReplicas()
		}
		if run.Number > intent.lastRunNumber && run.ScheduledAtMs != 0 && run.ScheduledAtMs < intent.scheduledAtMs {
			reportViolation(WrongRun, "run %d of job %s is for an instant before the deploy of its schedule", run.Number, service.Spec.Name)
		}
		if key := service.Spec.Name + name; !run.IsActive() && !w.endedRuns[key] {
			w.endedRuns[key] = true
			w.checkRunOutcome(service, run)
		}
	}
	isFinished := service.RolloutState == api.RolloutState_ROLLOUT_STATE_NONE || service.RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED
	if service.Spec.Job && service.Spec.Schedule == nil && isFinished && !service.JobStatus.GetLastRun().IsActive() && service.CompletedTasks == service.DesiredTasks {
		if count, _ := w.countCompletedSlots(intent.image, formatRun(service.JobStatus.GetLastRun())); service.CompletedTasks > count {
			reportViolation(FalseOutcome, "job %s has %d completed replicas, and only %d have completed its current spec", service.Spec.Name, service.CompletedTasks, count)
		}
	}
}

func (w *workloadWorld) checkRunOutcome(service *api.ServiceInfo, run *api.JobRun) {
	intent, name := w.intents[service.Spec.Name], formatRun(run)
	image, replicaCount := intent.images[run.Revision], intent.runReplicaCounts[name]
	completedCount, uncompletedCount := w.countCompletedSlots(image, name)
	switch run.State {
	case api.JobRunState_JOB_RUN_STATE_SUCCEEDED:
		if intent.hasSucceeded[image] = true; completedCount < max(replicaCount, 1) || uncompletedCount > 0 && service.Spec.Global {
			reportViolation(FalseOutcome, "run %d of job %s has succeeded, and %d of its replicas have completed", run.Number, service.Spec.Name, completedCount)
		}
		return
	case api.JobRunState_JOB_RUN_STATE_REPLACED:
		// A job keeps only its last runs, so runs without an outcome displace a failure.
		if !intent.hasSucceeded[image] {
			delete(intent.hasSucceeded, image)
		}
	case api.JobRunState_JOB_RUN_STATE_FAILED:
		if _, hasRun := intent.hasSucceeded[image]; !hasRun && uncompletedCount > 0 {
			intent.hasSucceeded[image] = false
		}
	}
	if service.Spec.Global || replicaCount == 0 || intent.changedAtMs >= run.StartedAtMs {
		return
	}
	interruptedCount := uint32(0)
	for id, record := range w.works {
		if t := record.completedTask; id.image == image && id.run == name && t != nil && t.hasExitedInInterruption && !t.isDisplaced && !t.isFromBackup && record.startCount == 1 {
			interruptedCount++
		}
	}
	if interruptedCount >= replicaCount {
		reportViolation(FalseOutcome, "run %d of job %s ends as %v, and had completed during an outage or a pause", run.Number, service.Spec.Name, run.State)
	}
}

// forgetUnforeseeableWork follows the restore of backup. The restored cluster must not repeat what the backup shows that the old one could run
// without a command. It cannot know of anything else that the old one has run since.
func (w *workloadWorld) forgetUnforeseeableWork(backup *workloadBackup) {
	for id, record := range w.works {
		isForeseeable := false
		for _, service := range backup.services {
			intent := backup.intents[service.Spec.Name]
			isForeseeable = isForeseeable || id.image == intent.image && (service.Spec.Schedule != nil || id.epoch == intent.epochs[id.image]) &&
				id.run == formatRun(service.JobStatus.GetLastRun()) && (service.Spec.Global || !intent.hasShrunk && id.slot <= service.Spec.GetReplicas())
		}
		if record.completedTask != nil {
			record.completedTask.isFromBackup = true
		}
		earlier := backup.works[id]
		if isInBackup := earlier.newestTaskID != 0 && !earlier.isUnknown; isForeseeable {
			record.isCompletionKnown, record.isUnknown = record.completedTask != nil, !isInBackup
		} else if earlier.newestTaskID != 0 {
			record.isCompletionKnown = earlier.isCompletionKnown
		} else {
			*record = workRecord{}
		}
	}
}
