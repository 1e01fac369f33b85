package transport

import (
	"context"
	"crypto/tls"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/certificate"
)

// One TCP connection that loses packets carries less than the chain grows, so a catch-up needs lanes too. Its data
// flows toward the dialer, which may be a learner that nobody dials. On a Sync stream, the accepting end therefore
// announces the lanes and writes to them, and the dialing end opens and reads them.

// syncLanesSuffix ends the application protocol of a Sync stream whose dialer opens lanes on request.
const syncLanesSuffix = "+lanes"

func getSyncLanesALPN() string { return listALPNs(ChannelSync)[0] + syncLanesSuffix }

func hasSyncLanes(connection *tls.Conn) bool {
	return strings.HasSuffix(connection.ConnectionState().NegotiatedProtocol, syncLanesSuffix)
}

// newSyncStream returns the stream of a dialed connection that hasSyncLanes.
func (n *network) newSyncStream(opened *wire, address string, key *certificate.PrivateKey, peerKey certificate.PublicKey) Stream {
	streamContext, cancel := context.WithCancel(context.Background())
	opened.laneAnnouncements = rate.NewLimiter(rate.Every(minLanePause), maxSyncLaneAnnouncementBurst)
	opened.expectLanes = func(token laneToken) *laneReader {
		reader := newLaneReader(streamContext, n.limits.idleTimeout)
		for range laneCount {
			go func() {
				// The writer does without a lane that fails to open.
				lane, err := n.connectLane(reader.ctx, address, key, laneKey{peerKey, token})
				if err == nil {
					defer lane.abort()
					reader.serveLane(lane)
				}
			}()
		}
		return reader
	}
	return newStream(opened, peerKey, &n.limits, nil, cancel)
}

// maintainSyncLanes opens and closes the lanes of an accepted stream until ctx ends.
func (s *server) maintainSyncLanes(ctx context.Context, accepted *stream) {
	accepted.maintainLanes(ctx, accepted.isSendingBulkData, func(ctx context.Context, token laneToken) (*wire, error) {
		return s.awaitLane(ctx, laneKey{accepted.peerKey, token})
	})
}

// isSendingBulkData reports whether the stream has sent a fragment within syncLaneIdleTimeout.
func (s *stream) isSendingBulkData() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return time.Since(s.window.usedAt) < syncLaneIdleTimeout
}

// awaitLane returns the next lane that presents key and is confirmed by its reader.
func (s *server) awaitLane(ctx context.Context, key laneKey) (*wire, error) {
	arrivals, isKnown := s.awaitedLanes.LoadOrStore(key, make(chan *wire))
	if !isKnown {
		time.AfterFunc(s.limits.handshakeTimeout, func() { s.awaitedLanes.Delete(key) })
	}
	select {
	case lane := <-arrivals.(chan *wire):
		return lane, readLaneConfirmation(ctx, lane)
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// passLaneToWriter gives lane to a call of awaitLane, and returns when the lane is closed. Admission closes a lane that
// no call takes.
func passLaneToWriter(lane *wire, arrivals chan<- *wire, releaseSlot func()) {
	select {
	case arrivals <- lane:
		releaseSlot()
		<-lane.socket.closed
	case <-lane.socket.closed:
	}
}
