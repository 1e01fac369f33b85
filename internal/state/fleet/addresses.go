package fleet

import (
	"encoding/binary"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The addresses of a subnet that tasks get: all but the subnet's own, the gateway's and the broadcast address.
const firstHostNumber, hostNumberCount = 2, directory.SubnetSize - 3

// getSubnet returns the first address of the subnet of a container worker.
func (f *Fleet) getSubnet(workerIndex uint32) uint32 {
	return directory.TaskRange + (f.subnetOffset+workerIndex)%MaxWorkers*directory.SubnetSize
}

// allocateAddress returns the address of a new task, or 0 if it needs none or the subnet is full. It takes the addresses
// in turn, so that an outdated endpoint does not lead to another task.
func (f *Fleet) allocateAddress(workerIndex uint32, taskSpec *api.TaskSpec) uint32 {
	if !taskSpec.IsContainer() || taskSpec.GetContainer().GetHostNetwork() {
		return 0
	}
	w := f.editWorker(workerIndex)
	var isUsed [directory.SubnetSize]bool
	for _, t := range w.tasks {
		isUsed[t.address%directory.SubnetSize] = true
	}
	for range hostNumberCount {
		hostNumber := firstHostNumber + w.addressCursor%hostNumberCount
		if w.addressCursor = (w.addressCursor + 1) % hostNumberCount; !isUsed[hostNumber] {
			return f.getSubnet(workerIndex) + hostNumber
		}
	}
	return 0
}

func runsContainers(workerSpec *api.WorkerSpec) bool {
	return workerSpec.GetRuntime() == api.Runtime_RUNTIME_CONTAINER
}

// publishRoute updates the directory after the spec of w, which was previous, has been written.
func (f *Fleet) publishRoute(w *worker, previous *api.WorkerSpec) {
	if previous == w.spec || !runsContainers(previous) && !runsContainers(w.spec) {
		return
	}
	if key := w.spec.GetKey(); f.subnetOffset == 0 && len(key) >= 2 {
		f.subnetOffset = MaxWorkers + uint32(binary.BigEndian.Uint16(key))
	}
	var record workerpb.DirectoryRoutes
	group := w.index / routesPerLeaf
	for index, member := range f.workers.Ascend(group * routesPerLeaf) {
		if index/routesPerLeaf != group {
			break
		}
		if key := member.spec.GetKey(); runsContainers(member.spec) {
			record.Routes = append(record.Routes, &workerpb.DirectoryRoute{
				Subnet: f.getSubnet(index), Address: member.spec.GetAddress(), KeyPrefix: key[:min(len(key), directory.KeyPrefixLength)],
			})
		}
	}
	routes := f.directory.FindNested(directory.RoutesScope).Set(directory.EncodeID(uint64(group)), api.Encode(&record), nil)
	f.directory = f.directory.Set(directory.RoutesScope, nil, routes)
}
