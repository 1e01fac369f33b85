package concentrator

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// directoryReader is the state of one worker's stream at a replica. A newer poll replaces one that waits.
type directoryReader struct {
	sender updateSender
	// waitingRequest waits for a round, and the other two for a builder of small or of large updates.
	waitingRequest, smallRequest, largeRequest atomic.Pointer[workerpb.DirectoryRequest]
	// networks is nil while the worker may read nothing. It changes before the replica's version does.
	networks atomic.Pointer[workerNetworks]
	// isTracked is set while the manager's network changes keep networks current.
	isTracked atomic.Bool

	// directoryReplica.mutex guards these.
	workerIndex uint32
	isClosed    bool
}

// workerNetworks is the directory.Fleet of one worker, for requests that name no task. It is immutable.
type workerNetworks []string

func (n *workerNetworks) ListWorkerNetworks(uint32) iter.Seq[string] { return slices.Values(*n) }

func (*workerNetworks) FindTaskOwner(directory.Query) (_ directory.Query, found bool) {
	return directory.Query{}, false
}

// applyNetworks gives the tracked readers the network changes of response, and then requested, the readers of its request, their networks.
func (r *directoryReplica) applyNetworks(response *workerpb.ReplicaUpdate, requested []*directoryReader) error {
	if !response.HasNetworkChanges {
		r.untrackReaders()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := directory.VisitNetworkChanges(response.NetworkChanges, r.applyNetworkChangeLocked); err != nil {
		return err
	}
	for index, reader := range requested {
		permission := response.Readers[index]
		// Two rounds in progress can have asked for one reader.
		if reader.isTracked.Load() {
			continue
		}
		if permission.NetworksDigest == 0 {
			reader.networks.Store(nil)
			continue
		}
		reader.networks.Store(new(workerNetworks(permission.Networks)))
		if response.HasNetworkChanges && !reader.isClosed {
			// An earlier stream of the worker can still be open.
			r.untrackReaderLocked(permission.WorkerIndex)
			reader.workerIndex, r.trackedReaders[permission.WorkerIndex] = permission.WorkerIndex, reader
			reader.isTracked.Store(true)
		}
	}
	return nil
}

func (r *directoryReplica) applyNetworkChangeLocked(workerIndex uint32, encoded []byte) error {
	reader := r.trackedReaders[workerIndex]
	if reader == nil {
		return nil
	}
	change := &workerpb.NetworkChange{}
	if err := change.UnmarshalVT(encoded); err != nil {
		return err
	}
	if change.IsWorkerRemoved {
		r.untrackReaderLocked(workerIndex)
		return nil
	}
	networks := slices.Concat(*reader.networks.Load(), change.AddedNetworks)
	for _, removed := range change.RemovedNetworks {
		if index := slices.Index(networks, removed); index >= 0 {
			networks[index] = networks[len(networks)-1]
			networks = networks[:len(networks)-1]
		}
	}
	reader.networks.Store(&networks)
	return nil
}

// untrackReaders makes the next poll of each worker wait until the manager has stated its networks.
func (r *directoryReplica) untrackReaders() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for workerIndex := range r.trackedReaders {
		r.untrackReaderLocked(workerIndex)
	}
}

func (r *directoryReplica) untrackReaderLocked(workerIndex uint32) {
	if reader := r.trackedReaders[workerIndex]; reader != nil {
		delete(r.trackedReaders, workerIndex)
		reader.isTracked.Store(false)
		reader.networks.Store(nil)
	}
}

// closeReader forgets reader, whose stream has ended.
func (r *directoryReplica) closeReader(reader *directoryReader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if reader.isClosed = true; reader.isTracked.Load() {
		r.untrackReaderLocked(reader.workerIndex)
	}
}
