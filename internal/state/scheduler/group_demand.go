package scheduler

import (
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// groupDemand is what the replicas of a group add to a worker, apart from CPU and memory.
type groupDemand struct {
	gpuCount, taskCount, specKiB int64
	replicaCounts                map[uint64]int64
	isPortUsed                   map[spec.Term]bool
}

// addGroupDemand adds count replicas of member to demand, and returns the first limit of w that the sum exceeds. FindShortage has
// found none for one of these replicas.
func (sc *Scheduler) addGroupDemand(demand *groupDemand, w *store.Worker, member store.GroupMember, count int64) Shortage {
	template := member.Revision.Template
	w = w.CopyWithoutReservation(template.ServiceID, member.Slot)
	demand.gpuCount += count * int64(template.GPUCount)
	demand.taskCount += count
	demand.specKiB += count * int64(template.Demand.SpecKiB)
	for _, port := range template.Ports {
		if count > 1 || demand.isPortUsed[port] {
			return ShortagePort
		}
		if demand.isPortUsed == nil {
			demand.isPortUsed = map[spec.Term]bool{}
		}
		demand.isPortUsed[port] = true
	}
	if limit := member.Revision.Spec.GetPlacement().GetMaxReplicasPerWorker(); limit != 0 {
		if demand.replicaCounts == nil {
			demand.replicaCounts = map[uint64]int64{}
		}
		demand.replicaCounts[template.ServiceID] += count
		if int64(sc.countReplicasOn(w, template.ServiceID, member.Slot))+demand.replicaCounts[template.ServiceID] > int64(limit) {
			return ShortageReplicaLimit
		}
	}
	switch taskCount := int64(w.Tasks.Len()) + demand.taskCount; {
	case taskCount > store.MaxWorkerTasks || demand.specKiB > int64(w.Free.SpecKiB):
		return ShortageTaskLimit
	case taskCount > store.HostNumberCount && store.NeedsAddress(template.Spec):
		return ShortageAddress
	case template.GPUCount > 0 && demand.gpuCount > int64(w.CountFreeGPUs(template.ServiceID, member.Slot)):
		return ShortageGPU
	}
	return ShortageNone
}
