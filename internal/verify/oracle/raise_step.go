package oracle

import (
	"math"
	"slices"

	"github.com/quorate/quorate/api"
)

// raiseLevel raises the feature level to 5. From then on, each assigned task's slot expects the directories of that task.
func (w *world) raiseLevel() outcome {
	if !w.awaitsRaise {
		return outcomeSkipped
	}
	isQuiet := w.drawEvent(0.7) && w.waitUntilQuiet(maxQuietRounds)
	var steadyTasks []*task
	result := w.retryCommand(nil, func() *api.Result {
		steadyTasks = filterValues(w.listProcesses(), func(t *task) bool {
			// The deadline of an unfinished update can end at any time.
			rolloutState := w.findService(t.spec.Name).GetRolloutState()
			isUpdating := rolloutState == api.RolloutState_ROLLOUT_STATE_UPDATING || rolloutState == api.RolloutState_ROLLOUT_STATE_ROLLING_BACK
			return isQuiet && !isUpdating && w.isTaskAssigned(t) && !t.spec.Job && t.spec.Task.Command[0] == workingProgram
		})
		if w.cluster.executeReports(w.buildReport(), allManagers); !isQuiet {
			w.runRounds(w.random.IntN(4), w.profile.pace)
		}
		isQuiet = false
		return w.submitCommand(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: api.VolumeObjectsFeatureLevel}}})
	})
	if !result.isApplied() {
		return result
	}
	for range maxQuietRounds {
		if w.cluster.getVolumeStatus().GetIsConverting() {
			w.cluster.executeReports(w.buildReport(), allManagers)
		}
	}
	w.awaitsRaise, w.backup = false, nil
	w.refreshServices()
	w.recordRaise()
	if len(steadyTasks) > 0 {
		w.waitUntilQuiet(maxQuietRounds)
	}
	for _, t := range steadyTasks {
		if w.statistics.countEvent("tasks that ran through the raise"); !w.isTaskAssigned(t) {
			reportViolation(RaiseRestartedTask, "%v has left its assignment", t)
		}
	}
	w.checkUpdatesAfterRaise()
	return result
}

func (w *world) isTaskAssigned(t *task) bool {
	progress, found := w.cluster.state.Fleet().GetTaskProgress(t.id)
	return found && !progress.Stopping
}

// recordRaise starts the ledger from the tasks of level 4, under the slots and keys that the raise has given them.
func (w *world) recordRaise() {
	l := w.ledger
	for _, t := range w.tasks {
		// A task that is no longer assigned can still start, from an outdated assignment.
		t.isExempt, t.isForgotten = true, !w.cluster.state.Fleet().HasTask(t.id)
	}
	for _, m := range filterValues(w.machines, w.isEnrolled) {
		for _, assigned := range w.cluster.assignments[string(m.workerKey)].GetTasks() {
			t := w.tasks[assigned.Id]
			if t == nil {
				continue
			}
			w.describeTask(t, m, assigned)
			t.isExempt = false
			for index, mount := range listMounts(t.spec) {
				d := m.engineVolumes[m.getEngineName(t, mount)]
				if t.directories != nil {
					d = t.directories[index]
				}
				if d != nil && mount.Target != sharedTarget {
					d.isFromLevel4 = true
					w.recordRunningMount(t, resolveInstance(t.spec, mount, t.slot), d)
				}
			}
		}
	}
	w.recordIdleData()
	// Level 4 has let these services write together.
	l.recordDeploy(w.services, true)
	clear(l.unnumberedData)
	for _, service := range w.services {
		for _, mount := range listMounts(service.Spec) {
			for _, name := range listInstances(service.Spec, mount) {
				l.unnumberedData[name] = nil
			}
		}
	}
}

// level4Mount is the directory that a task has used for a mount.
type level4Mount struct {
	task      *task
	mount     *api.Mount
	directory *directory
}

// recordIdleData fills ledger.level4Data. A directory belongs to its newest user, and an instance to its newest directory. The
// slots of the existing services take precedence over the slots that are gone.
func (w *world) recordIdleData() {
	l := w.ledger
	isTaken := map[*directory]bool{}
	for _, d := range l.expected {
		isTaken[d] = true
	}
	for _, used := range slices.Backward(w.level4Mounts) {
		name, isCurrent := resolveInstance(used.task.spec, used.mount, used.task.slot), false
		if service := w.findService(used.task.spec.Name); service != nil && findMount(service.Spec, used.mount.Target) != nil {
			name = resolveInstance(service.Spec, findMount(service.Spec, used.mount.Target), used.task.slot)
			isCurrent = service.Id == used.task.serviceID && used.task.slot <= int(service.Spec.GetReplicas())
		} else if used.mount.Target == pathTarget {
			// The claims do not say which stack had the path.
			name.volume = ":" + hostPath
		}
		// All slots of a job resolve to instance 1, but the later data of slot 2 does not replace what the operator gave up for slot 1.
		isGivenUp := l.level4MovedSlots[name] == name.number && used.task.slot != name.number
		if !isTaken[used.directory] && used.directory.hasData && l.level4Data[name] == nil && (isCurrent || w.findUser(name) == nil && !isGivenUp) {
			l.level4Data[name] = used.directory
		}
		isTaken[used.directory] = true
	}
}

func (w *world) recordRunningMount(t *task, name instanceName, d *directory) {
	l := w.ledger
	if earlier := l.expected[name]; earlier != nil && earlier != d {
		reportViolation(OutdatedStart, "after the raise, %v means both %v and, for %v, %v", name, earlier, t, d)
	}
	if name.number > 0 {
		delete(l.expected, instanceName{name.volume, -d.storeID})
	} else if len(l.listExpectations(func(other instanceName, expected *directory) bool {
		return other.volume == name.volume && expected == d
	})) > 0 {
		return
	}
	l.expected[name] = d
}

// checkUpdatesAfterRaise requires that each service whose replicas all run can be updated with the keys that the raise has added.
func (w *world) checkUpdatesAfterRaise() {
	finishedStates := []api.RolloutState{api.RolloutState_ROLLOUT_STATE_NONE, api.RolloutState_ROLLOUT_STATE_COMPLETED}
	for _, service := range slices.Clone(w.services) {
		if !slices.Contains(finishedStates, service.RolloutState) || service.RunningTasks != service.DesiredTasks || service.RunningTasks == 0 || len(listMounts(service.Spec)) == 0 {
			continue
		}
		spec := service.Spec.CloneVT()
		if spec.Task.ForceUpdate = math.MaxUint32; spec.Global {
			spec.Replicas = nil
		}
		result := w.cluster.executeCommand([]*api.Operation{
			{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}, {Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}},
		})
		if result.Code != api.ResultCode_RESULT_CODE_DRY_RUN {
			reportViolation(RaiseBlockedUpdate, "%s: %s", formatSpec(spec), result.Message)
		}
	}
}
