package store

import (
	"encoding/binary"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The addresses of a subnet that tasks get: all but the subnet's own, the gateway's and the broadcast address.
const (
	firstHostNumber = 2
	HostNumberCount = directory.SubnetSize - 3
)

// GetSubnet returns the first address of the subnet of a container worker.
func (st *Store) GetSubnet(workerIndex uint32) uint32 {
	return directory.TaskRange + (st.subnetOffset+workerIndex)%MaxWorkers*directory.SubnetSize
}

// AllocateAddress returns the address of a new task, or 0 if it needs none or the subnet is full. It takes the addresses
// in turn, so that an outdated endpoint does not lead to another task.
func (st *Store) AllocateAddress(workerIndex uint32, taskSpec *api.TaskSpec) uint32 {
	if !taskSpec.IsContainer() || taskSpec.GetContainer().GetHostNetwork() {
		return 0
	}
	w := st.EditWorker(workerIndex)
	var isUsed [directory.SubnetSize]bool
	for _, t := range w.Tasks {
		isUsed[t.Address%directory.SubnetSize] = true
	}
	for range HostNumberCount {
		hostNumber := firstHostNumber + w.AddressCursor%HostNumberCount
		if w.AddressCursor = (w.AddressCursor + 1) % HostNumberCount; !isUsed[hostNumber] {
			return st.GetSubnet(workerIndex) + hostNumber
		}
	}
	return 0
}

func runsContainers(workerSpec *api.WorkerSpec) bool {
	return workerSpec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER
}

// publishRoute updates the directory after the spec of w, which was previous, has been written.
func (st *Store) publishRoute(w *Worker, previous *api.WorkerSpec) {
	if previous == w.Spec || !runsContainers(previous) && !runsContainers(w.Spec) {
		return
	}
	if key := w.Spec.GetKey(); st.subnetOffset == 0 && len(key) >= 2 {
		st.subnetOffset = MaxWorkers + uint32(binary.BigEndian.Uint16(key))
	}
	var record workerpb.DirectoryRoutes
	group := w.Index / routesPerLeaf
	for index, member := range st.Workers.Ascend(group * routesPerLeaf) {
		if index/routesPerLeaf != group {
			break
		}
		if key := member.Spec.GetKey(); runsContainers(member.Spec) {
			record.Routes = append(record.Routes, &workerpb.DirectoryRoute{
				Subnet: st.GetSubnet(index), Address: member.Spec.GetAddress(), KeyPrefix: key[:min(len(key), directory.KeyPrefixLength)],
			})
		}
	}
	routes := st.Trees.Directory.FindNested(directory.RoutesScope).Set(directory.EncodeID(uint64(group)), api.Encode(&record), nil)
	st.Trees.Directory = st.Trees.Directory.Set(directory.RoutesScope, nil, routes)
}
