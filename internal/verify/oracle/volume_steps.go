package oracle

import (
	"bytes"
	"slices"

	"github.com/quorate/quorate/api"
)

func (w *world) findStore(info *api.VolumeCopyInfo) *machine {
	if len(info.GetStoreKey()) == 0 {
		// Since the raise, a worker's key stands for its store until it has reported one.
		return w.level4Machines[info.GetWorker()]
	}
	return findFirst(w.machines, func(m *machine) bool { return bytes.Equal(m.storeKey, info.StoreKey) })
}

// findDirectory returns nil unless the copy has its marker and its data.
func (w *world) findDirectory(info *api.VolumeCopyInfo) *directory {
	if m := w.findStore(info); m != nil {
		return m.findCopyDirectory(info.Id)
	}
	return nil
}

// getStoreID returns the store of the copy that instance names, or 0.
func (w *world) getStoreID(instance *api.VolumeInstanceInfo) int {
	if current, _ := instance.SplitCopies(); current != nil && w.findStore(current) != nil {
		return w.findStore(current).storeID
	}
	return 0
}

func (w *world) getInstanceName(instance *api.VolumeInstanceInfo) instanceName {
	if instance.Number == 0 {
		return instanceName{instance.Volume, -w.getStoreID(instance)}
	}
	return instanceName{instance.Volume, int(instance.Number)}
}

func findCopy(instance *api.VolumeInstanceInfo, copyID uint64) *api.VolumeCopyInfo {
	return findFirst(instance.Copies, func(info *api.VolumeCopyInfo) bool { return info.Id == copyID })
}

// releaseInstance tells the ledger that the operator gives up the data of instance.
func (w *world) releaseInstance(instance *api.VolumeInstanceInfo) {
	w.ledger.releaseInstance(w.getInstanceName(instance), w.getStoreID(instance))
	if storeID := w.getStoreID(instance); instance.Number == 0 {
		// A restore can take back the number that "volume select" has given it.
		for _, name := range w.ledger.listExpectations(func(name instanceName, d *directory) bool {
			return name.volume == instance.Volume && d.storeID == storeID
		}) {
			w.ledger.releaseInstance(name, storeID)
		}
	}
	w.releaseLevel4Aliases(instance)
	for _, info := range instance.Copies {
		if m := w.findStore(info); m != nil && instance.State == api.InstanceState_INSTANCE_STATE_LOST {
			w.ledger.releaseInstance(w.getInstanceName(instance), m.storeID)
		}
	}
}

// releaseLevel4Aliases gives up the other numbers under which tasks of level 4 have used the directory of instance, unless the
// cluster or a spec has them. A service that has become a job keeps such tasks, although all its slots now mean instance 1.
func (w *world) releaseLevel4Aliases(instance *api.VolumeInstanceInfo) {
	current, _ := instance.SplitCopies()
	if current == nil {
		return
	}
	released, existing := w.findDirectory(current), w.cluster.listInstances()
	for _, name := range w.ledger.listExpectations(func(name instanceName, d *directory) bool {
		return d == released && d.isFromLevel4 && name.volume == instance.Volume && name.number > 0 && w.findUser(name) == nil &&
			!slices.ContainsFunc(existing, func(other *api.VolumeInstanceInfo) bool { return w.getInstanceName(other) == name })
	}) {
		w.ledger.releaseInstance(name, released.storeID)
	}
}

// submitMove executes a move without data. The operator gives up the data of the whole group.
func (w *world) submitMove(operation *api.Operation) *api.Result {
	before := w.cluster.listInstances()
	result := w.submitCommand(operation)
	if !isApplied(result) {
		return result
	}
	after := w.cluster.listInstances()
	for _, instance := range before {
		if !slices.ContainsFunc(after, func(other *api.VolumeInstanceInfo) bool {
			return other.Volume == instance.Volume && other.Number == instance.Number && other.CopyId == instance.CopyId && other.State == instance.State
		}) {
			w.releaseInstance(instance)
		}
	}
	return result
}

func buildMove(volume string, number uint32, workerName string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: &api.MoveVolume{Volume: volume, Instance: number, Worker: workerName, WithoutData: true}}}
}

func (w *world) moveVolume() outcome {
	instance := chooseValue(w.random, filterValues(w.cluster.listInstances(), func(instance *api.VolumeInstanceInfo) bool {
		return instance.Number != 0 && instance.CopyId != 0 || instance.State == api.InstanceState_INSTANCE_STATE_LOST
	})...)
	if instance == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitMove(buildMove(instance.Volume, instance.Number, chooseValue(w.random, "", w.chooseWorkerName()))))
}

func (w *world) moveTask() outcome {
	service := chooseValue(w.random, filterValues(w.services, func(service *api.ServiceInfo) bool {
		return !service.Spec.Global && hasReplicas(service.Spec) && len(listMounts(service.Spec)) > 0
	})...)
	if service == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitTaskMove(service.Spec, 1+w.random.Uint32N(service.Spec.GetReplicas()), chooseValue(w.random, "", w.chooseWorkerName())))
}

func (w *world) submitTaskMove(spec *api.ServiceSpec, slot uint32, workerName string) *api.Result {
	result := w.submitMove(&api.Operation{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: spec.Name, Slot: slot, Worker: workerName}}})
	for _, mount := range listMounts(spec) {
		// Level 4 has no instances that submitMove could compare.
		if isApplied(result) && w.isAtLevel4() {
			name := resolveInstance(spec, mount, int(slot))
			w.ledger.releaseInstance(name, 0)
			w.ledger.level4MovedSlots[name], w.level4Mounts = int(slot), nil
		}
	}
	return result
}

