package oracle

import (
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

const (
	workingProgram = "serve"
	// crashingProgram exits with 1 after it has written its mounts, and missingProgram never starts.
	crashingProgram = "crash"
	missingProgram  = "missing"

	// retryProbability is how often the operator follows the message of a rejection.
	retryProbability = 0.7
	maxRetries       = 3
)

// The services a to d are in the stack "shop", x and y in "blog", and z in none.
var serviceNames = []string{"a", "b", "c", "d", "x", "y", "z"}

func getStack(serviceName string) string {
	return map[string]string{"a": "shop", "b": "shop", "c": "shop", "d": "shop", "x": "blog", "y": "blog"}[serviceName]
}

// deployment is a command that the operator prepares.
type deployment struct {
	specs        []*api.ServiceSpec
	removedNames []string
}

func (d *deployment) listSpecs() []*api.ServiceSpec {
	if d == nil {
		return nil
	}
	return d.specs
}

func (d *deployment) findSpec(name string) *api.ServiceSpec {
	return findFirst(d.specs, func(spec *api.ServiceSpec) bool { return spec.Name == name })
}

func (d *deployment) deleteSpec(name string) {
	d.specs = slices.DeleteFunc(d.specs, func(spec *api.ServiceSpec) bool { return spec.Name == name })
}

// buildSpec returns a service with one replica, with writable mounts at targets, and with timeouts of a few blocks.
func buildSpec(name string, targets ...string) *api.ServiceSpec {
	policy := &api.UpdatePolicy{Parallelism: new(uint32(1)), MonitorMs: new(uint32(2 * blockIntervalMs)), ProgressDeadlineMs: 10 * blockIntervalMs}
	spec := &api.ServiceSpec{
		Name: name, Stack: getStack(name), Replicas: new(uint32(1)), Update: policy, Rollback: policy.CloneVT(),
		Restart: &api.RestartPolicy{DelayMs: new(uint32(100))},
		Task: &api.TaskSpec{
			Image: "database@sha256:" + strings.Repeat("0", 64), Command: []string{workingProgram}, Runtime: new(api.Runtime_RUNTIME_CONTAINER),
			StopGracePeriodMs: new(uint32(blockIntervalMs)), Container: &api.ContainerSpec{},
		},
	}
	for _, target := range targets {
		spec.Task.Container.Mounts = append(spec.Task.Container.Mounts, buildMount(name, target))
	}
	return spec
}

func setMode(spec *api.ServiceSpec, isGlobal, isJob bool, replicas uint32) {
	spec.Global, spec.Job, spec.Replicas, spec.JobDrainTimeoutMs = isGlobal, isJob, &replicas, 0
	spec.Restart.Condition = api.RestartCondition_RESTART_CONDITION_ANY
	if isGlobal {
		spec.Replicas = nil
	}
	if isJob {
		spec.Restart.Condition = api.RestartCondition_RESTART_CONDITION_ON_FAILURE
	}
}

// setConstraint admits only the worker workerName or, if that is empty, all workers.
func setConstraint(spec *api.ServiceSpec, workerName string) {
	if spec.Placement = nil; workerName != "" {
		spec.Placement = &api.Placement{Constraints: []string{"node.hostname==" + workerName}}
	}
}

// renameSpec returns spec under another name. The operator expects the same data.
func renameSpec(spec *api.ServiceSpec, name string) *api.ServiceSpec {
	renamed := spec.CloneVT()
	renamed.Name, renamed.Stack = name, getStack(name)
	copyMounts(renamed, spec)
	return renamed
}

// copyMounts gives destination the mounts of source, with the expectation of their data.
func copyMounts(destination, source *api.ServiceSpec) {
	destination.Labels, destination.Task.Container.Mounts = nil, nil
	for _, mount := range listMounts(source) {
		copied := mount.CloneVT()
		copied.Source = buildMount(destination.Name, mount.Target).Source
		destination.Task.Container.Mounts = append(destination.Task.Container.Mounts, copied)
		setIntent(destination, copied, getIntendedVolume(source, mount))
	}
}

// readStackFile returns the deployment of the unchanged file of stack.
func (w *world) readStackFile(stack string) *deployment {
	d := &deployment{}
	for _, service := range w.services {
		if service.Spec.Stack == stack && !w.omittedServices[service.Spec.Name] {
			d.specs = append(d.specs, service.Spec.CloneVT())
		}
	}
	return d
}

// pruneStack makes d remove the services of stack that it omits.
func (w *world) pruneStack(d *deployment, stack string) {
	for _, service := range w.services {
		if name := service.Spec.Name; service.Spec.Stack == stack && d.findSpec(name) == nil && !slices.Contains(d.removedNames, name) {
			d.removedNames = append(d.removedNames, name)
		}
	}
}

// chooseFreeName returns "" if d or the cluster has every name of stack.
func (w *world) chooseFreeName(d *deployment, stack string) string {
	return chooseValue(w.random, filterValues(w.profile.serviceNames, func(name string) bool {
		return getStack(name) == stack && w.findService(name) == nil && d.findSpec(name) == nil
	})...)
}

func (w *world) generateSpec(name string) *api.ServiceSpec {
	spec := buildSpec(name)
	w.generateMode(spec)
	w.generateMounts(spec)
	if w.drawEvent(w.profile.constraintProbability) {
		w.generateConstraint(spec)
	}
	if w.profile.reservesCPU {
		spec.Task.CpuMillis = chooseValue[uint32](w.random, 0, workerCPUMillis/4, workerCPUMillis/2, workerCPUMillis*3/4)
	}
	spec.Update.StartFirst, spec.Update.Parallelism = w.drawEvent(0.3), new(chooseValue[uint32](w.random, 1, 1, 1, 0))
	spec.Update.FailureAction = api.FailureAction(w.random.IntN(len(api.FailureAction_name)))
	return spec
}

func (w *world) generateMode(spec *api.ServiceSpec) {
	setMode(spec, w.drawEvent(w.profile.globalProbability), w.drawEvent(0.15), chooseValue[uint32](w.random, 1, 1, 1, 2, 3))
}

func (w *world) generateConstraint(spec *api.ServiceSpec) {
	setConstraint(spec, chooseValue(w.random, "", "w1", "w1", "w2"))
}

func (w *world) generateMounts(spec *api.ServiceSpec) {
	spec.Labels, spec.Task.Container.Mounts = nil, nil
	targets := w.profile.targets
	for _, index := range w.random.Perm(len(targets))[:min(len(targets), chooseValue(w.random, 0, 1, 1, 1, 1, 2, 2, 3))] {
		mount := buildMount(spec.Name, targets[index])
		spec.Task.Container.Mounts = append(spec.Task.Container.Mounts, mount)
		mount.External = mount.External || mount.Target == adoptedTarget && w.drawEvent(0.5)
		if mount.Target != imageTarget && mount.Target != innerTarget && w.drawEvent(0.2) {
			setReadOnly(mount)
		}
		if w.drawEvent(0.3) {
			setIntent(spec, mount, chooseValue(w.random, w.listMeantVolumes(spec, mount)...))
		}
		if w.drawEvent(w.profile.keyProbability) {
			w.generateKeys(spec, mount)
		}
	}
}

// generateKeys replaces the keys of mount, which level 4 lacks.
func (w *world) generateKeys(spec *api.ServiceSpec, mount *api.Mount) {
	if w.isAtLevel4() {
		return
	}
	mount.SharingAll = w.drawEvent(0.15)
	if mount.Target == sharedTarget {
		return
	}
	if w.drawEvent(0.3) {
		mount.Volume = chooseValue(w.random, getIntendedVolume(spec, mount), "other-"+getDefaultVolume(spec, mount))
		setIntent(spec, mount, "")
	}
	if mount.Instance, mount.InstanceMode = 0, 0; !hasSlotSource(mount) && !spec.Global {
		if mount.Instance = chooseValue[uint32](w.random, 0, 0, 0, 1, 1, 2); mount.Instance == 0 {
			mount.InstanceMode = chooseValue(w.random, 0, modeSlot, modeSlot, modeWorker)
		}
	}
}

// listMeantVolumes returns the existing volumes that the operator may mean at mount without stating them, because the cluster
// promises to ask: those with the same literal source or device, and those of the stack with the same template or VOLUME path.
func (w *world) listMeantVolumes(spec *api.ServiceSpec, mount *api.Mount) (names []string) {
	for _, volume := range w.cluster.listVolumes() {
		definition := volume.Definition
		name, isSameOrigin := definition.Name, definition.Origin == "" && definition.Source == mount.Source
		if definition.Origin != "" && spec.Stack != "" && definition.Stack == spec.Stack {
			isSameOrigin = definition.Origin == mount.Source || definition.Origin == mount.Target
		}
		if mount.Target == deviceTarget {
			isSameOrigin = api.GetLabel(definition.Options, "device") == devicePath
		}
		if hasSlotSource(mount) {
			name = definition.Pattern
		}
		if isSameOrigin && name != "" && (!hasSlotSource(mount) || !spec.Global) {
			names = append(names, name)
		}
	}
	return names
}

// dropContradictedIntents makes each mount mean the volume that it names, if the command or the current spec says so.
func (w *world) dropContradictedIntents(d *deployment) {
	for _, spec := range d.specs {
		for _, mount := range listMounts(spec) {
			intended := getIntendedVolume(spec, mount)
			if intended == getNamedVolume(spec, mount) {
				continue
			}
			isUsedBy := func(other *api.ServiceSpec, volume string) bool {
				otherMount := findMount(other, mount.Target)
				return otherMount != nil && getNamedVolume(other, otherMount) == volume
			}
			isKept := isUsedBy(w.findService(spec.Name).GetSpec(), getNamedVolume(spec, mount))
			isTemplated := hasSlotSource(mount) || mount.Target == serviceTarget
			hasOtherUser := slices.ContainsFunc(d.specs, func(other *api.ServiceSpec) bool { return hasReplicas(other) && isUsedBy(other, intended) })
			if mount.Volume != "" || isKept || isTemplated && hasOtherUser || !slices.Contains(w.listMeantVolumes(spec, mount), intended) {
				setIntent(spec, mount, "")
			}
		}
	}
}

// submitDeployment executes d once. A service that changes between global and replicated is removed and created again.
func (w *world) submitDeployment(d *deployment) *api.Result {
	var operations []*api.Operation
	var names []string
	for _, name := range d.removedNames {
		if w.findService(name) != nil {
			operations = append(operations, buildRemoveService(name))
		}
	}
	previous := w.services
	for _, spec := range d.specs {
		if current := w.findService(spec.Name); current != nil && current.Spec.Global != spec.Global {
			operations = append(operations, buildRemoveService(spec.Name))
		}
		if spec.Global {
			spec.Replicas = nil
		}
		operations = append(operations, buildAdoptionGrants(spec)...)
		operations = append(operations, &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
		names = append(names, spec.Name)
	}
	if len(operations) == 0 {
		return nil
	}
	result := w.submitCommand(operations...)
	if isApplied(result) {
		w.recordServiceCommand(names, true)
		w.checkOmittedInstances(previous, names)
		w.checkIdentities(previous, names)
	}
	return result
}

func buildRemoveService(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: name}}}
}

