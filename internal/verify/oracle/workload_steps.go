package oracle

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

var (
	diskLabel            = &api.Label{Key: "disk", Value: "ssd"}
	workloadServiceNames = []string{teamPrefix + "-a", "ops-a", teamPrefix + "-b", "ops-b", "ops-c"}
)

// workloadBackup is a snapshot, with what the operator's commands had established by then.
type workloadBackup struct {
	snapshot []byte
	services []*api.ServiceInfo
	intents  map[string]*serviceIntent
	tasks    map[uint64]*workloadTask
	works    map[workID]workRecord
}

var workloadStepFunctions = map[string]func(*workloadWorld) outcome{
	"create": (*workloadWorld).createService, "replace": (*workloadWorld).replaceService, "undo": (*workloadWorld).undoRemoval,
	"release": editSpec((*workloadWorld).drawRelease), "canary release": editSpec((*workloadWorld).drawCanaryRelease),
	"constraint": editSpec((*workloadWorld).toggleConstraint), "priority": editSpec((*workloadWorld).drawPriority), "schedule": editSpec((*workloadWorld).drawSchedule),
	"scale": commandService((*workloadWorld).scaleService), "rollback": commandService((*workloadWorld).rollBackService),
	"promote": commandService((*workloadWorld).promoteService), "service pause": commandService((*workloadWorld).toggleServicePause),
	"remove": commandService((*workloadWorld).removeService), "job run": commandService((*workloadWorld).runJob),
	"rebalance": commandService((*workloadWorld).rebalanceService), "task restart": commandService((*workloadWorld).restartTask),
	"rotate secret": (*workloadWorld).rotateSecret, "drain": (*workloadWorld).toggleDrain, "label": (*workloadWorld).toggleLabel,
	"orchestration pause": (*workloadWorld).togglePause, "outage": (*workloadWorld).interruptManagers, "partition": (*workloadWorld).togglePartition,
	"crash": (*workloadWorld).crashTasks, "backup": (*workloadWorld).takeBackup, "restore": (*workloadWorld).restoreBackup,
	"wait": func(w *workloadWorld) outcome {
		w.runRounds(12)
		return outcomeApplied
	},
	"reload snapshot": func(w *workloadWorld) outcome {
		w.cluster.reloadSnapshot()
		return outcomeApplied
	},
}

// getSigner returns the key that manages the service with name.
func getSigner(name string) certificate.PublicKey {
	if strings.HasPrefix(name, teamPrefix) {
		return teamKey
	}
	return administratorKey
}

// commandService returns a step that calls run for a random service.
func commandService(run func(*workloadWorld, *api.ServiceInfo) outcome) func(*workloadWorld) outcome {
	return func(w *workloadWorld) outcome {
		for _, index := range w.random.Perm(len(w.services)) {
			if result := run(w, w.services[index]); result != outcomeSkipped {
				return result
			}
		}
		return outcomeSkipped
	}
}

// editSpec returns a step that deploys the spec of a random service, if edit changes it.
func editSpec(edit func(*workloadWorld, *api.ServiceSpec)) func(*workloadWorld) outcome {
	return commandService(func(w *workloadWorld, service *api.ServiceInfo) outcome {
		spec := service.Spec.CloneVT()
		if edit(w, spec); spec.EqualVT(service.Spec) {
			return outcomeSkipped
		}
		return w.submitCommand(getSigner(spec.Name), func() { w.recordDeploy(service, spec) }, buildDeployOperation(spec))
	})
}

func buildDeployOperation(spec *api.ServiceSpec) *api.Operation {
	return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
}

