// Package backfill keeps a manager's event archive equal to the list of segments in its committed state.
package backfill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager/archive"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/replica"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Config holds all that a Backfiller uses of the rest of the manager.
type Config struct {
	Replica *replica.Replica
	States  *statestore.Store
	Archive *archive.Archive
	Network transport.Network
	Logger  *slog.Logger
	// CheckReady returns nil only if the latest state is current.
	CheckReady func() error
	// Throttling is optional. It names the peers that exceed their shares.
	Throttling *fairshare.Monitor
}

// Backfiller copies segments from the peers, and serves their requests for segments.
type Backfiller struct {
	config Config
	// servedBytes is each peer's share of the segments that are sent.
	servedBytes *fairshare.Rate[certificate.PublicKey]
	// segmentStreams maps the index of a manager to its only accepted transport.Stream for segments.
	segmentStreams sync.Map
	// missing is the result of the last check of the archive. The slice is immutable.
	missing atomic.Pointer[[]*statepb.SegmentRecord]
	// unverifiedCount is the number of segments that runVerifier has not reached since the start, or could not read.
	unverifiedCount atomic.Int64
	// requested has a segmentKey for each segment that a peer is being asked for.
	requested sync.Map
}

type segmentKey struct {
	stream     api.EventStream
	lastNumber uint64
}

// New returns a Backfiller.
func New(config Config) *Backfiller {
	limits := fairshare.RateLimits{KeyPerSecond: segmentBytesPerSecond, KeyBurst: segmentBurstBytes}
	b := &Backfiller{
		config:      config,
		servedBytes: fairshare.NewRate[certificate.PublicKey](config.Throttling.NewResource("segment_bytes"), limits),
	}
	b.missing.Store(new([]*statepb.SegmentRecord))
	b.unverifiedCount.Store(1)
	return b
}

// CountMissingSegments returns how many segments the archive lacks, cannot read, or has not verified since the start.
// It is at least 1 while that is unknown, which it is until the manager has caught up.
func (b *Backfiller) CountMissingSegments() int64 {
	// The verifier removes a damaged file before it lowers unverifiedCount, so this order misses none.
	readyError, unverifiedCount, committed := b.config.CheckReady(), b.unverifiedCount.Load(), b.config.States.GetLatest()
	if committed == nil {
		return 1
	}
	missing, err := b.config.Archive.ListMissing(committed.State.ListSegments())
	if err != nil || readyError != nil {
		return max(unverifiedCount+int64(len(missing)), 1)
	}
	return unverifiedCount + int64(len(missing))
}

// Run removes expired segments, and copies those that an installed snapshot skipped or the disk lost or damaged.
//
// Each peer has a goroutine of its own, which waits for no other. A faulty peer therefore delays nothing.
func (b *Backfiller) Run(ctx context.Context) {
	var copiers sync.WaitGroup
	defer copiers.Wait()
	var copySignals [certificate.ManagerCount]wait.Signal
	for index := range copySignals {
		copySignals[index] = wait.NewSignal()
		copiers.Go(func() { b.runCopier(ctx, index, copySignals[index]) })
	}
	copiers.Go(func() { b.runVerifier(ctx) })
	ticker := time.NewTicker(archiveCheckInterval)
	defer ticker.Stop()
	var earlierStreams []*api.StreamInfo
	for {
		select {
		case <-ctx.Done():
			return
		case <-b.config.Archive.Missing:
		case <-ticker.C:
			if err := b.config.Archive.RemoveExpired(earlierStreams); err != nil {
				b.config.Logger.Warn("removing expired event segments failed", "error", err)
			}
			if committed := b.config.States.GetLatest(); committed != nil {
				earlierStreams = committed.State.ListStreams()
			}
		}
		b.checkArchive()
		if len(*b.missing.Load()) == 0 {
			continue
		}
		for _, signal := range copySignals {
			signal.Notify()
		}
		b.config.Archive.Missing.Notify()
		_ = wait.Sleep(ctx, archiveRetryDelay) // The loop checks ctx.
	}
}

