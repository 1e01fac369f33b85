package concentrator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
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

	// isLagging is set while the last round has taken more than maxRoundDuration. The heartbeats' replies then wait on the trunk too.
	isLagging atomic.Bool
	// laggingPollCount counts the polls that have arrived meanwhile.
	laggingPollCount atomic.Uint64

	pollSignal wait.Signal
	mutex      sync.Mutex
	// waitingReaders holds each reader with a waitingRequest once.
	waitingReaders []*directoryReader
	// trackedReaders holds each reader with isTracked under its worker's index.
	trackedReaders map[uint32]*directoryReader

	// smallPolls holds each reader with a smallRequest once, and largePolls each with a largeRequest.
	smallPolls, largePolls chan *directoryReader
	scopes                 *currentScopes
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
		smallPolls: make(chan *directoryReader, maxRoundPolls), largePolls: make(chan *directoryReader, maxRoundPolls), scopes: newCurrentScopes(),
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
	receiver := &replicaReceiver{responses: make(chan *workerpb.ReplicaUpdate, streampb.MaxReplicaRequests), cancel: cancel}
	stream, err := link.Open(ownKey, nil, receiver)
	if err != nil {
		return err
	}
	defer stream.Close()
	// rounds holds those in progress, oldest first.
	var rounds []round
	for version, roundCount := new(directoryVersion), 1; ; {
		for len(rounds) < roundCount {
			rounds = append(rounds, startRound(stream, r.takeWaitingPolls()))
		}
		var response *workerpb.ReplicaUpdate
		select {
		case response = <-receiver.responses:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		finished := rounds[0]
		rounds = slices.Delete(rounds, 0, 1)
		r.isLagging.Store(time.Since(finished.startedAt) > maxRoundDuration)
		if response.Header == nil {
			r.version.Store(nil)
			r.untrackReaders()
		} else if version, err = r.finishRound(finished, version.root, response); err != nil {
			return err
		}
		for index := range rounds {
			rounds[index].polls = slices.DeleteFunc(rounds[index].polls, r.tryStartPoll)
		}
		switch roundCount = 1; {
		case response.HasNetworkChanges:
			// Such a manager sets the pace. With requests in advance, the pace does not depend on the round trip.
			roundCount = streampb.MaxReplicaRequests
		case len(rounds) > 0:
		case response.Header == nil:
			// The first poll shows that the directory has come into being.
			_ = wait.Sleep(ctx, streampb.ReplicaInterval)
			select {
			case <-r.pollSignal:
			case <-time.After(replicaRetryInterval):
			case <-ctx.Done():
			}
		default:
			_ = wait.Sleep(ctx, streampb.ReplicaInterval-time.Since(finished.startedAt))
			r.pollSignal.Wait(ctx)
		}
	}
}

// round is one request to the manager.
type round struct {
	startedAt time.Time
	// polls wait for the response, which has the networks of requested.
	polls     []poll
	requested []*directoryReader
}

func startRound(stream *trunk.Stream, polls []poll) round {
	started, request := round{startedAt: time.Now(), polls: polls}, &workerpb.ReplicaRequest{AcceptsNetworkChanges: true}
	for _, p := range polls {
		if !p.reader.isTracked.Load() {
			key := p.reader.sender.stream.PeerKey()
			started.requested, request.Readers = append(started.requested, p.reader), append(request.Readers, &workerpb.ReplicaReader{WorkerKey: key[:]})
		}
	}
	stream.Send(request)
	return started
}

// finishRound applies response to the directory previous, and passes the polls that the manager permits to the builders.
func (r *directoryReplica) finishRound(finished round, previous *directory.Node, response *workerpb.ReplicaUpdate) (*directoryVersion, error) {
	version, err := applyResponse(previous, response, len(finished.requested))
	if err == nil {
		err = r.applyNetworks(response, finished.requested)
	}
	if err != nil {
		return nil, err
	}
	r.scopes.setDirectory(version.root)
	r.version.Store(version)
	for _, p := range finished.polls {
		if p.reader.networks.Load() != nil {
			r.queuePoll(p, &p.reader.smallRequest, r.smallPolls)
		}
	}
	return version, nil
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
