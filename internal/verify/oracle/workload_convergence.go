package oracle

import (
	"slices"

	"github.com/quorate/quorate/api"
)

const (
	// maxRepairCount is how often the operator resumes and promotes the updates.
	maxRepairCount = 4
	// maxConvergenceRounds exceeds the longest restart delay, and the time of an update of all replicas.
	maxConvergenceRounds = 200
)

// checkConvergence ends all faults but the drains, lets the operator finish the updates, and requires each service to have what fits.
func (w *workloadWorld) checkConvergence() {
	w.logLine("all faults end")
	w.isRepaired = true
	for _, a := range w.agents {
		a.unreachableRounds = 0
	}
	if w.cluster.state.IsOrchestrationPaused() {
		w.togglePause()
	}
	for _, service := range w.services {
		if service.Spec.Schedule != nil {
			w.submitCommand(getSigner(service.Spec.Name), nil, &api.Operation{Kind: &api.Operation_SuspendJob{SuspendJob: &api.SuspendJob{Name: service.Spec.Name}}})
		}
	}
	w.waitUntilQuiet(maxConvergenceRounds)
	for range maxRepairCount {
		hasCommand := false
		for _, service := range w.services {
			hasCommand = isRolloutPaused(service) && w.toggleServicePause(service).isApplied() || w.promoteService(service).isApplied() || hasCommand
		}
		if !hasCommand && !slices.ContainsFunc(w.services, func(service *api.ServiceInfo) bool { return isRolloutRunning(service) || service.AwaitsPreemption }) {
			break
		}
		w.runRounds(6)
		w.waitUntilQuiet(maxConvergenceRounds)
	}
	for _, service := range w.services {
		w.checkServiceConvergence(service)
	}
}

// fitsAllRevisions reports whether a worker has room for a task of each revision of service.
func (w *workloadWorld) fitsAllRevisions(service *api.ServiceInfo) bool {
	revisions := w.cluster.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: service.Spec.Name}).Services[0].Revisions
	return slices.ContainsFunc(w.workers, func(worker *api.WorkerInfo) bool {
		return !slices.ContainsFunc(revisions, func(r *api.Revision) bool { return !hasRoom(worker, r.Spec, r.Spec.Task.CpuMillis) })
	})
}

func (w *workloadWorld) checkServiceConvergence(service *api.ServiceInfo) {
	name, tasks := service.Spec.Name, w.listAssignedTasks(service.Spec.Name)
	fits := !service.Spec.Global && w.fitsAllRevisions(service)
	isUpdated := !isRolloutPaused(service) && !isRolloutRunning(service) && service.RolloutState != api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION
	isOnDrainedWorker := func(t *workloadTask) bool {
		return w.workers[t.agent.index].Availability == api.Availability_AVAILABILITY_DRAIN
	}
	switch {
	case service.PendingTasks > 0 && fits:
		reportViolation(NoConvergence, "service %s has a pending replica that fits: %s", name, service.PendingReason)
	case !isUpdated && fits && w.profile.capacityMillis >= workerCPUMillis && (!isRolloutPaused(service) || getSigner(name) != teamKey):
		reportViolation(NoConvergence, "the rollout of service %s is %v: %s", name, service.RolloutState, service.RolloutMessage)
	case !isUpdated || service.PendingTasks > 0 || slices.ContainsFunc(w.services, isRolloutRunning):
	case service.RunningTasks+service.CompletedTasks+service.FailedTasks != service.DesiredTasks || service.StoppingTasks+service.StartingTasks > 0:
		reportViolation(NoConvergence, "service %s has %d running tasks, expected %d", name, service.RunningTasks, service.DesiredTasks)
	case service.JobStatus.GetLastRun().IsActive():
		reportViolation(NoConvergence, "the run of job %s has not ended", name)
	case slices.ContainsFunc(tasks, func(t *workloadTask) bool { return t.release.image != service.Spec.Task.Image }):
		reportViolation(NoConvergence, "the rollout of service %s has ended, and a task has an earlier spec", name)
	case fits && slices.ContainsFunc(tasks, isOnDrainedWorker):
		reportViolation(NoConvergence, "service %s has a task on a drained worker, and another has room", name)
	}
}