// recordDeploy follows the deploy of spec. before is nil for a new service.
func (w *workloadWorld) recordDeploy(before *api.ServiceInfo, spec *api.ServiceSpec) {
	if before == nil {
		w.intents[spec.Name] = newServiceIntent()
	}
	intent, canaries := w.intents[spec.Name], spec.Update.GetCanaries()
	isRelease := spec.Task.Image != intent.image
	replacesTasks := isRelease || !slices.Equal(spec.Placement.GetConstraints(), before.GetSpec().GetPlacement().GetConstraints())
	switch {
	case !replacesTasks:
		intent.priority = spec.Priority
	case canaries == 0:
		intent.endCanaryStage()
	case intent.canaryCount == 0 && before.GetRunningTasks()+before.GetStartingTasks()+before.GetRestartingTasks() == 0:
		// A service without slots has no canary stage, and the queries do not show whether a pending replica has one.
		intent.canaryCount, intent.hasReadyCanary = math.MaxUint32, true
	case isRelease:
		intent.unpromotedImages[spec.Task.Image], intent.hasReadyCanary, intent.canaryCount = true, false, max(intent.canaryCount, intent.placementCanaryCount, canaries)
	default:
		intent.placementCanaryCount = max(intent.placementCanaryCount, canaries)
	}
	if interval := before.GetSpec().GetSchedule().GetCalendar().GetIntervalMs(); interval != 0 && interval != spec.Schedule.Calendar.IntervalMs {
		intent.scheduledAtMs, intent.lastRunNumber = w.cluster.clockMs, before.JobStatus.GetLastRun().GetNumber()
	}
	w.recordImage(spec.Name, spec.Task.Image)
	w.recordRetry(before)
}

// recordRetry follows a command that retries the update of before, which may be nil. If a restore has paused that, the operator
// accepts that the old cluster may have run the job.
func (w *workloadWorld) recordRetry(before *api.ServiceInfo) {
	if strings.Contains(before.GetRolloutMessage(), "the cluster has been restored") {
		intent := w.intents[before.Spec.Name]
		w.epochCount++
		intent.epochs[intent.image] = w.epochCount
	}
}

// recordImage follows a command for the service with name that has made image current, or kept it.
func (w *workloadWorld) recordImage(name, image string) {
	intent := w.intents[name]
	if intent.changedAtMs = w.cluster.clockMs; image != intent.image {
		w.epochCount++
		intent.image, intent.epochs[image] = image, w.epochCount
	}
}

func (w *workloadWorld) chooseFreeName(prefix string) string {
	return chooseValue(w.random, filterValues(workloadServiceNames[:w.profile.serviceCount], func(name string) bool {
		return strings.HasPrefix(name, prefix) && w.findService(name) == nil && len(w.listTasks(func(t *workloadTask) bool { return t.service == name && t.info != nil })) == 0
	})...)
}

func (w *workloadWorld) drawSpec(name string) *api.ServiceSpec {
	order := w.random.IntN(3)
	spec := &api.ServiceSpec{
		Name: name, Job: w.drawEvent(w.profile.jobProbability), Global: getSigner(name) != teamKey && w.drawEvent(w.profile.globalProbability),
		Task:    &api.TaskSpec{Runtime: &w.profile.runtime, UnresolvedImage: w.profile.runtime == api.Runtime_RUNTIME_CONTAINER, HealthCheck: &api.HealthCheck{TcpPort: 80}},
		Restart: &api.RestartPolicy{DelayMs: new(uint32(2000))}, MaxDisruptions: w.random.Uint32N(3),
		Rollback: &api.UpdatePolicy{
			Parallelism: new(chooseValue[uint32](w.random, 1, 1, 1, 2, 0)), StartFirst: order == 1, StopFirst: order == 2, MonitorMs: new(uint32(2000)), ProgressDeadlineMs: 20_000,
		},
	}
	spec.Update = spec.Rollback.CloneVT()
	spec.Update.FailureAction = chooseValue(w.random, api.FailureAction_FAILURE_ACTION_PAUSE, api.FailureAction_FAILURE_ACTION_ROLLBACK)
	if !spec.Global {
		spec.Replicas = new(1 + w.random.Uint32N(4))
	}
	if w.drawEvent(0.4) {
		spec.Task.Secrets = []*api.SecretReference{{Name: secretName}}
	}
	if w.drawEvent(0.2) {
		w.toggleConstraint(spec)
	}
	if !spec.Job {
		spec.OfflineRestart = api.OfflineRestart(w.random.IntN(len(api.OfflineRestart_name)))
	} else if spec.Restart.Condition = chooseValue(w.random, api.RestartCondition_RESTART_CONDITION_ON_FAILURE, api.RestartCondition_RESTART_CONDITION_NONE); w.drawEvent(0.5) {
		spec.Restart.WindowMs, spec.Schedule = chooseValue[uint32](w.random, 0, 3000), &api.JobSchedule{
			Overlap: api.OverlapPolicy(w.random.IntN(len(api.OverlapPolicy_name))), StartDeadlineMs: chooseValue[uint32](w.random, 10_000, 600_000),
		}
		w.drawSchedule(spec)
	} else {
		spec.Restart.MaxAttempts = 2
	}
	w.drawPriority(spec)
	w.drawRelease(spec)
	return spec
}