// recordServiceCommand follows an applied command that has changed the services names. isJoint is set if it has deployed them.
func (w *world) recordServiceCommand(names []string, isJoint bool) {
	services := filterValues(w.services, func(service *api.ServiceInfo) bool { return slices.Contains(names, service.Spec.Name) })
	w.ledger.recordDeploy(services, isJoint)
	if w.isAtLevel4() {
		return
	}
	for _, service := range services {
		for _, mount := range listMounts(service.Spec) {
			w.checkStatedInstances(service.Spec, mount)
		}
	}
}

// checkStatedInstances requires that services which share the volume of mount with several writing replicas say how.
func (w *world) checkStatedInstances(spec *api.ServiceSpec, mount *api.Mount) {
	if spec.Global || mount.Target == sharedTarget || hasSlotSource(mount) {
		return
	}
	userCount, hasSeveralWriters, isUnstated := 0, false, false
	for _, other := range w.services {
		otherMount := findMount(other.Spec, mount.Target)
		if otherMount != nil && !other.Spec.Global && getNamedVolume(other.Spec, otherMount) == getNamedVolume(spec, mount) {
			userCount++
			hasSeveralWriters = hasSeveralWriters || isWriter(other.Spec, otherMount) && other.Spec.GetReplicas() > 1
			isUnstated = isUnstated || !otherMount.StatesInstance()
		}
	}
	if userCount > 1 && hasSeveralWriters && isUnstated {
		reportViolation(AmbiguousCommand, "several replicas write %s beside another service, and a mount states no instance", getNamedVolume(spec, mount))
	}
}

