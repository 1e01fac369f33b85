package oracle

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
)

// maxRemedyDepth is the number of rejections that the operator follows to carry out one remedy.
const maxRemedyDepth = 3

// advice is a message that the operator follows.
type advice struct {
	// groups holds the submatches of the remedy's pattern.
	groups []string
	// draft, unless nil, is the rejected deployment, which a remedy may edit.
	draft *deployment
	depth int
}

// remedy is something that messages tell the operator to do. apply reports whether it has changed the cluster or the draft.
type remedy struct {
	pattern *regexp.Regexp
	apply   func(*world, advice) bool
}

// remedies is set by init, because remedies follow further messages.
var remedies []remedy

func init() {
	add := func(pattern string, apply func(*world, advice) bool) {
		remedies = append(remedies, remedy{regexp.MustCompile(pattern), apply})
	}
	add(`'quorate volume move (\S+)/(\w+) --without-data(?: --to (\w+))?'`, (*world).followMove)
	add(`'quorate volume select (\S+)/(\w+) --copy (\w+)'`, (*world).followSelect)
	add(`'quorate volume rm (\S+) --copy (\w+)'`, (*world).followCopyRemoval)
	add(`with 'quorate volume rm( --copy)?'|remove that one first|move or remove an instance`, (*world).removeUnusedInstances)
	add(`(\S+)/(\w+) is there and has the same source; move that()`, (*world).followMove)
	add(`(\S+)/(\w+) is there and has the same source; .* remove it`, (*world).removeOccupant)
	add(`worker "?(\w+).* an instance of another stack.* remove it`, (*world).removeUnnamedOccupant)
	add(`worker "?(\w+).* an instance of another stack.*; move that`, (*world).moveUnnamedOccupant)
	add(`^(\w+).*the update has failed$`, (*world).repeatUpdate)
	add(`volume (\S+) needs an instance on worker (\w+), .* exclude the worker with a constraint`, (*world).excludeWorker)
	add(`'quorate node rm ([\w@]+)'`, func(w *world, a advice) bool { return isApplied(w.submitWorkerRemoval(a.groups[1], false)) })
	add(`restore finish`, func(w *world, _ advice) bool { return w.finishRestore(0).isApplied() })
	add(`start an agent with that store|add a worker on that machine`, (*world).rejoinMachines)
	add(`add a worker,|add workers|the cluster has no workers|insufficient`, func(w *world, _ advice) bool { return isApplied(w.joinNewMachine()) })
	add(`drained|draining|is unavailable`, (*world).activateWorkers)
	add(`constraints|constraint "`, (*world).relaxConstraints)
	add(`insufficient`, func(w *world, a advice) bool {
		return w.editAllSpecs(a, func(spec *api.ServiceSpec) { spec.Task.CpuMillis, spec.Update.Parallelism = 0, new(uint32(0)) })
	})
	add(`mount them separately|mount fewer volumes`, func(w *world, a advice) bool {
		return w.editAllSpecs(a, func(spec *api.ServiceSpec) {
			spec.Task.Container.Mounts = listMounts(spec)[:min(1, len(listMounts(spec)))]
		})
	})
	add(`'instance: 1'`, func(w *world, a advice) bool { return w.stateInstances(a, 1, 0) })
	add(`'instance: slot'`, func(w *world, a advice) bool { return w.stateInstances(a, 0, modeSlot) })
	add(`'instance: worker'`, func(w *world, a advice) bool { return w.stateInstances(a, 0, modeWorker) })
	add(`'instance: 2'`, func(w *world, a advice) bool { return w.stateInstances(a, 2, 0) })
	add(`state 'volume: NAME'`, (*world).stateVolumes)
	add(`with "(:\S+)" to keep the data`, (*world).stateLevel4Path)
	add(`service "(\w+)" writes volume`, (*world).resolveWriters)
	add(`^(\w+)\..*complete the update with another deploy`, (*world).repeatUpdate)
	add(`service "(\w+)" has (?:an unfinished update|a task with the volumes of an earlier revision)`, (*world).repeatUpdate)
	add(`service "(\w+)" has slot .* scale it to (\d+) now`, func(w *world, a advice) bool {
		return isApplied(w.submitScale(parseInstanceNumber(a.groups[2]), a.groups[1]))
	})
	add(`service move (\w+)\.(\d+) --without-data`, func(w *world, a advice) bool {
		return isApplied(w.submitTaskMove(w.findService(a.groups[1]).Spec, parseInstanceNumber(a.groups[2]), w.chooseWorkerName()))
	})
	add(`deploy it again`, (*world).redeployServices)
	add(`has not stopped yet|repeat the raise|still converting|still comparing`, func(w *world, _ advice) bool {
		w.waitUntilQuiet(maxQuietRounds)
		return true
	})
}