func (w *workloadWorld) drawRelease(spec *api.ServiceSpec) {
	r := &release{
		image: fmt.Sprint("image", len(w.releases)+1), cpuMillis: spec.Task.CpuMillis, startRounds: chooseValue(w.random, 1, 1, 2, 6), workRounds: chooseValue(w.random, 2, 5, 14),
	}
	if r.cpuMillis == 0 || w.drawEvent(0.2) {
		r.cpuMillis = chooseValue[uint32](w.random, 500, 500, 1000)
	}
	if w.drawEvent(w.profile.crashProbability) {
		r.crashRounds = chooseValue(w.random, 1, 2, 4)
	}
	w.releases[r.image], spec.Task.Image, spec.Task.CpuMillis, spec.Update.Canaries = r, r.image, r.cpuMillis, 0
}

func (w *workloadWorld) drawCanaryRelease(spec *api.ServiceSpec) {
	if spec.Job {
		return
	}
	w.drawRelease(spec)
	if spec.Update.Canaries = chooseValue[uint32](w.random, 1, 1, 2); w.drawEvent(0.15) {
		w.drawPriority(spec)
	}
}

func (w *workloadWorld) toggleConstraint(spec *api.ServiceSpec) {
	if len(spec.Placement.GetConstraints()) > 0 {
		spec.Placement.Constraints = nil
	} else {
		spec.Placement = &api.Placement{Constraints: []string{"node.labels." + diskLabel.Key + "==" + diskLabel.Value}}
	}
}

// drawPriority gives high only to the administrator's services, which have the grant.
func (w *workloadWorld) drawPriority(spec *api.ServiceSpec) {
	if spec.Priority = api.Priority(w.random.IntN(len(api.Priority_name))); spec.Priority == api.Priority_PRIORITY_HIGH && getSigner(spec.Name) == teamKey {
		spec.Priority = api.Priority_PRIORITY_NORMAL
	}
}

func (w *workloadWorld) drawSchedule(spec *api.ServiceSpec) {
	if spec.Schedule != nil {
		seconds := chooseValue[uint32](w.random, 10, 13, 31)
		spec.Schedule.Expression, spec.Schedule.Calendar = fmt.Sprintf("@every %ds", seconds), &api.Calendar{IntervalMs: 1000 * seconds}
	}
}

func (w *workloadWorld) createService() outcome {
	name := w.chooseFreeName("")
	if name == "" {
		return outcomeSkipped
	}
	spec, operations := w.drawSpec(name), []*api.Operation(nil)
	if getSigner(name) != teamKey {
		operations = append(operations, &api.Operation{Kind: &api.Operation_UpdateGrant{UpdateGrant: &api.UpdateGrant{Service: name, AddPermissions: []string{"priority:high"}}}})
	}
	return w.submitCommand(getSigner(name), func() { w.recordDeploy(nil, spec) }, append(operations, buildDeployOperation(spec))...)
}

// replaceService removes a service of the team and creates another in one command, as a stack deploy does.
func (w *workloadWorld) replaceService() outcome {
	name := w.chooseFreeName(teamPrefix)
	removed := findFirst(w.services, func(service *api.ServiceInfo) bool { return getSigner(service.Spec.Name) == teamKey })
	if name == "" || removed == nil {
		return outcomeSkipped
	}
	spec := w.drawSpec(name)
	return w.submitCommand(teamKey, func() { w.recordDeploy(nil, spec) }, buildRemoveOperation(removed), buildDeployOperation(spec))
}

func buildRemoveOperation(service *api.ServiceInfo) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: service.Spec.Name}}}
}

