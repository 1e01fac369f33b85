package transport

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
)

// lanePolicy decides whether a stream uses lanes. They cost bandwidth and CPU time, so a link gets them only while it
// loses packets without a queue. A queue means congestion, which more packets would worsen: it stops the parity shards
// at once, and closes the lanes if it lasts.
type lanePolicy struct {
	// previous holds the counters of the last observation.
	previous pathStatistics
	// sentSegments and lostSegments decay by lossDecay at each observation.
	sentSegments, lostSegments float64
	// uncongestedAt is the time of the last observation without a queue.
	uncongestedAt time.Time
	// Until pausedUntil, no lanes open and open ones carry no parity. pause is the length of that time.
	pausedUntil time.Time
	pause       time.Duration
}

// chooseLanes takes one observation, and returns whether to use lanes, and with how many parity shards.
func (p *lanePolicy) chooseLanes(path pathStatistics, hasLanes bool, now time.Time) (usesLanes bool, parityCount int) {
	p.sentSegments = lossDecay*p.sentSegments + float64(int32(path.sentSegments-p.previous.sentSegments))
	p.lostSegments = max(lossDecay*p.lostSegments+float64(int32(path.lostSegments-p.previous.lostSegments)), 0)
	p.previous = path
	isCongested := path.roundTrip > path.minRoundTrip+congestedQueueDelay
	if !isCongested {
		p.uncongestedAt = now
	} else if hasLanes {
		p.startPause(now)
	}
	switch loss := p.lostSegments / max(p.sentSegments, minLossSampleSegments); {
	case path.minRoundTrip < minLaneRoundTrip || loss < closeLanesLoss || loss < openLanesLoss && !hasLanes:
		return false, 0
	case isCongested || now.Before(p.pausedUntil):
		return hasLanes && now.Sub(p.uncongestedAt) < maxCongestedLaneDuration, 0
	case loss < heavyLoss:
		return true, maxParityShards - 1
	}
	return true, maxParityShards
}

// startPause doubles the pause if the last one has ended recently.
func (p *lanePolicy) startPause(now time.Time) {
	if sinceEnd := now.Sub(p.pausedUntil); sinceEnd > p.pause {
		p.pause = minLanePause
	} else if sinceEnd >= 0 {
		p.pause = min(2*p.pause, maxLanePause)
	}
	p.pausedUntil = now.Add(p.pause)
}

// maintainLanes opens and closes the lanes of s until ctx ends. It has none unless isBusy returns true.
func (s *stream) maintainLanes(ctx context.Context, isBusy func() bool, dialLane func(context.Context, laneToken) (*wire, error)) {
	go s.watchBackoff(ctx)
	var policy lanePolicy
	var lanes *laneWriter
	for wait.Sleep(ctx, laneCheckInterval) == nil {
		path, ok := s.wire.readStatistics(lanes)
		if !ok {
			return
		}
		previousLanes := lanes
		usesLanes, parityCount := policy.chooseLanes(path, lanes != nil, time.Now())
		if !usesLanes || !isBusy() {
			lanes = nil
		} else if lanes == nil {
			if lanes = s.openLanes(ctx, dialLane); lanes == nil {
				policy.startPause(time.Now())
			}
		}
		if lanes != previousLanes {
			policy.previous, _ = s.wire.readStatistics(lanes)
		}
		s.selectLanes(lanes, parityCount)
	}
}

// openLanes returns as soon as minLaneCount lanes are open, or nil if too many fail. The others join later, because a
// lost packet costs a handshake up to a second.
func (s *stream) openLanes(ctx context.Context, dialLane func(context.Context, laneToken) (*wire, error)) *laneWriter {
	var token laneToken
	rand.Read(token[:])
	s.enqueueFrame(priorityControl, len(token), false, false, func(body []byte) error {
		copy(body, token[:])
		return nil
	})
	opened, laneCounts := &laneWriter{}, make(chan int, laneCount)
	for range laneCount {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, s.limits.handshakeTimeout)
			defer cancel()
			if lane, err := dialLane(ctx, token); err == nil {
				laneCounts <- opened.addLane(lane)
			} else {
				laneCounts <- 0
			}
		}()
	}
	for range laneCount {
		if <-laneCounts >= minLaneCount {
			return opened
		}
	}
	opened.close()
	return nil
}

// selectLanes makes the writer continue on lanes, or on the stream's own connection if lanes is nil. The stream then
// owns lanes.
func (s *stream) selectLanes(lanes *laneWriter, parityCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	unused := s.selectedLanes
	if s.failure != nil {
		unused = lanes
	} else if s.parityCount = parityCount; lanes != s.selectedLanes {
		s.selectedLanes = lanes
		s.startWriterLocked()
	}
	if unused != nil && unused != s.selectedLanes && unused != s.activeLanes {
		unused.close()
	}
}

// switchLanesLocked applies the last selectLanes. The writer calls it between frames.
func (s *stream) switchLanesLocked() {
	for s.activeLanes != s.selectedLanes {
		s.activeLanes, s.window = s.selectedLanes, fragmentWindow{}
		next := s.activeLanes
		s.mutex.Unlock()
		s.wire.switchWrites(next)
		s.mutex.Lock()
	}
	if s.activeLanes != nil {
		s.activeLanes.parityCount = s.parityCount
	}
}

func (n *network) dialLane(ctx context.Context, address string, key *certificate.PrivateKey, owner laneKey) (*wire, error) {
	lane, err := n.connectLane(ctx, address, key, owner)
	if err != nil {
		return nil, err
	}
	return lane, readLaneConfirmation(ctx, lane)
}

// connectLane opens a lane to the holder of owner.peerKey, and presents owner.token.
func (n *network) connectLane(ctx context.Context, address string, key *certificate.PrivateKey, owner laneKey) (*wire, error) {
	lane, peerKey, err := n.dialWire(ctx, address, channelLane, key)
	if err != nil {
		return nil, err
	}
	if peerKey != owner.peerKey {
		lane.abort()
		return nil, ErrClosed
	}
	_, _ = lane.connection.Write(appendFragment(nil, priorityUrgent, owner.token[:], true)) // The next read reports a failure.
	return lane, nil
}

// readLaneConfirmation waits until the other end reads lane. It closes lane if it fails.
func readLaneConfirmation(ctx context.Context, lane *wire) error {
	stop := context.AfterFunc(ctx, lane.abort)
	_, err := lane.readMessage(0)
	if !stop() {
		return context.Cause(ctx)
	}
	if err != nil {
		lane.abort()
	}
	return err
}