// followMessage tries the remedies that message names, in random order, and reports whether one has changed anything.
func (w *world) followMessage(message string, draft *deployment, depth int) bool {
	if depth > maxRemedyDepth {
		return false
	}
	if depth > 0 && strings.Contains(message, "--cancel'") {
		w.cancelAdvice = append(w.cancelAdvice, message)
	}
	for _, index := range w.random.Perm(len(remedies)) {
		if groups := remedies[index].pattern.FindStringSubmatch(message); groups != nil && remedies[index].apply(w, advice{groups, draft, depth}) {
			return true
		}
	}
	return false
}

// retryCommand calls submit, and after a rejection sometimes follows its message and calls it again. submit may return nil.
func (w *world) retryCommand(draft *deployment, submit func() *api.Result) outcome {
	result := submit()
	if result == nil || isApplied(result) || !w.drawEvent(retryProbability) {
		return classifyResult(result)
	}
	if w.followRejections(result, advice{draft: draft}, submit) {
		return outcomeAppliedAfterRemedy
	}
	return outcomeRejected
}

// followRejections reports whether result is applied, or that of submit after the operator has followed its messages.
func (w *world) followRejections(result *api.Result, a advice, submit func() *api.Result) bool {
	for attempt := 0; attempt < maxRetries && result != nil && !isApplied(result) && w.followMessage(result.Message, a.draft, a.depth+1); attempt++ {
		result = submit()
	}
	return isApplied(result)
}

func (w *world) submitRemedy(a advice, draft *deployment, submit func() *api.Result) bool {
	return w.followRejections(submit(), advice{draft: draft, depth: a.depth}, submit)
}

// parseInstanceNumber returns 0 for "unnumbered".
func parseInstanceNumber(text string) uint32 {
	number, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0
	}
	return uint32(number)
}

func (w *world) followMove(a advice) bool {
	volume, number, workerName := a.groups[1], parseInstanceNumber(a.groups[2]), a.groups[3]
	if workerName != "WORKER" && isApplied(w.submitMove(buildMove(volume, number, workerName))) {
		return true
	}
	workers := w.cluster.listWorkers()
	if number == 0 {
		// An unnumbered instance can only get a new copy on its own worker.
		workers = filterValues(workers, func(worker *api.WorkerInfo) bool {
			return slices.ContainsFunc(w.cluster.runQuery(&api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES, Worker: worker.Spec.Name, OnlyLost: true}).VolumeInstances,
				func(instance *api.VolumeInstanceInfo) bool { return instance.Volume == volume && instance.Number == 0 })
		})
	}
	if workerName != "WORKER" && workerName != "" {
		workers = filterValues(workers, func(worker *api.WorkerInfo) bool { return worker.Spec.Name == workerName })
	}
	var results []*api.Result
	for _, index := range w.random.Perm(len(workers)) {
		if results = append(results, w.submitMove(buildMove(volume, number, workers[index].Spec.Name))); isApplied(results[len(results)-1]) {
			return true
		}
	}
	if slices.ContainsFunc(results[:min(len(results), maxRetries)], func(result *api.Result) bool { return w.followMessage(result.Message, nil, a.depth+1) }) {
		return true
	}
	// No worker can take the instance, so the operator provides another.
	return number != 0 && a.depth == 0 && (workerName == "" || workerName == "WORKER") && isApplied(w.joinNewMachine())
}

func (w *world) followSelect(a advice) bool {
	volume, number := a.groups[1], parseInstanceNumber(a.groups[2])
	if copyID, err := api.ParseCopyID(a.groups[3]); err == nil {
		return w.submitRemedy(a, nil, func() *api.Result { return w.submitSelect(volume, number, copyID) })
	}
	for _, instance := range w.cluster.listInstances() {
		if instance.Volume != volume || instance.Number != number || instance.State != api.InstanceState_INSTANCE_STATE_LOST {
			continue
		}
		selected := w.findNewestCopy(instance)
		if selected == nil {
			selected = findFirst(instance.Copies, func(info *api.VolumeCopyInfo) bool { return w.findDirectory(info) != nil })
		}
		if selected != nil {
			return w.submitRemedy(a, nil, func() *api.Result { return w.submitSelect(volume, number, selected.Id) })
		}
	}
	return false
}

