package concentrator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// directoryReplica responds to workers' polls from a copy of the manager's directory, for the duration of one trunk.
//
// It works in rounds. A round asks the manager for the changes of the directory and of the workers' networks (readers.go). A poll
// is served at once, unless the replica lacks its worker's networks or is too old for it. It then waits for a round.
type directoryReplica struct {
	*pollResources
	logger *slog.Logger
	// version is nil while the manager must respond to the polls.
	version atomic.Pointer[directoryVersion]

	pollSignal wait.Signal
	mutex      sync.Mutex
	// waitingReaders holds each reader with a waitingRequest once.
	waitingReaders []*directoryReader
	// trackedReaders holds each reader with isTracked under its worker's index.
	trackedReaders map[uint32]*directoryReader

	smallPolls chan poll
	// largePolls holds each reader with a largeRequest once.
	largePolls chan *directoryReader
}

// directoryVersion is the directory of one block.
type directoryVersion struct {
	root       *directory.Node
	height     uint64
	receivedAt time.Time
	// header has all fields of an update but the proofs.
	header *workerpb.DirectoryUpdate
}

func newDirectoryReplica(resources *pollResources, logger *slog.Logger) *directoryReplica {
	return &directoryReplica{
		pollResources: resources, logger: logger, pollSignal: wait.NewSignal(), trackedReaders: map[uint32]*directoryReader{},
		smallPolls: make(chan poll, maxQueuedPolls), largePolls: make(chan *directoryReader, maxRoundPolls),
	}
}

// run serves until ctx ends. After a failure of its stream on link, it begins again with an empty copy.
func (r *directoryReplica) run(ctx context.Context, link *trunk.Trunk, ownKey certificate.PublicKey) {
	var builders sync.WaitGroup
	defer builders.Wait()
	r.startBuilders(ctx, &builders)
	for {
		err := r.runRounds(ctx, link, ownKey)
		r.version.Store(nil)
		r.untrackReaders()
		if wait.Sleep(ctx, replicaRetryInterval) != nil {
			return
		}
		r.logger.Warn("the replica of the directory has failed; the manager has responded to the polls meanwhile", "error", err)
	}
}

func (r *directoryReplica) runRounds(ctx context.Context, link *trunk.Trunk, ownKey certificate.PublicKey) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	receiver := &replicaReceiver{responses: make(chan *workerpb.ReplicaUpdate, 1), cancel: cancel}
	stream, err := link.Open(ownKey, nil, receiver)
	if err != nil {
		return err
	}
	defer stream.Close()
	for version := new(directoryVersion); ; {
		startedAt, polls := time.Now(), r.takeWaitingPolls()
		request, requested := newReplicaRequest(polls)
		stream.Send(request)
		var response *workerpb.ReplicaUpdate
		select {
		case response = <-receiver.responses:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if response.Header == nil {
			r.version.Store(nil)
			r.untrackReaders()
			_ = wait.Sleep(ctx, replicaRetryInterval)
			continue
		}
		if version, err = applyResponse(version.root, response, len(requested)); err != nil {
			return err
		}
		if err = r.applyNetworks(response, requested); err != nil {
			return err
		}
		r.version.Store(version)
		// A manager that sends network changes sets the pace itself.
		if r.dispatchPolls(ctx, polls); !response.HasNetworkChanges {
			_ = wait.Sleep(ctx, streampb.ReplicaInterval-time.Since(startedAt))
			if !r.pollSignal.Wait(ctx) {
				return context.Cause(ctx)
			}
		}
	}
}

// newReplicaRequest returns the request for the round of polls, and the readers whose networks it asks for.
func newReplicaRequest(polls []poll) (_ *workerpb.ReplicaRequest, requested []*directoryReader) {
	request := &workerpb.ReplicaRequest{AcceptsNetworkChanges: true}
	for _, p := range polls {
		if key := p.reader.sender.stream.PeerKey(); !p.reader.isTracked.Load() {
			requested, request.Readers = append(requested, p.reader), append(request.Readers, &workerpb.ReplicaReader{WorkerKey: key[:]})
		}
	}
	return request, requested
}

// applyResponse returns the version that follows the directory previous. The workers verify the certificate.
func applyResponse(previous *directory.Node, response *workerpb.ReplicaUpdate, readerCount int) (*directoryVersion, error) {
	receivedAt := time.Now()
	checkpoint, err := certificate.DecodeCheckpoint(response.Header.GetCertificate().GetCheckpoint())
	if err != nil {
		return nil, err
	}
	if len(response.Header.Root) != len(certificate.Hash{}) || len(response.Readers) != readerCount {
		return nil, fmt.Errorf("the response has a root of %d bytes and %d readers, expected a hash and %d",
			len(response.Header.Root), len(response.Readers), readerCount)
	}
	root, err := directory.ApplyDiff(previous, response.Diff, certificate.Hash(response.Header.Root), checkpoint.Height)
	return &directoryVersion{root: root, height: checkpoint.Height, receivedAt: receivedAt, header: response.Header}, err
}

// replicaReceiver joins the parts of each response.
type replicaReceiver struct {
	responses chan *workerpb.ReplicaUpdate
	cancel    context.CancelCauseFunc
	// joined holds the diffs, the network changes and the readers of the parts so far.
	joined workerpb.ReplicaUpdate
}

// HandleMessage implements trunk.Handler.
func (r *replicaReceiver) HandleMessage(message transport.Encoded) {
	part := &workerpb.ReplicaUpdate{}
	if err := part.UnmarshalVT(message.Data); err != nil {
		r.cancel(err)
		return
	}
	r.joined.Diff, r.joined.Readers = append(r.joined.Diff, part.Diff...), append(r.joined.Readers, part.Readers...)
	r.joined.NetworkChanges = append(r.joined.NetworkChanges, part.NetworkChanges...)
	if !part.IsLast {
		return
	}
	part.Diff, part.NetworkChanges, part.Readers = r.joined.Diff, r.joined.NetworkChanges, r.joined.Readers
	r.joined.Reset()
	select {
	case r.responses <- part:
	default:
		r.cancel(errors.New("the manager has sent a response without a request"))
	}
}

// HandleEnd implements trunk.Handler.
func (r *replicaReceiver) HandleEnd(cause error) { r.cancel(cause) }
