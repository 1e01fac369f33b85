package oracle

import (
	"fmt"
	"regexp"
	"slices"

	"github.com/quorate/quorate/api"
)

const (
	// maxRemedies bounds the messages that the operator follows at the end of a history.
	maxRemedies = 50
	// maxWaitRounds exceeds the longest timer of the state machine, which is the grace period after a restore.
	maxWaitRounds = 400
)

// checkLiveness ends all faults, and follows messages until every slot of a service with volumes runs.
func (w *world) checkLiveness() {
	w.logStep("! all faults end")
	w.isRepaired = true
	for _, m := range w.machines {
		m.isOff, m.isUnreachable, m.failsCreations, m.failsPulls = false, false, false, false
	}
	w.resumeOrchestration()
	w.finishRestore(0)
	for _, worker := range w.cluster.listWorkers() {
		if w.findMachineByKey(worker.Spec.Key) == nil {
			w.submitWorkerRemoval(worker.Spec.Name, false)
		}
	}
	w.checkStoppedReplicas()
	var messages []string
	for range maxRemedies {
		w.waitUntilQuiet(maxQuietRounds)
		if messages = w.listWaitingSlots(); len(messages) == 0 {
			return
		}
		w.cancelAdvice = nil
		if w.followAnyMessage(messages) {
			w.statistics.countEvent("messages of waiting slots followed")
		} else if !w.waitForChange(messages) && !w.cancelWaitingMove() && !w.followJobRun(messages) {
			reportViolation(StuckSlot, "no remedy works for %s", messages[0])
		}
	}
	reportViolation(StuckSlot, "%d remedies have not started %s", maxRemedies, messages[0])
}

// followAnyMessage reports whether a remedy of one of messages has worked. A slot may wait for another, so one suffices.
func (w *world) followAnyMessage(messages []string) bool {
	return slices.ContainsFunc(w.random.Perm(len(messages)), func(index int) bool {
		w.logStep("? %s", messages[index])
		return w.followMessage(messages[index], nil, 0)
	})
}

// idleJobPattern matches the message of a slot that waits for the next run of a job, and captures the job's name.
var idleJobPattern = regexp.MustCompile(`service (\w+) still needs .* 'quorate job run' starts`)

// followJobRun starts a job that one of messages names, and reports whether a remedy has worked during that run. The slots of
// a job state their reasons only until the run times out.
func (w *world) followJobRun(messages []string) bool {
	return slices.ContainsFunc(messages, func(message string) bool {
		groups := idleJobPattern.FindStringSubmatch(message)
		if groups == nil || !isApplied(w.submitJobRun(groups[1])) {
			return false
		}
		w.runRound(fullPace)
		current := w.listWaitingSlots()
		return len(current) == 0 || w.followAnyMessage(current)
	})
}

// waitForChange reports whether listWaitingSlots ceases to return messages without the operator.
func (w *world) waitForChange(messages []string) bool {
	const roundsPerQuery = 10
	for range maxWaitRounds / roundsPerQuery {
		if w.runRounds(roundsPerQuery, fullPace); !slices.Equal(w.listWaitingSlots(), messages) {
			return true
		}
	}
	return false
}

// listWaitingSlots describes, for each service with volumes, the first slot that neither runs nor has ended for good. If there is
// one, the failed updates follow, because a slot can wait for those.
func (w *world) listWaitingSlots() (messages []string) {
	w.refreshServices()
	var failedUpdates []string
	for _, service := range w.services {
		if service.RolloutState == api.RolloutState_ROLLOUT_STATE_PAUSED || service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED {
			failedUpdates = append(failedUpdates, fmt.Sprintf("%s: %s; the update has failed", service.Spec.Name, service.RolloutMessage))
		}
		if len(listMounts(service.Spec)) == 0 || service.RunningTasks+service.CompletedTasks+service.FailedTasks >= service.DesiredTasks {
			continue
		}
		tasks := w.cluster.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: service.Spec.Name}).Tasks
		if info := findFirst(tasks, func(info *api.TaskInfo) bool {
			return info.State == api.TaskState_TASK_STATE_PENDING || info.State == api.TaskState_TASK_STATE_ASSIGNED && info.Message != ""
		}); info != nil {
			messages = append(messages, fmt.Sprintf("%s.%d: %s", info.Service, info.Slot, info.Message))
		} else if service.Spec.Schedule == nil {
			messages = append(messages, fmt.Sprintf("%s: %d of %d tasks run, and none is pending", service.Spec.Name, service.RunningTasks, service.DesiredTasks))
		}
	}
	if len(messages) == 0 {
		return nil
	}
	return append(messages, failedUpdates...)
}