// checkArchive updates the list of missing segments.
func (b *Backfiller) checkArchive() {
	committed := b.config.States.GetLatest()
	if committed == nil {
		return
	}
	missing, err := b.config.Archive.ListMissing(committed.State.ListSegments())
	if err != nil {
		b.config.Logger.Warn("listing the event archive failed", "error", err)
	}
	b.missing.Store(&missing)
}

// runCopier asks the manager at index for the missing segments after each signal.
func (b *Backfiller) runCopier(ctx context.Context, index int, signal wait.Signal) {
	for signal.Wait(ctx) {
		status := b.config.Replica.GetStatus()
		if index == status.Index || status.Index < 0 {
			continue
		}
		peer := status.Trust.Current().Set().Managers[index]
		stream, err := link.Dial(ctx, b.config.Network, transport.ChannelArchive, status.Keys.Signing, status.Trust, peer)
		if err != nil {
			b.config.Logger.Debug("dialing a peer's event archive failed", "peer", index, "error", err)
			continue
		}
		err = b.copySegments(ctx, stream)
		if err != nil && ctx.Err() == nil {
			b.config.Logger.Warn("copying event segments from a peer failed", "peer", index, "error", err)
		}
	}
}

// copySegments asks one peer for each missing segment, and closes stream. The segments that another peer is being asked
// for come last, so that the peers' bandwidths add up and none can withhold a segment.
func (b *Backfiller) copySegments(ctx context.Context, stream transport.Stream) error {
	defer stream.Close()
	defer context.AfterFunc(ctx, stream.Close)()
	var postponed []*statepb.SegmentRecord
	for _, record := range *b.missing.Load() {
		key := segmentKey{record.Stream, record.Last.GetNumber()}
		_, isRequested := b.requested.LoadOrStore(key, nil)
		if isRequested {
			postponed = append(postponed, record)
			continue
		}
		err := b.copySegment(stream, record)
		b.requested.Delete(key)
		if err != nil {
			return err
		}
	}
	for _, record := range postponed {
		err := b.copySegment(stream, record)
		if err != nil {
			return err
		}
	}
	return nil
}

// copySegment stores the segment of record, unless the archive has it or the peer lacks it.
func (b *Backfiller) copySegment(stream transport.Stream, record *statepb.SegmentRecord) error {
	if b.config.Archive.HasSegment(record) {
		return nil
	}
	defer time.AfterFunc(requestgroup.Timeout, stream.Close).Stop()
	stream.Send(&statepb.SegmentRequest{Segment: record})
	response := &statepb.SegmentResponse{}
	if _, err := link.ReceiveBounded(stream, response); err != nil || len(response.CompressedSegment) == 0 {
		return err
	}
	return b.config.Archive.AddCompressed(record, response.CompressedSegment)
}

// ServeSegments responds to the requests of a manager of the current set.
func (b *Backfiller) ServeSegments(ctx context.Context, stream transport.Stream) error {
	trust := b.config.Replica.GetStatus().Trust
	peer, isManager := trust.Current().FindIndex(stream.PeerKey())
	err := link.Accept(stream, trust, func() error {
		if !isManager {
			return fmt.Errorf("key %s is not that of one of the %d managers", stream.PeerKey(), certificate.ManagerCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if previous, found := b.segmentStreams.Swap(peer, stream); found {
		previous.(transport.Stream).Close()
	}
	defer b.segmentStreams.CompareAndDelete(peer, stream)
	for b.config.Replica.GetStatus().Trust.Current().Epoch() == trust.Current().Epoch() {
		request := &statepb.SegmentRequest{}
		if _, err := link.ReceiveBounded(stream, request); err != nil {
			return err
		}
		// An empty response says that the segment is missing. A record that the state lacks would make a file look
		// damaged.
		response := &statepb.SegmentResponse{}
		if committed := b.config.States.GetLatest(); committed != nil && committed.State.HasSegment(request.Segment) {
			response.CompressedSegment, _ = b.config.Archive.ReadCompressed(request.Segment, nil)
		}
		cost := float64(len(response.CompressedSegment) + segmentOverheadBytes)
		err := b.servedBytes.ChargeAndWait(ctx, stream.PeerKey(), cost)
		if err != nil {
			return err
		}
		stream.Send(response)
	}
	return errors.New("the epoch of the stream has ended")
}