// submitSelect makes the instance number of volume name the copy copyID. The operator then expects the data of that copy.
func (w *world) submitSelect(volume string, number uint32, copyID uint64) *api.Result {
	before := w.cluster.listInstances()
	result := w.submitCommand(&api.Operation{Kind: &api.Operation_SelectVolume{SelectVolume: &api.SelectVolume{Volume: volume, Instance: number, CopyId: copyID}}})
	if !isApplied(result) {
		return result
	}
	var selected *api.VolumeCopyInfo
	var isCreating bool
	for _, instance := range before {
		if info := findCopy(instance, copyID); instance.Volume == volume && (number != 0 && instance.Number == number || instance.Number == 0 && info != nil) {
			w.releaseInstance(instance)
			if info != nil {
				selected, isCreating = info, instance.State == api.InstanceState_INSTANCE_STATE_CREATING && info.Id == instance.CopyId
			}
		}
	}
	if selected == nil {
		reportViolation(BrokenContract, "copy %x is selected, although %s does not list it", copyID, api.FormatInstanceName(volume, number))
	}
	if d := w.findDirectory(selected); d != nil && !isCreating {
		name := instanceName{volume, int(number)}
		if number == 0 {
			name.number = -d.storeID
		}
		w.ledger.releaseInstance(name, d.storeID)
		w.ledger.expected[name], w.ledger.unusedSelections[name] = d, true
	}
	return result
}

// selectCopy selects an earlier copy of an instance, or gives an unnumbered instance a number.
func (w *world) selectCopy() outcome {
	instance := chooseValue(w.random, filterValues(w.cluster.listInstances(), func(instance *api.VolumeInstanceInfo) bool {
		return len(instance.Copies) > 1 || len(instance.Copies) == 1 && (instance.Number == 0 || instance.State == api.InstanceState_INSTANCE_STATE_LOST)
	})...)
	if instance == nil {
		return outcomeSkipped
	}
	number := instance.Number
	if number == 0 && instance.State != api.InstanceState_INSTANCE_STATE_LOST {
		number = chooseValue[uint32](w.random, 1, 1, 2, 3)
	}
	return classifyResult(w.submitSelect(instance.Volume, number, chooseValue(w.random, instance.Copies...).Id))
}

// findNewestCopy returns the copy of instance that has the expected data, or nil.
func (w *world) findNewestCopy(instance *api.VolumeInstanceInfo) *api.VolumeCopyInfo {
	expected := w.ledger.expected[w.getInstanceName(instance)]
	return findFirst(instance.Copies, func(info *api.VolumeCopyInfo) bool { return expected != nil && w.findDirectory(info) == expected })
}

// submitVolumeRemoval executes removal. The operator gives up only what the command names.
func (w *world) submitVolumeRemoval(removal *api.RemoveVolume) *api.Result {
	before := w.cluster.listInstances()
	result := w.submitCommand(&api.Operation{Kind: &api.Operation_RemoveVolume{RemoveVolume: removal}})
	if !isApplied(result) {
		return result
	}
	for _, instance := range before {
		name, info := w.getInstanceName(instance), findCopy(instance, removal.CopyId)
		switch {
		case instance.Volume != removal.Volume || removal.Instance != 0 && instance.Number != removal.Instance:
		case removal.CopyId == 0 || instance.Number == 0 && instance.CopyId == removal.CopyId:
			if user := w.findUser(name); user != nil {
				reportViolation(DeletedData, "%v is removed, although service %s uses it", name, user.Spec.Name)
			}
			w.releaseInstance(instance)
			delete(w.ledger.unnumberedData, name)
		case info != nil && info == w.findNewestCopy(instance) && instance.State == api.InstanceState_INSTANCE_STATE_LOST && instance.CopyId != info.Id:
			w.releaseInstance(instance)
		}
	}
	return result
}

// findUser returns a service with a replica that uses name, or nil.
func (w *world) findUser(name instanceName) *api.ServiceInfo {
	return findFirst(w.services, func(service *api.ServiceInfo) bool {
		return slices.ContainsFunc(listMounts(service.Spec), func(mount *api.Mount) bool { return slices.Contains(listInstances(service.Spec, mount), name) })
	})
}

// removeVolume removes a volume, an instance or a copy. It prefers those that no replica uses.
func (w *world) removeVolume() outcome {
	instances := w.cluster.listInstances()
	unused := filterValues(instances, func(instance *api.VolumeInstanceInfo) bool {
		return len(instance.Copies) > 1 || len(instance.Tasks) == 0 && w.findUser(w.getInstanceName(instance)) == nil
	})
	if len(unused) > 0 && w.drawEvent(0.8) {
		instances = unused
	}
	instance := chooseValue(w.random, instances...)
	if instance == nil {
		return outcomeSkipped
	}
	return classifyResult(w.submitVolumeRemoval(chooseValue(w.random,
		&api.RemoveVolume{Volume: instance.Volume},
		&api.RemoveVolume{Volume: instance.Volume, Instance: instance.Number},
		&api.RemoveVolume{Volume: instance.Volume, CopyId: chooseValue(w.random, instance.Copies...).GetId()})))
}
