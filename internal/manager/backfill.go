package manager

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// runArchiveLoop removes expired segments, and copies those that an installed snapshot skipped or the disk lost.
func (m *Manager) runArchiveLoop(ctx context.Context) {
	ticker := time.NewTicker(archiveCheckInterval)
	defer ticker.Stop()
	var earlierStreams []*api.StreamInfo
	for {
		select {
		case <-ctx.Done():
			return
		case <-m.archive.Missing:
		case <-ticker.C:
			if err := m.archive.RemoveExpired(earlierStreams); err != nil {
				m.config.Logger.Warn("removing expired event segments failed", "error", err)
			}
			if committed := m.history.getLatest(); committed != nil {
				streams := committed.state.ListStreams()
				earlierStreams = streams[:]
			}
		}
		if committed := m.history.getLatest(); committed != nil {
			missing, err := m.archive.ListMissing(committed.state.ListSegments())
			if err != nil {
				m.config.Logger.Warn("listing the event archive failed", "error", err)
			}
			if m.metrics.missingSegments.Store(int64(len(missing))); len(missing) > 0 {
				m.copySegments(ctx, missing)
				m.archive.Missing.Notify()
				_ = wait.Sleep(ctx, archiveRetryDelay) // The loop checks ctx.
			}
		}
	}
}

// copySegments asks all peers at once, each for the next segment that none has been asked for. What a peer does not
// deliver is then offered to every peer, so that a faulty one can only delay it by requestTimeout.
func (m *Manager) copySegments(ctx context.Context, missing []*statepb.SegmentRecord) {
	status := m.replica.GetStatus()
	queue := make(chan *statepb.SegmentRecord, len(missing))
	for _, record := range missing {
		queue <- record
	}
	close(queue)
	var peers sync.WaitGroup
	for index, peer := range status.Trust.Current().Set().Managers {
		if index == status.Index || status.Index < 0 {
			continue
		}
		peers.Go(func() {
			stream, err := link.Dial(ctx, m.config.Network, transport.ChannelArchive, status.Keys.Signing, status.Trust, peer)
			if err != nil {
				m.config.Logger.Debug("dialing a peer's event archive failed", "peer", index, "error", err)
				return
			}
			defer stream.Close()
			defer context.AfterFunc(ctx, stream.Close)()
			for record := range queue {
				if err = m.copySegment(stream, record); err != nil {
					break
				}
			}
			for _, record := range missing {
				if err == nil && !m.archive.HasSegment(record) {
					err = m.copySegment(stream, record)
				}
			}
			if err != nil && ctx.Err() == nil {
				m.config.Logger.Warn("copying event segments from a peer failed", "peer", index, "error", err)
			}
		})
	}
	peers.Wait()
}

// copySegment stores the segment of record, unless the peer lacks it.
func (m *Manager) copySegment(stream transport.Stream, record *statepb.SegmentRecord) error {
	defer time.AfterFunc(requestTimeout, stream.Close).Stop()
	stream.Send(&statepb.SegmentRequest{Segment: record})
	response := &statepb.SegmentResponse{}
	if _, err := link.ReceiveBounded(stream, response); err != nil || len(response.CompressedSegment) == 0 {
		return err
	}
	return m.archive.AddCompressed(record, response.CompressedSegment)
}

// serveSegments answers the requests of a manager of the current set.
func (m *Manager) serveSegments(ctx context.Context, stream transport.Stream) error {
	trust := m.replica.GetStatus().Trust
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
	if previous, found := m.segmentStreams.Swap(peer, stream); found {
		previous.(transport.Stream).Close()
	}
	defer m.segmentStreams.CompareAndDelete(peer, stream)
	for m.replica.GetStatus().Trust.Current().Epoch() == trust.Current().Epoch() {
		request := &statepb.SegmentRequest{}
		if _, err := link.ReceiveBounded(stream, request); err != nil {
			return err
		}
		// An empty response says that the segment is missing. A record that the state lacks would make a file look damaged.
		response := &statepb.SegmentResponse{}
		if committed := m.history.getLatest(); committed != nil && committed.state.HasSegment(request.Segment) {
			response.CompressedSegment, _ = m.archive.ReadCompressed(request.Segment, nil)
		}
		if err := m.segmentLimiters[peer].WaitN(ctx, len(response.CompressedSegment)+requestOverheadBytes); err != nil {
			return err
		}
		stream.Send(response)
	}
	return errStreamOutdated
}
