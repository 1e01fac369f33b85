package dispatcher

import (
	"maps"
	"slices"
	"sync"
)

// workerRegistry holds the newest stream of each worker.
type workerRegistry struct {
	mutex   sync.RWMutex
	streams map[uint32]*workerStream

	unservedPorts unservedPortTable
}

func newWorkerRegistry() *workerRegistry { return &workerRegistry{streams: map[uint32]*workerStream{}} }

func (r *workerRegistry) add(worker *workerStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if previous := r.streams[worker.index]; previous != nil {
		previous.stream.Close()
	}
	r.streams[worker.index] = worker
}

func (r *workerRegistry) remove(worker *workerStream) {
	r.unservedPorts.replace(worker, nil)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.streams[worker.index] == worker {
		delete(r.streams, worker.index)
	}
}

func (r *workerRegistry) find(index uint32) *workerStream {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.streams[index]
}

func (r *workerRegistry) list() []*workerStream {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return slices.Collect(maps.Values(r.streams))
}

func (r *workerRegistry) count() int {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.streams)
}