func (w *workloadWorld) removeService(service *api.ServiceInfo) outcome {
	return w.submitCommand(getSigner(service.Spec.Name), nil, buildRemoveOperation(service))
}

// undoRemoval runs a restored job again, as 'service restore --run-jobs' does.
func (w *workloadWorld) undoRemoval() outcome {
	tombstone := chooseValue(w.random, w.cluster.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_REMOVED_SERVICES}).Tombstones...)
	if tombstone == nil || w.chooseFreeName(tombstone.Name) == "" {
		return outcomeSkipped
	}
	restore := tombstone.MakeRestore()
	restore.GetDeployService().AcceptsLosses = !w.cluster.state.IsBelowLevel6()
	return w.submitCommand(getSigner(tombstone.Name), func() {
		w.recordDeploy(nil, w.findService(tombstone.Name).Spec)
		w.features[featureUndo] = true
	}, restore)
}

func (w *workloadWorld) scaleService(service *api.ServiceInfo) outcome {
	if service.Spec.Global {
		return outcomeSkipped
	}
	scale := &api.ScaleService{Name: service.Spec.Name, Replicas: chooseValue[uint32](w.random, 0, 1, 1, 2, 2, 3, 5)}
	return w.submitCommand(getSigner(scale.Name), func() {
		intent := w.intents[scale.Name]
		intent.hasShrunk, intent.changedAtMs = intent.hasShrunk || scale.Replicas < service.Spec.GetReplicas(), w.cluster.clockMs
	}, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: scale}})
}

// rollBackService aborts an unfinished update, or rolls back to the default target or to a random revision.
func (w *workloadWorld) rollBackService(service *api.ServiceInfo) outcome {
	if service.Revision == 1 {
		return outcomeSkipped
	}
	name, intent := service.Spec.Name, w.intents[service.Spec.Name]
	rollback := &api.RollbackService{Name: name, Revision: chooseValue(w.random, 0, 0, 0, w.random.Uint64N(service.Revision))}
	operation := &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: rollback}}
	if intent.canaryCount > 0 && w.drawEvent(0.5) {
		operation, rollback = service.MakeAbort(), nil
	}
	return w.submitCommand(getSigner(name), func() {
		next := w.findService(name)
		if rollback.GetRevision() == 0 {
			w.checkRollbackTarget(next)
			w.checkRollbackOfRotation(service, next)
		}
		if next.Spec.Task.Image != intent.image && rollback.GetRevision() == 0 {
			intent.undoneImage, intent.restoredImage = intent.image, next.Spec.Task.Image
		} else if rollback.GetRevision() != 0 {
			intent.undoneImage = ""
		}
		intent.endCanaryStage()
		w.recordImage(name, next.Spec.Task.Image)
		w.recordRetry(service)
		w.features[featureRollback] = true
	}, operation)
}

func (w *workloadWorld) promoteService(service *api.ServiceInfo) outcome {
	if service.RolloutState != api.RolloutState_ROLLOUT_STATE_AWAITING_PROMOTION {
		return outcomeSkipped
	}
	return w.submitCommand(getSigner(service.Spec.Name), w.intents[service.Spec.Name].endCanaryStage, service.MakePromotion())
}

func isRolloutPaused(service *api.ServiceInfo) bool {
	return service.RolloutState == api.RolloutState_ROLLOUT_STATE_PAUSED || service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLBACK_PAUSED ||
		service.RolloutState == api.RolloutState_ROLLOUT_STATE_PAUSED_BY_OPERATOR
}

func isRolloutFinished(service *api.ServiceInfo) bool {
	return service.RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED || service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLED_BACK
}

func isRolloutRunning(service *api.ServiceInfo) bool {
	return service.RolloutState == api.RolloutState_ROLLOUT_STATE_UPDATING || service.RolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
}

func (w *workloadWorld) toggleServicePause(service *api.ServiceInfo) outcome {
	switch name := service.Spec.Name; {
	case isRolloutPaused(service):
		return w.submitCommand(getSigner(name), func() { w.recordRetry(service) }, &api.Operation{Kind: &api.Operation_ResumeService{ResumeService: &api.ResumeService{Name: name}}})
	case isRolloutRunning(service):
		return w.submitCommand(getSigner(name), func() { w.features[featureServicePause] = true },
			&api.Operation{Kind: &api.Operation_PauseService{PauseService: &api.PauseService{Name: name}}})
	}
	return outcomeSkipped
}

