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

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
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
}

// Backfiller copies segments from the peers, and serves their requests for segments.
type Backfiller struct {
	config Config
	// segmentLimiters count the bytes of the segments sent to each manager.
	segmentLimiters [certificate.ManagerCount]*rate.Limiter
	// segmentStreams maps the index of a manager to its only accepted transport.Stream for segments.
	segmentStreams sync.Map
	// missingSegments is the result of the last check of the archive.
	missingSegments atomic.Int64
}

// New returns a Backfiller.
func New(config Config) *Backfiller {
	b := &Backfiller{config: config}
	for index := range b.segmentLimiters {
		b.segmentLimiters[index] = rate.NewLimiter(segmentBytesPerSecond, segmentBurstBytes)
	}
	return b
}

// CountMissingSegments returns how many segments the archive lacked at the last check.
func (b *Backfiller) CountMissingSegments() int64 { return b.missingSegments.Load() }

// Run removes expired segments, and copies those that an installed snapshot skipped or the disk lost.
func (b *Backfiller) Run(ctx context.Context) {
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
				streams := committed.State.ListStreams()
				earlierStreams = streams[:]
			}
		}
		if committed := b.config.States.GetLatest(); committed != nil {
			missing, err := b.config.Archive.ListMissing(committed.State.ListSegments())
			if err != nil {
				b.config.Logger.Warn("listing the event archive failed", "error", err)
			}
			if b.missingSegments.Store(int64(len(missing))); len(missing) > 0 {
				b.copySegments(ctx, missing)
				b.config.Archive.Missing.Notify()
				_ = wait.Sleep(ctx, archiveRetryDelay) // The loop checks ctx.
			}
		}
	}
}

// copySegments asks all peers at once, each for the next segment that none has been asked for. What a peer does not
// deliver is then offered to every peer, so that a faulty one can only delay it by requestgroup.Timeout. The last peer
// gets lastPeerTimeout, so that a faulty one cannot postpone the next attempt with peers that have failed.
func (b *Backfiller) copySegments(ctx context.Context, missing []*statepb.SegmentRecord) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	status := b.config.Replica.GetStatus()
	queue := make(chan *statepb.SegmentRecord, len(missing))
	for _, record := range missing {
		queue <- record
	}
	close(queue)
	var peers sync.WaitGroup
	var finishedCount atomic.Int32
	for index, peer := range status.Trust.Current().Set().Managers {
		if index == status.Index || status.Index < 0 {
			continue
		}
		peers.Go(func() {
			defer func() {
				if finishedCount.Add(1) == peerCount-1 {
					time.AfterFunc(lastPeerTimeout, cancel)
				}
			}()
			stream, err := link.Dial(ctx, b.config.Network, transport.ChannelArchive, status.Keys.Signing, status.Trust, peer)
			if err != nil {
				b.config.Logger.Debug("dialing a peer's event archive failed", "peer", index, "error", err)
				return
			}
			defer stream.Close()
			defer context.AfterFunc(ctx, stream.Close)()
			for record := range queue {
				if err = b.copySegment(stream, record); err != nil {
					break
				}
			}
			for _, record := range missing {
				if err == nil && !b.config.Archive.HasSegment(record) {
					err = b.copySegment(stream, record)
				}
			}
			if err != nil && ctx.Err() == nil {
				b.config.Logger.Warn("copying event segments from a peer failed", "peer", index, "error", err)
			}
		})
	}
	peers.Wait()
}

// copySegment stores the segment of record, unless the peer lacks it.
func (b *Backfiller) copySegment(stream transport.Stream, record *statepb.SegmentRecord) error {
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
		if err := b.segmentLimiters[peer].WaitN(ctx, len(response.CompressedSegment)+segmentOverheadBytes); err != nil {
			return err
		}
		stream.Send(response)
	}
	return errors.New("the epoch of the stream has ended")
}