// checkOmittedInstances requires that no replica of the services names gets other data because its spec has lost a key.
func (w *world) checkOmittedInstances(previous []*api.ServiceInfo, names []string) {
	for _, old := range previous {
		current := w.findService(old.Spec.Name)
		if current.GetId() != old.Id || !slices.Contains(names, old.Spec.Name) {
			continue
		}
		for _, mount := range listMounts(current.Spec) {
			oldMount := findMount(old.Spec, mount.Target)
			if !oldMount.StatesInstance() || mount.StatesInstance() {
				continue
			}
			for index, name := range listInstances(current.Spec, mount) {
				if oldName := resolveInstance(old.Spec, oldMount, index+1); oldName.volume == name.volume && oldName != name {
					reportViolation(AmbiguousCommand, "slot %d of %s changes from %v to %v without a stated instance", index+1, old.Spec.Name, oldName, name)
				}
			}
		}
	}
}

// specEdit changes spec, which belongs to d.
type specEdit func(w *world, d *deployment, spec *api.ServiceSpec)

var specEdits = []struct {
	name  string
	apply specEdit
}{
	{"create", func(w *world, d *deployment, spec *api.ServiceSpec) {
		if name := w.chooseFreeName(d, spec.Stack); name != "" {
			d.specs = append(d.specs, w.generateSpec(name))
		}
	}},
	{"rename", func(w *world, d *deployment, spec *api.ServiceSpec) {
		name := w.chooseFreeName(d, spec.Stack)
		if name == "" {
			return
		}
		if d.specs = append(d.specs, renameSpec(spec, name)); !spec.Global && w.drawEvent(0.2) {
			spec.Replicas = new(uint32(0))
		} else {
			d.deleteSpec(spec.Name)
		}
	}},
	{"delete from file", func(_ *world, d *deployment, spec *api.ServiceSpec) { d.deleteSpec(spec.Name) }},
	{"exchange mounts", func(w *world, d *deployment, spec *api.ServiceSpec) {
		other, original := chooseValue(w.random, d.specs...), spec.CloneVT()
		copyMounts(spec, other.CloneVT())
		if copyMounts(other, original); w.drawEvent(0.5) {
			spec.Placement, other.Placement = other.Placement, spec.Placement
		}
	}},
	{"change replicas", func(w *world, _ *deployment, spec *api.ServiceSpec) { spec.Replicas = new(w.chooseReplicaCount()) }},
	{"change mode", func(w *world, _ *deployment, spec *api.ServiceSpec) {
		setMode(spec, !spec.Global && w.drawEvent(0.6), w.drawEvent(0.3), chooseValue[uint32](w.random, 1, 1, 2, 3))
	}},
	{"change mounts", func(w *world, _ *deployment, spec *api.ServiceSpec) { w.generateMounts(spec) }},
	{"change keys", func(w *world, _ *deployment, spec *api.ServiceSpec) {
		for _, mount := range listMounts(spec) {
			w.generateKeys(spec, mount)
		}
	}},
	{"omit keys", func(_ *world, _ *deployment, spec *api.ServiceSpec) {
		for _, mount := range listMounts(spec) {
			intended := getIntendedVolume(spec, mount)
			mount.Volume, mount.Instance, mount.InstanceMode, mount.SharingAll = "", 0, 0, false
			setIntent(spec, mount, intended)
		}
	}},
	{"change constraint", func(w *world, _ *deployment, spec *api.ServiceSpec) { w.generateConstraint(spec) }},
	{"change program", func(w *world, _ *deployment, spec *api.ServiceSpec) {
		spec.Task.Command = []string{workingProgram, chooseValue(w.random, "1", "2", "3")}
	}},
	{"break program", func(w *world, _ *deployment, spec *api.ServiceSpec) {
		spec.Task.Command = []string{chooseValue(w.random, crashingProgram, missingProgram)}
	}},
}

