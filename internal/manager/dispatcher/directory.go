package dispatcher

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	// maxImmediateDirectoryBytes is the size of the proofs up to which a builder sends an update itself, which takes at
	// most about 0.2 ms.
	maxImmediateDirectoryBytes = 32 << 10
	// maxDirectoryPolls bounds the workers whose requests wait for a builder. It is more than the builders serve before
	// those workers ask other managers.
	maxDirectoryPolls = 1 << 14
)

// directoryPoll stands for worker.unreadDirectoryRequest in Dispatcher.directoryPolls.
type directoryPoll struct {
	worker   *workerStream
	requests requestgroup.Group
}

// startDirectoryRequest passes request to a builder, because the caller may be the one goroutine of a trunk, whose
// heartbeats must not wait for proofs. A newer request replaces one that waits.
func (d *Dispatcher) startDirectoryRequest(worker *workerStream, request *workerpb.DirectoryRequest, requests requestgroup.Group) error {
	if count, size := len(request.Queries), request.SizeVT(); count > directory.MaxQueries || size > maxDirectoryRequestBytes {
		return fmt.Errorf("the directory request has %d queries and %d bytes, limits %d and %d",
			count, size, directory.MaxQueries, maxDirectoryRequestBytes)
	}
	if worker.unreadDirectoryRequest.Swap(request) != nil {
		return nil
	}
	select {
	case d.directoryPolls <- directoryPoll{worker, requests}:
	default:
		d.config.Metrics.QueuedDirectoryRequests.Inc()
		worker.unreadDirectoryRequest.Store(nil)
	}
	return nil
}

// runDirectoryBuilders responds to directory requests on at most half of the processors, until ctx ends.
func (d *Dispatcher) runDirectoryBuilders(ctx context.Context) {
	var builders sync.WaitGroup
	defer builders.Wait()
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		builders.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case poll := <-d.directoryPolls:
					d.handleDirectoryPoll(poll)
				}
			}
		})
	}
}

// handleDirectoryPoll does not block. A request that is large or above a rate continues on a goroutine of its own.
func (d *Dispatcher) handleDirectoryPoll(poll directoryPoll) {
	defer panics.Recover(nil)
	worker, request := poll.worker, poll.worker.unreadDirectoryRequest.Swap(nil)
	if d.tryImmediateDirectoryUpdate(worker, request) {
		return
	}
	d.config.Metrics.QueuedDirectoryRequests.Inc()
	isWaiting := worker.directoryRequest.Swap(request) != nil
	if !isWaiting && !poll.requests.TryStart(func(ctx context.Context) { d.serveDirectoryRequest(ctx, worker) }) {
		worker.directoryRequest.Store(nil)
	}
}

// tryImmediateDirectoryUpdate reports whether it has responded to request, or found that it needs no response.
func (d *Dispatcher) tryImmediateDirectoryUpdate(worker *workerStream, request *workerpb.DirectoryRequest) (isServed bool) {
	committed, key, now := d.config.States.GetLatest(), worker.stream.PeerKey(), time.Now()
	response := directory.NewResponse(getDirectorySource(worker, committed), request)
	defer response.Release()
	if response.IsEmpty() {
		return true
	}
	if worker.directoryRequest.Load() != nil || d.resources.directoryBytes.GetDelay(key, now) > 0 || !d.hasDirectoryCapacity(now) {
		return false
	}
	proofs, isSmall := response.BuildSmallProofs(maxImmediateDirectoryBytes)
	if size := float64(d.sendDirectoryUpdate(worker, committed, proofs)); size > 0 {
		d.resources.directoryBytes.Charge(key, size, now)
	}
	return isSmall
}

// serveDirectoryRequest responds to worker.directoryRequest, or drops it after directoryRequestTimeout.
func (d *Dispatcher) serveDirectoryRequest(ctx context.Context, worker *workerStream) {
	queueContext, cancel := context.WithTimeout(ctx, directoryRequestTimeout)
	defer cancel()
	key, isTaken := worker.stream.PeerKey(), false
	_ = d.resources.directoryBytes.Run(queueContext, key, func() (size float64) {
		_ = d.resources.directorySlots.Run(queueContext, key, func() {
			isTaken = true
			committed, request := d.config.States.GetLatest(), worker.directoryRequest.Swap(nil)
			response := directory.NewResponse(getDirectorySource(worker, committed), request)
			size = float64(d.sendDirectoryUpdate(worker, committed, response.BuildProofs()))
			response.Release()
			// Closing the stream must not free the slot before the link has carried the update.
			d.waitForDirectoryCapacity(context.WithoutCancel(ctx))
		})
		return size
	})
	if !isTaken {
		worker.directoryRequest.Store(nil)
	}
}

// getDirectorySource returns the zero value if committed must not be served to worker.
func getDirectorySource(worker *workerStream, committed *statestore.Committed) directory.Source {
	if !worker.canReceiveAssignment(committed) {
		return directory.Source{}
	}
	fleet := committed.State.Fleet()
	root, _ := fleet.GetDirectory()
	return directory.Source{Root: root, Fleet: fleet, WorkerIndex: worker.index, WorkerKey: worker.stream.PeerKey()}
}

// sendDirectoryUpdate sends proofs of the directory in committed. It returns the size of the update, or 0 without proofs.
func (d *Dispatcher) sendDirectoryUpdate(worker *workerStream, committed *statestore.Committed, proofs []*workerpb.DirectoryProof) int {
	if len(proofs) == 0 {
		return 0
	}
	update := newDirectoryUpdate(committed)
	update.Proofs = proofs
	size := update.SizeVT()
	worker.stream.Send(&workerpb.WorkerResponse{Directory: update, Probe: d.recordDirectoryUpdate(worker.index, size)})
	d.config.Metrics.DirectoryBytes.Add(float64(size))
	return size
}

// newDirectoryUpdate returns an update without proofs.
func newDirectoryUpdate(committed *statestore.Committed) *workerpb.DirectoryUpdate {
	root, path := committed.State.Fleet().GetDirectory()
	hash := root.GetHash()
	return &workerpb.DirectoryUpdate{Certificate: committed.Certificate, Root: hash[:], Path: path}
}