func (w *workloadWorld) runJob(service *api.ServiceInfo) outcome {
	if !service.Spec.Job {
		return outcomeSkipped
	}
	return w.submitCommand(getSigner(service.Spec.Name), nil, &api.Operation{Kind: &api.Operation_RunJob{RunJob: &api.RunJob{Name: service.Spec.Name}}})
}

func (w *workloadWorld) rebalanceService(service *api.ServiceInfo) outcome {
	if service.Spec.Global {
		return outcomeSkipped
	}
	return w.submitCommand(getSigner(service.Spec.Name), nil, &api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: service.Spec.Name}}})
}

func (w *workloadWorld) restartTask(service *api.ServiceInfo) outcome {
	t := chooseValue(w.random, w.listAssignedTasks(service.Spec.Name)...)
	if t == nil || service.Spec.Job {
		return outcomeSkipped
	}
	return w.submitCommand(getSigner(t.service), nil, &api.Operation{Kind: &api.Operation_RestartTask{RestartTask: &api.RestartTask{Service: t.service, TaskId: t.id}}})
}

// buildPutSecret returns a new version of the secret. The state machine checks only the sizes of its parts.
func (w *workloadWorld) buildPutSecret() *api.Operation {
	managers := w.cluster.state.Managers()
	hash, sealedKey := certificate.HashManagerSet(managers), bytes.Repeat([]byte{1}, secret.SealedKeyBytes)
	return &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: &api.PutSecret{
		Name: secretName, Shares: &api.SecretShares{Epoch: managers.Epoch, ManagerSetHash: hash[:], SealedShares: slices.Repeat([][]byte{sealedKey}, certificate.ManagerCount)},
		Payload: &api.SecretPayload{
			FormatVersion: secret.FormatVersion, Ciphertext: fmt.Append(make([]byte, secret.CiphertextOverheadBytes), w.cluster.sessionCount),
			KeyCommitment: make([]byte, sha256.Size), RecoverySealedKey: sealedKey,
		},
	}}}
}

// rotateSecret is the team's command unless the administrator has a service that uses the secret. The quota then does not apply.
func (w *workloadWorld) rotateSecret() outcome {
	signer := teamKey
	if slices.ContainsFunc(w.services, func(service *api.ServiceInfo) bool {
		return getSigner(service.Spec.Name) != teamKey && len(service.Spec.Task.Secrets) > 0
	}) {
		signer = administratorKey
	}
	previous := w.services
	return w.submitCommand(signer, func() {
		for _, before := range previous {
			if after := w.findService(before.Spec.Name); before.RolloutState == api.RolloutState_ROLLOUT_STATE_COMPLETED && after.Revision > before.Revision && !after.Spec.Job {
				w.intents[before.Spec.Name].rotatedRevision = after.Revision
			}
			if signer == administratorKey && w.findService(before.Spec.Name).Revision > before.Revision {
				w.intents[before.Spec.Name].hasUnboundedUpdate = true
			}
		}
		for _, t := range w.tasks {
			t.isDisplaced = t.isDisplaced || signer == administratorKey
		}
	}, w.buildPutSecret())
}

func (w *workloadWorld) updateWorker(update *api.UpdateWorker) outcome {
	return w.submitCommand(administratorKey, func() {
		for _, t := range w.tasks {
			t.isDisplaced = t.isDisplaced || t.agent.name == update.Name
		}
		// A global job that loses a slot and regains it counts its restarts anew.
		for _, record := range w.works {
			record.failureCount = 0
		}
	}, &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: update}})
}

func (w *workloadWorld) toggleDrain() outcome {
	worker, availability := chooseValue(w.random, w.workers...), api.Availability_AVAILABILITY_DRAIN
	if worker.Availability == availability {
		availability = api.Availability_AVAILABILITY_ACTIVE
	}
	return w.updateWorker(&api.UpdateWorker{Name: worker.Spec.Name, Availability: &availability})
}