func (w *world) chooseReplicaCount() uint32 {
	return chooseValue[uint32](w.random, 0, 0, 1, 1, 2, 2, 3, 4)
}

// deployEdit applies edit and up to two further ones to a stack file, and deploys the file or, as "service update" does, one service.
func (w *world) deployEdit(edit specEdit) outcome {
	stack := getStack(chooseValue(w.random, w.profile.serviceNames...))
	d := w.readStackFile(stack)
	if len(d.specs) == 0 {
		name := w.chooseFreeName(d, stack)
		if name == "" {
			return outcomeSkipped
		}
		d.specs = append(d.specs, w.generateSpec(name))
	}
	spec, specCount := chooseValue(w.random, d.specs...), len(d.specs)
	edit(w, d, spec)
	if isSingle := len(d.specs) >= specCount && d.findSpec(spec.Name) != nil && (stack == "" || w.drawEvent(0.25)); isSingle {
		if len(d.specs) > specCount {
			spec = d.specs[specCount]
		}
		d.specs = []*api.ServiceSpec{spec}
		return w.deployWithRetries(d)
	}
	for range chooseValue(w.random, 0, 0, 0, 1, 1, 2) {
		if len(d.specs) > 0 && stack != "" {
			chooseValue(w.random, specEdits...).apply(w, d, chooseValue(w.random, d.specs...))
		}
	}
	if w.drawEvent(0.7) {
		w.pruneStack(d, stack)
	}
	result := w.deployWithRetries(d)
	for _, name := range serviceNames {
		if result.isApplied() && getStack(name) == stack {
			w.omittedServices[name] = w.findService(name) != nil && d.findSpec(name) == nil
		}
	}
	return result
}

