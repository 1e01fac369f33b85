package dispatcher

import (
	"cmp"
	"maps"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// portKey identifies a port of a worker's machine.
type portKey struct {
	number uint32
	isUDP  bool
}

// unservedPortTable holds the last workerpb.UnservedPorts of each open stream. It is no part of the state, because a commit could follow
// the end of the wait for a deploy. The zero value is empty.
type unservedPortTable struct {
	mutex sync.Mutex
	// isHeld has api.UnservedPort.IsHeld by port and stream.
	isHeld   map[portKey]map[*workerStream]bool
	byStream map[*workerStream][]portKey
}

// replace sets the ports of worker. The end of its stream passes nil.
func (t *unservedPortTable) replace(worker *workerStream, ports []*api.UnservedPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isHeld == nil {
		t.isHeld, t.byStream = map[portKey]map[*workerStream]bool{}, map[*workerStream][]portKey{}
	}
	for _, key := range t.byStream[worker] {
		if delete(t.isHeld[key], worker); len(t.isHeld[key]) == 0 {
			delete(t.isHeld, key)
		}
	}
	delete(t.byStream, worker)
	for _, port := range ports[:min(len(ports), workerpb.MaxUnservedPorts)] {
		key := portKey{port.GetNumber(), port.GetIsUdp()}
		if t.isHeld[key] == nil {
			t.isHeld[key] = map[*workerStream]bool{}
		}
		t.isHeld[key][worker], t.byStream[worker] = port.GetIsHeld(), append(t.byStream[worker], key)
	}
}

// list returns at most api.MaxListedUnservedPorts entries for the ports of a service. A host port counts only on the workers in taskIDs,
// because other services may publish it elsewhere.
func (t *unservedPortTable) list(
	ports []*api.Port, taskIDs map[uint32][]uint64, getWorkerName func(index uint32) string,
) (unserved []*api.UnservedPort, examinedCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, port := range ports {
		key := portKey{cmp.Or(port.Ingress, port.Published), port.Protocol == "udp"}
		examinedCount += len(t.isHeld[key])
		// The order makes the managers agree on which workers they omit.
		for _, worker := range slices.SortedFunc(maps.Keys(t.isHeld[key]), func(a, b *workerStream) int { return cmp.Compare(a.index, b.index) }) {
			if port.Ingress == 0 && (port.Published == 0 || taskIDs[worker.index] == nil) {
				continue
			}
			unserved = append(unserved, &api.UnservedPort{
				Number: key.number, IsUdp: key.isUDP, IsHeld: t.isHeld[key][worker], Worker: getWorkerName(worker.index),
			})
			if len(unserved) == api.MaxListedUnservedPorts {
				return unserved, examinedCount
			}
		}
	}
	return unserved, examinedCount
}
