package store

import (
	"slices"
	"strings"
)

func (d *DataUse) hasJoinableVolume() bool {
	return slices.ContainsFunc(d.LocalVolumes, func(volume Volume) bool { return volume.isJoinable })
}

func makeJoinKey(number uint32, volume Volume) string {
	return makeSlotPrefix(anyServiceName, number) + volume.hash
}

// FindJoinedWorker returns the worker on which the slot with number of r finds another service's data in volume, or nil.
// That is where the other service's slot with the same number has it or, for a reader, where its first slot does.
func (st *Store) FindJoinedWorker(r *ParsedRevision, number uint32, volume Volume) *Worker {
	if !volume.isJoinable {
		return nil
	}
	sharesWithFirstSlot := number > 1 && !strings.Contains(volume.Name, ".Task.Slot")
	if sharesWithFirstSlot && !volume.isReadOnly {
		// Two replicas of a database must not be drawn to one volume.
		return nil
	}
	w := st.findOtherUser(r.Template.ServiceName, number, volume)
	if w == nil && sharesWithFirstSlot && r.Spec.GetPlacement().GetMaxReplicasPerWorker() == 0 {
		return st.findOtherUser(r.Template.ServiceName, 1, volume)
	}
	return w
}

// findOtherUser returns the worker on which the slot with number of a service other than serviceName has used volume, or
// may be using it, or nil.
func (st *Store) findOtherUser(serviceName string, number uint32, volume Volume) *Worker {
	location := st.Volumes.FindLocation(anyServiceName, number, volume)
	if ownerID := location.GetServiceId(); st.hasService(ownerID) {
		index, found := st.WorkersByKey.Get(string(location.GetWorkerKey()))
		if !found || st.FindService(ownerID).GetName() == serviceName {
			return nil
		}
		return st.Workers.Get(index)
	}
	// Services that are deployed together are placed before any start is confirmed.
	for t := range st.listVolumeUsersWithPrefix(makeJoinKey(number, volume)) {
		if t.Template.ServiceName != serviceName && !t.DataDiscarded {
			return st.GetWorkerOf(t.ID)
		}
	}
	return nil
}