func (w *world) followCopyRemoval(a advice) bool {
	copyID, err := api.ParseCopyID(a.groups[2])
	return err == nil && isApplied(w.submitVolumeRemoval(&api.RemoveVolume{Volume: a.groups[1], CopyId: copyID}))
}

func (w *world) removeUnusedInstances(advice) (hasRemoved bool) {
	for _, instance := range w.cluster.listInstances() {
		if len(instance.Tasks) == 0 && w.findUser(w.getInstanceName(instance)) == nil && isApplied(w.submitVolumeRemoval(buildInstanceRemoval(instance))) {
			hasRemoved = true
		}
	}
	return hasRemoved
}

var userPattern = regexp.MustCompile(`service "(\w+)" uses volume .*; remove that service`)

func (w *world) removeOccupant(a advice) bool {
	return w.removeInstances(func(instance *api.VolumeInstanceInfo) bool {
		return instance.Volume == a.groups[1] && instance.Number == parseInstanceNumber(a.groups[2])
	})
}

func (w *world) removeUnnamedOccupant(a advice) bool {
	return w.removeInstances(func(instance *api.VolumeInstanceInfo) bool { return getWorkerName(instance) == a.groups[1] })
}

func getWorkerName(instance *api.VolumeInstanceInfo) string {
	current, _ := instance.SplitCopies()
	return current.GetWorker()
}

// removeInstances removes those that isSelected accepts and no replica uses. As the rejection says, the operator first removes
// the global services that use them.
func (w *world) removeInstances(isSelected func(*api.VolumeInstanceInfo) bool) (hasRemoved bool) {
	for _, instance := range filterValues(w.cluster.listInstances(), isSelected) {
		if w.findUser(w.getInstanceName(instance)) != nil {
			continue
		}
		removal := buildInstanceRemoval(instance)
		result := w.submitVolumeRemoval(removal)
		for groups := userPattern.FindStringSubmatch(result.Message); groups != nil && w.findService(groups[1]).GetSpec().GetGlobal(); {
			w.submitCommand(buildRemoveService(groups[1]))
			w.waitUntilQuiet(maxQuietRounds)
			result = w.submitVolumeRemoval(removal)
			groups = userPattern.FindStringSubmatch(result.Message)
		}
		hasRemoved = hasRemoved || isApplied(result)
	}
	return hasRemoved
}

// moveUnnamedOccupant moves an instance away from a worker.
func (w *world) moveUnnamedOccupant(a advice) bool {
	instance := chooseValue(w.random, filterValues(w.cluster.listInstances(), func(instance *api.VolumeInstanceInfo) bool {
		return instance.Number != 0 && getWorkerName(instance) == a.groups[1]
	})...)
	return instance != nil && w.followMove(advice{groups: []string{"", instance.Volume, strconv.Itoa(int(instance.Number)), ""}, depth: a.depth})
}

// repeatUpdate replaces all tasks of a service at once, so that no slot keeps an earlier revision.
func (w *world) repeatUpdate(a advice) bool {
	if w.findService(a.groups[1]) == nil {
		// Another remedy has removed the service.
		return false
	}
	d := &deployment{specs: []*api.ServiceSpec{w.findService(a.groups[1]).Spec.CloneVT()}}
	d.specs[0].Update.Parallelism, d.specs[0].Update.FailureAction = new(uint32(0)), api.FailureAction_FAILURE_ACTION_CONTINUE
	d.specs[0].Task.ForceUpdate++
	d.specs[0].Task.Command = []string{workingProgram}
	return w.submitRemedy(a, d, func() *api.Result { return w.submitDeployment(d) })
}

func buildInstanceRemoval(instance *api.VolumeInstanceInfo) *api.RemoveVolume {
	if instance.Number == 0 {
		return &api.RemoveVolume{Volume: instance.Volume, CopyId: instance.CopyId}
	}
	return &api.RemoveVolume{Volume: instance.Volume, Instance: instance.Number}
}

func (w *world) rejoinMachines(advice) (hasJoined bool) {
	for _, m := range w.listRemovedMachines() {
		hasJoined = isApplied(w.joinMachine(m, w.findFreeWorkerName(m.workerName))) || hasJoined
	}
	return hasJoined
}

func (w *world) activateWorkers(advice) (hasActivated bool) {
	for _, worker := range w.cluster.listWorkers() {
		if worker.Availability != api.Availability_AVAILABILITY_ACTIVE {
			hasActivated = isApplied(w.submitAvailability(worker.Spec.Name, api.Availability_AVAILABILITY_ACTIVE)) || hasActivated
		}
	}
	return hasActivated
}

