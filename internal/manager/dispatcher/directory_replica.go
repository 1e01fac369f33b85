package dispatcher

import (
	"bytes"
	"context"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// maxReplicaPartBytes keeps each workerpb.ReplicaUpdate far below the limit of a message.
const maxReplicaPartBytes = 1 << 20

var networksDigestSeed = maphash.MakeSeed()

// replicaSource keeps one concentrator's replica of the directory current, and its copies of the workers' networks. Its cost
// depends on the changes of those two, and not on the polls.
type replicaSource struct {
	dispatcher *Dispatcher
	stream     sender
	epoch      uint64
	requests   chan replicaRequest
	cancel     context.CancelFunc
	// sentRoot is the directory that the replica has after the last response.
	sentRoot *directory.Node
	// sentSnapshot is that of the last response, or nil if that had no header or no network changes.
	sentSnapshot *replicaSnapshot
	// snapshotNumber is that of the last response, with or without a header.
	snapshotNumber uint64
	// readerIndexes has the workers whose networks a response has stated. The replica gets only their changes.
	readerIndexes map[uint32]bool
}

// replicaRequest is an encoded workerpb.ReplicaRequest, with the number of the last snapshot before its arrival.
type replicaRequest struct {
	encoded        []byte
	snapshotNumber uint64
}

// startReplicaSource serves stream on a goroutine of group, until it ends.
func (d *Dispatcher) startReplicaSource(ctx context.Context, stream *trunk.Stream, epoch uint64, group *sync.WaitGroup) trunk.Handler {
	s := &replicaSource{dispatcher: d, stream: stream, epoch: epoch, requests: make(chan replicaRequest, streampb.MaxReplicaRequests), readerIndexes: map[uint32]bool{}}
	if d.config.InterceptStream != nil {
		s.stream = d.config.InterceptStream(stream)
	}
	ctx, s.cancel = context.WithCancel(ctx)
	group.Go(func() {
		defer s.stream.Close()
		defer d.replicaSnapshots.releaseLatest()
		for err := error(nil); err == nil; {
			select {
			case <-ctx.Done():
				return
			case request := <-s.requests:
				err = panics.Call(func() error { return s.serveRequest(ctx, request) })
			}
		}
	})
	return s
}

// HandleMessage implements trunk.Handler.
func (s *replicaSource) HandleMessage(message transport.Encoded) {
	select {
	case s.requests <- replicaRequest{bytes.Clone(message.Data), s.dispatcher.replicaSnapshots.getNumber()}:
	default:
		s.cancel()
	}
}

// HandleEnd implements trunk.Handler.
func (s *replicaSource) HandleEnd(error) { s.cancel() }

func (s *replicaSource) serveRequest(ctx context.Context, received replicaRequest) (err error) {
	request := &workerpb.ReplicaRequest{}
	if err = api.DecodeBounded(received.encoded, request); err != nil {
		return err
	}
	snapshot := &replicaSnapshot{committed: s.dispatcher.config.States.GetLatest()}
	if request.AcceptsNetworkChanges {
		snapshot, err = s.dispatcher.replicaSnapshots.waitForNext(ctx, s.dispatcher.config.States, max(s.snapshotNumber, received.snapshotNumber))
		if err != nil {
			return err
		}
		s.snapshotNumber = snapshot.number
	}
	committed := snapshot.committed
	root, _ := committed.State.Fleet().GetDirectory()
	if root == nil || !committed.CanServeReads() || committed.Checkpoint.Epoch != s.epoch {
		s.sentSnapshot = nil
		s.sendPart(&workerpb.ReplicaUpdate{IsLast: true})
		return nil
	}
	changes := s.getChanges(snapshot, root)
	if s.sentRoot, s.sentSnapshot = root, nil; request.AcceptsNetworkChanges {
		s.sentSnapshot = snapshot
	}
	part := &workerpb.ReplicaUpdate{Diff: changes.diff, NetworkChanges: directory.FilterNetworkChanges(changes.networkChanges, s.readerIndexes)}
	for ; len(part.Diff) > maxReplicaPartBytes; part.Diff = part.Diff[maxReplicaPartBytes:] {
		s.sendPart(&workerpb.ReplicaUpdate{Diff: part.Diff[:maxReplicaPartBytes]})
	}
	for ; len(part.NetworkChanges) > maxReplicaPartBytes; part.NetworkChanges = part.NetworkChanges[maxReplicaPartBytes:] {
		s.sendPart(&workerpb.ReplicaUpdate{NetworkChanges: part.NetworkChanges[:maxReplicaPartBytes]})
	}
	readerBytes := 0
	for _, reader := range request.Readers {
		if completeReader(reader, committed); !request.AcceptsNetworkChanges {
			reader.Networks = slices.Compact(reader.Networks)
		} else if reader.NetworksDigest != 0 {
			s.readerIndexes[reader.WorkerIndex] = true
		}
		part.Readers = append(part.Readers, reader)
		if readerBytes += reader.SizeVT(); readerBytes > maxReplicaPartBytes {
			s.sendPart(part)
			part, readerBytes = &workerpb.ReplicaUpdate{}, 0
		}
	}
	part.IsLast, part.Header, part.HasNetworkChanges = true, newDirectoryUpdate(committed), request.AcceptsNetworkChanges
	s.sendPart(part)
	return nil
}

// getChanges returns the changes from the last response to snapshot, whose directory is root. They must not be modified.
func (s *replicaSource) getChanges(snapshot *replicaSnapshot, root *directory.Node) replicaChanges {
	if s.sentSnapshot == nil {
		return replicaChanges{diff: directory.EncodeDiff(s.sentRoot, root)}
	}
	encodeChanges := func() replicaChanges {
		networkChanges := snapshot.committed.State.Fleet().EncodeNetworkChanges(s.sentSnapshot.committed.State.Fleet())
		return replicaChanges{directory.EncodeDiff(s.sentRoot, root), networkChanges}
	}
	if snapshot.number != s.sentSnapshot.number+1 {
		return encodeChanges()
	}
	snapshot.encodeOnce.Do(func() { snapshot.changes = encodeChanges() })
	return snapshot.changes
}

func (s *replicaSource) sendPart(part *workerpb.ReplicaUpdate) {
	s.dispatcher.config.Metrics.DirectoryBytes.Add(float64(part.SizeVT()))
	s.stream.Send(part)
}

// completeReader turns reader from an element of a request into that of its response.
func completeReader(reader *workerpb.ReplicaReader, committed *statestore.Committed) {
	var key certificate.PublicKey
	copy(key[:], reader.WorkerKey)
	knownDigest, fleet := reader.NetworksDigest, committed.State.Fleet()
	reader.Reset()
	index, isMember := fleet.FindWorkerByKey(key)
	if !isMember {
		return
	}
	reader.WorkerIndex = index
	for network := range fleet.ListWorkerNetworks(index) {
		reader.NetworksDigest += maphash.String(networksDigestSeed, network)
	}
	if reader.NetworksDigest |= 1; reader.NetworksDigest != knownDigest {
		reader.Networks = slices.Sorted(fleet.ListWorkerNetworks(index))
	}
}