// deployWithRetries submits d, and sometimes follows the messages of its rejections.
func (w *world) deployWithRetries(d *deployment) outcome {
	return w.retryCommand(d, func() *api.Result {
		w.dropContradictedIntents(d)
		return w.submitDeployment(d)
	})
}

// renameStack removes a service, and then deploys it under a name of another stack.
func (w *world) renameStack() outcome {
	service := chooseValue(w.random, w.services...)
	name := chooseValue(w.random, filterValues(serviceNames, func(name string) bool {
		return w.findService(name) == nil && getStack(name) != service.GetSpec().GetStack()
	})...)
	if service == nil || name == "" || !isApplied(w.submitCommand(buildRemoveService(service.Spec.Name))) {
		return outcomeSkipped
	}
	w.runRounds(w.random.IntN(3), w.profile.pace)
	return w.deployWithRetries(&deployment{specs: []*api.ServiceSpec{renameSpec(service.Spec, name)}})
}

// submitScale scales the services names in one command.
func (w *world) submitScale(replicas uint32, names ...string) *api.Result {
	var operations []*api.Operation
	for _, name := range names {
		operations = append(operations, &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: name, Replicas: replicas}}})
	}
	result := w.submitCommand(operations...)
	if isApplied(result) {
		w.recordServiceCommand(names, false)
	}
	return result
}

func (w *world) scaleServices() outcome {
	var names []string
	for _, index := range w.random.Perm(len(w.services)) {
		if spec := w.services[index].Spec; !spec.Global && (len(names) == 0 || w.drawEvent(0.2)) {
			names = append(names, spec.Name)
		}
	}
	if len(names) == 0 {
		return outcomeSkipped
	}
	replicas := w.chooseReplicaCount()
	return w.retryCommand(nil, func() *api.Result { return w.submitScale(replicas, names...) })
}

func (w *world) rollBackService() outcome {
	service := chooseValue(w.random, filterValues(w.services, func(service *api.ServiceInfo) bool { return service.Revision > 1 })...)
	if service == nil {
		return outcomeSkipped
	}
	result := w.submitCommand(&api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: service.Spec.Name}}})
	if isApplied(result) {
		w.recordServiceCommand([]string{service.Spec.Name}, false)
	}
	return classifyResult(result)
}

func (w *world) removeService() outcome {
	service := chooseValue(w.random, w.services...)
	if service == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitCommand(buildRemoveService(service.Spec.Name)))
}

func (w *world) rebalanceService() outcome {
	service := chooseValue(w.random, filterValues(w.services, func(service *api.ServiceInfo) bool { return !service.Spec.Global })...)
	if service == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitCommand(&api.Operation{Kind: &api.Operation_RebalanceService{RebalanceService: &api.RebalanceService{Name: service.Spec.Name}}}))
}