// editAllSpecs applies edit to the draft, and deploys the other services that it changes.
func (w *world) editAllSpecs(a advice, edit func(*api.ServiceSpec)) (hasChanged bool) {
	d := a.draft
	if d == nil {
		d = &deployment{}
	}
	for _, spec := range d.specs {
		original := spec.CloneVT()
		edit(spec)
		hasChanged = hasChanged || !spec.EqualVT(original)
	}
	others := &deployment{}
	for _, service := range w.services {
		spec := service.Spec.CloneVT()
		if edit(spec); d.findSpec(spec.Name) == nil && !slices.Contains(d.removedNames, spec.Name) && !spec.EqualVT(service.Spec) {
			others.specs = append(others.specs, spec)
		}
	}
	return w.submitRemedy(a, others, func() *api.Result { return w.submitDeployment(others) }) || hasChanged
}

// stateInstances states an instance in the mounts that lack one or, if all have one, in all mounts.
func (w *world) stateInstances(a advice, number uint32, mode api.InstanceMode) bool {
	return slices.ContainsFunc([]bool{false, true}, func(replaces bool) bool {
		return w.editAllSpecs(a, func(spec *api.ServiceSpec) {
			for _, mount := range listMounts(spec) {
				if !spec.Global && mount.Target != sharedTarget && !hasSlotSource(mount) && (replaces || !mount.StatesInstance()) {
					mount.Instance, mount.InstanceMode = number, mode
				}
			}
		})
	})
}

// stateVolumes makes each mount of the draft state the volume that the operator means.
func (w *world) stateVolumes(a advice) (hasChanged bool) {
	for _, spec := range a.draft.listSpecs() {
		for _, mount := range listMounts(spec) {
			if mount.Volume == "" && mount.Target != sharedTarget {
				mount.Volume, hasChanged = getIntendedVolume(spec, mount), true
				setIntent(spec, mount, "")
			}
		}
	}
	return hasChanged
}

// stateLevel4Path makes the host paths of the draft use the data that a removed service has left before the raise.
func (w *world) stateLevel4Path(a advice) (hasChanged bool) {
	for _, spec := range a.draft.listSpecs() {
		if mount := findMount(spec, pathTarget); mount != nil && mount.Volume == "" {
			mount.Volume, hasChanged = a.groups[1], true
			setIntent(spec, mount, "")
		}
	}
	return hasChanged
}

// relaxConstraints removes all constraints but those of excludeWorker.
func (w *world) relaxConstraints(a advice) bool {
	return w.editAllSpecs(a, func(spec *api.ServiceSpec) {
		if spec.Placement != nil {
			spec.Placement.Constraints = filterValues(spec.Placement.Constraints, func(text string) bool { return spec.Global && strings.Contains(text, "!=") })
		}
	})
}

// excludeWorker keeps the global services that use a volume off a worker.
func (w *world) excludeWorker(a advice) bool {
	constraint := "node.hostname!=" + a.groups[2]
	return w.editAllSpecs(a, func(spec *api.ServiceSpec) {
		constraints := spec.GetPlacement().GetConstraints()
		usesVolume := slices.ContainsFunc(listMounts(spec), func(mount *api.Mount) bool { return resolveInstance(spec, mount, -1).volume == a.groups[1] })
		if spec.Global && usesVolume && !slices.Contains(constraints, constraint) {
			spec.Placement = &api.Placement{Constraints: append(constraints, constraint)}
		}
	})
}

// resolveWriters follows the rejection of a second writer.
func (w *world) resolveWriters(a advice) bool {
	writer := w.findService(a.groups[1])
	switch choice := w.random.IntN(5); {
	case writer == nil:
		return false
	case choice == 0 && !writer.Spec.Global:
		return isApplied(w.submitScale(0, writer.Spec.Name))
	case a.draft == nil:
		return isApplied(w.submitCommand(buildRemoveService(writer.Spec.Name)))
	case choice <= 2:
		a.draft.removedNames = append(a.draft.removedNames, writer.Spec.Name)
	case choice == 3:
		a.draft.specs = append(a.draft.specs, writer.Spec.CloneVT())
	default:
		for _, spec := range a.draft.specs {
			for _, mount := range listMounts(spec) {
				mount.SharingAll = true
			}
		}
	}
	return true
}

// redeployServices deploys all services in one command.
func (w *world) redeployServices(a advice) bool {
	d := &deployment{}
	for _, service := range w.services {
		d.specs = append(d.specs, service.Spec.CloneVT())
	}
	return w.submitRemedy(a, d, func() *api.Result { return w.submitDeployment(d) })
}
