package oracle

import (
	"fmt"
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
		// A slot may wait for another, so one working remedy suffices.
		if slices.ContainsFunc(w.random.Perm(len(messages)), func(index int) bool {
			w.logStep("? %s", messages[index])
			return w.followMessage(messages[index], nil, 0)
		}) {
			w.statistics.countEvent("messages of waiting slots followed")
		} else if !w.waitForChange(messages) && !w.cancelWaitingMove() {
			reportViolation(StuckSlot, "no remedy works for %s", messages[0])
		}
	}
	reportViolation(StuckSlot, "%d remedies have not started %s", maxRemedies, messages[0])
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