func (w *workloadWorld) toggleLabel() outcome {
	worker := chooseValue(w.random, w.workers...)
	if len(worker.Spec.Labels) > 0 {
		return w.updateWorker(&api.UpdateWorker{Name: worker.Spec.Name, RemoveLabels: []string{diskLabel.Key}})
	}
	return w.updateWorker(&api.UpdateWorker{Name: worker.Spec.Name, AddLabels: []*api.Label{diskLabel}})
}

func (w *workloadWorld) togglePause() outcome {
	if !w.cluster.state.IsOrchestrationPaused() {
		return w.submitCommand(administratorKey, nil, &api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}})
	}
	w.endInterruption()
	w.features[featureOrchestrationPause] = true
	return w.submitCommand(administratorKey, nil, &api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}})
}

// interruptManagers lets the processes run without any block, and then executes the first one.
func (w *workloadWorld) interruptManagers() outcome {
	w.logLine("the managers stop")
	for range chooseValue(w.random, 8, 20, 40) {
		w.cluster.clockMs += blockIntervalMs
		w.advanceProcesses()
	}
	if w.drawEvent(0.5) {
		w.crashTasks()
	}
	w.endInterruption()
	w.runRounds(1)
	w.features[featureOutage] = true
	return outcomeApplied
}

// togglePartition reconnects a worker that is cut off, or cuts one off.
func (w *workloadWorld) togglePartition() outcome {
	a := chooseValue(w.random, w.agents...)
	if cutOff := findFirst(w.agents, func(a *workloadAgent) bool { return a.unreachableRounds > 0 }); cutOff != nil && w.drawEvent(0.5) {
		a = cutOff
	}
	if a.unreachableRounds > 0 && w.drawEvent(0.5) {
		for _, t := range w.listTasks(func(t *workloadTask) bool { return t.agent == a && t.hasProcess() }) {
			w.crashProcess(t)
		}
	}
	a.unreachableRounds = 1 - min(a.unreachableRounds, 1)
	w.logLine("worker %s is cut off: %t", a.name, a.unreachableRounds > 0)
	return outcomeApplied
}

func (w *workloadWorld) crashTasks() outcome {
	for _, t := range w.listTasks((*workloadTask).hasProcess) {
		if w.drawEvent(0.35) {
			w.crashProcess(t)
		}
	}
	return outcomeApplied
}

func (w *workloadWorld) takeBackup() outcome {
	w.logLine("backup")
	w.backup = &workloadBackup{
		snapshot: w.cluster.encodeSnapshot(), services: w.services, intents: map[string]*serviceIntent{}, tasks: map[uint64]*workloadTask{}, works: map[workID]workRecord{},
	}
	for name, intent := range w.intents {
		w.backup.intents[name] = intent.clone()
	}
	for id, t := range w.tasks {
		w.backup.tasks[id] = new(*t)
	}
	for id, record := range w.works {
		w.backup.works[id] = *record
	}
	return outcomeApplied
}

// restoreBackup uses each backup once, because two clusters from one backup would give their tasks the same IDs.
func (w *workloadWorld) restoreBackup() outcome {
	backup := w.backup
	if backup == nil {
		return outcomeSkipped
	}
	w.logLine("restore")
	w.cluster.restoreBackup(backup.snapshot, w.profile.level)
	w.backup, w.intents, w.features[featureRestore] = nil, maps.Clone(backup.intents), true
	for id, t := range w.tasks {
		t.isFromBackup, t.info, t.reported, t.isReportedUnready, t.hasExitedInInterruption = true, nil, nil, false, false
		if earlier := backup.tasks[id]; earlier != nil {
			t.reported, t.isReportedUnready = earlier.reported, earlier.isReportedUnready
		}
	}
	w.forgetUnforeseeableWork(backup)
	clear(w.endedRuns)
	for _, service := range backup.services {
		for _, run := range service.JobStatus.GetRuns() {
			w.endedRuns[service.Spec.Name+formatRun(run)] = !run.IsActive()
		}
	}
	w.readServices()
	w.judgeBlock(nil)
	return outcomeApplied
}
