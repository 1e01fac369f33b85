package oracle

import (
	"maps"

	"github.com/quorate/quorate/api"
)

// controlStepFunctions are the steps that only the mode WithControls has.
var controlStepFunctions = map[string]func(*world) outcome{
	"task restart": (*world).restartTask, "orchestration pause": (*world).togglePause, "service restore": (*world).restoreService,
	"schedule": (*world).scheduleJob, "job run": (*world).runJob,
}

// A history has all steps of a group or none, and at least one group.
var controlStepGroups = [][]string{
	{"task restart", "task restart", "task restart"}, {"orchestration pause", "orchestration pause"},
	{"remove service", "service restore", "service restore"}, {"schedule", "schedule", "job run"},
}

func (w *world) restartTask() outcome {
	info := chooseValue(w.random, filterValues(w.cluster.listTasks(), (*api.TaskInfo).GetAssigned)...)
	if info == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitCommand(&api.Operation{Kind: &api.Operation_RestartTask{RestartTask: &api.RestartTask{Service: info.Service, TaskId: info.Id}}}))
}

func (w *world) togglePause() outcome {
	if w.resumeOrchestration() {
		return outcomeApplied
	}
	return classifyResult(w.submitCommand(&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}}))
}

// resumeOrchestration reports whether it has ended a pause.
func (w *world) resumeOrchestration() bool {
	return w.cluster.state.IsOrchestrationPaused() &&
		isApplied(w.submitCommand(&api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}}))
}

func (w *world) restoreService() outcome {
	tombstone := chooseValue(w.random, w.cluster.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_REMOVED_SERVICES}).Tombstones...)
	if tombstone == nil {
		return outcomeSkipped
	}
	restore := tombstone.MakeRestore()
	w.dropContradictedIntents(&deployment{specs: []*api.ServiceSpec{restore.GetDeployService().Spec}})
	var removedID uint64
	for key, spec := range w.revisions {
		if spec.Name == tombstone.Name {
			removedID = max(removedID, key.serviceID)
		}
	}
	result := w.submitCommand(restore)
	if isApplied(result) {
		w.recordServiceCommand([]string{tombstone.Name}, true)
		if !w.cluster.state.IsBelowLevel6() {
			w.ledger.inheritWriterPairs(removedID, w.findService(tombstone.Name).Id)
		}
	}
	return classifyResult(result)
}

// scheduleJob gives a job a schedule, or deploys a new job with one.
func (w *world) scheduleJob() outcome {
	return w.deployEdit(func(w *world, d *deployment, spec *api.ServiceSpec) {
		if name := w.chooseFreeName(d, spec.Stack); name != "" && !spec.Job {
			spec = w.generateSpec(name)
			d.specs = append(d.specs, spec)
		}
		setMode(spec, spec.Global, true, chooseValue[uint32](w.random, 1, 1, 2))
		spec.Schedule = chooseValue(w.random, &api.JobSchedule{},
			&api.JobSchedule{Overlap: api.OverlapPolicy_OVERLAP_POLICY_REPLACE}, &api.JobSchedule{TimeoutMs: 5 * blockIntervalMs})
		spec.Schedule.Expression, spec.Schedule.Calendar = "@every 10s", &api.Calendar{IntervalMs: 10 * blockIntervalMs}
	})
}

func (w *world) runJob() outcome {
	job := chooseValue(w.random, filterValues(w.services, func(service *api.ServiceInfo) bool { return service.Spec.Job })...)
	if job == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitJobRun(job.Spec.Name))
}

func (w *world) submitJobRun(name string) *api.Result {
	return w.submitCommand(&api.Operation{Kind: &api.Operation_RunJob{RunJob: &api.RunJob{Name: name}}})
}

// inheritWriterPairs lets the service with restoredID write beside those that the one with removedID was deployed with.
func (l *ledger) inheritWriterPairs(removedID, restoredID uint64) {
	for pair := range maps.Clone(l.writerPairs) {
		if pair.firstID == removedID {
			l.writerPairs[writerPair{pair.target, restoredID, pair.secondID}], l.writerPairs[writerPair{pair.target, pair.secondID, restoredID}] = true, true
		}
	}
}
