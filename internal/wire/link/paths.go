package link

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A worker has several paths to a manager: its concentrators, its own address, and the forwarders. A path that drops packets fails
// only after dialTimeout, which is half of the heartbeat timeout, so the handshakes of a search overlap. The greetings do not,
// because a manager closes a worker's stream when it accepts a newer one.
//
// The manager's address and the forwarders are fallbacks for a few workers, and share the manager's link with the trunks. If they
// all failed at the rate at which a fleet dials, that link would carry nothing else, so their attempts have a fallbackBackoff.

// errNoPathDue is the result of a search that has had nothing to dial yet.
var errNoPathDue = errors.New("no path to the manager is due")

// outage is the state of the searches since the manager last responded. The zero value precedes the first.
type outage struct {
	startedAt          time.Time
	direct, forwarding fallbackBackoff
}

// handshake is the outcome of the TLS handshake on one path.
type handshake struct {
	// concentrator is the path's address, or empty if the path is direct or forwarded.
	concentrator string
	isForwarded  bool
	startedAt    time.Time
	stream       transport.Stream
	err          error
}

// pathSearch is one attempt to connect to a manager.
type pathSearch struct {
	*dialer
	sent    greeting
	manager *api.Manager
	// epochDone is closed when the epoch of the search ends.
	epochDone <-chan struct{}

	handshakes chan handshake
	running    sync.WaitGroup
	// pendingCount is the number of handshakes that have not been received from the channel.
	pendingCount                        int
	hasDialedManager, hasAskedForwarder bool
	// hasWaited is set once the search dials no further concentrator.
	hasWaited bool
	// err is the failure of the manager's own address, or otherwise of the last concentrator.
	err error
}

// dialAnyPath opens and greets a connection to the manager at d.index. The result has either a stream or an error.
func (d *dialer) dialAnyPath(ctx context.Context, trust *certificate.Trust) handshake {
	var addresses []string
	sent := d.createGreeting(trust, &addresses)
	path := d.searchPaths(ctx, sent)
	if errors.Is(path.err, errReferred) && d.concentrators.canDial() {
		path = d.searchPaths(ctx, sent)
	}
	if path.err == nil {
		d.config.OnConcentrators(d.address, d.concentrators.selectHints(addresses))
	}
	return path
}

// searchPaths dials one concentrator after the other, each when the previous one has failed or taken a path delay. It dials the
// manager when they are used up, or the outage has lasted fallbackPathDelays. From then on, a search waits for only one concentrator.
func (d *dialer) searchPaths(ctx context.Context, sent greeting) handshake {
	s := &pathSearch{
		dialer: d, sent: sent, manager: sent.trust.Current().Set().Managers[d.index], epochDone: ctx.Done(), handshakes: make(chan handshake), err: errNoPathDue,
	}
	dialCtx, cancel := context.WithCancel(ctx)
	defer s.running.Wait()
	defer cancel()
	if d.outage.startedAt.IsZero() {
		d.outage.startedAt = time.Now()
	}
	delay := d.getPathDelay()
	ticker := time.NewTicker(delay)
	defer ticker.Stop()
	for s.startNextPath(dialCtx); s.pendingCount > 0 || s.startForwardedPath(dialCtx); {
		select {
		case <-ctx.Done():
			s.chargeCancelledDials()
			return handshake{err: ctx.Err()}
		case <-ticker.C:
			s.hasWaited = s.hasWaited || time.Since(d.outage.startedAt) >= fallbackPathDelays*delay
			s.startNextPath(dialCtx)
			s.startForwardedPath(dialCtx)
		case path := <-s.handshakes:
			s.pendingCount--
			wereKnown := s.concentrators.hasAddresses()
			err := s.greetOnPath(ctx, path)
			isRefusedFallback := errors.Is(err, errReferred) && wereKnown
			if hasReachedManager(err) && !isRefusedFallback {
				d.outage = outage{}
			} else {
				s.recordFailure(path, err)
			}
			// A manager without room for the worker refers it to the concentrators, whose handshakes may yet complete.
			if hasReachedManager(err) && (!isRefusedFallback || s.pendingCount == 0) {
				s.finishSearch(path, err)
				path.stream, path.err = keepIfAccepted(path.stream, err)
				return path
			}
			s.startNextPath(dialCtx)
		}
	}
	s.finishSearch(handshake{}, s.err)
	return handshake{err: s.err}
}

// getPathDelay lets the handshakes of a starting fleet overlap less, because further ones would only add to an overload.
func (d *dialer) getPathDelay() time.Duration {
	if d.concentrators.hasHints() || d.isServerOverloaded && !d.hasConnected {
		return startPathDelay
	}
	return pathDelay
}

// recordFailure updates the backoffs after the handshake or the greeting on path has failed with err.
func (s *pathSearch) recordFailure(path handshake, err error) {
	switch {
	case path.isForwarded:
		if errors.Is(err, errReferred) {
			s.err = err
		}
	case path.concentrator == "":
		s.outage.direct.recordAttempt(0)
		s.err = err
	default:
		if !s.hasDialedManager || errors.Is(s.err, errNoPathDue) {
			s.err = fmt.Errorf("concentrator %s: %w", QuoteRemoteText(path.concentrator), err)
		}
		if time.Since(path.startedAt) < pathDelay {
			return
		}
		s.hasWaited = true
		// A concentrator that accepts the connection of a starting agent, and then is slow, probably has the whole fleet in its queue.
		if !s.concentrators.areHints || !isHandshakeDropped(err) {
			return
		}
		// It may also be frozen, or have been killed meanwhile. A postponed first attempt would then get a worker's tasks evicted.
		if s.config.HasTasks {
			s.outage.direct.minDelay = maxFallbackBackoff / 2
		} else {
			s.outage.direct.postponeFirstAttempt()
			s.outage.forwarding.postponeFirstAttempt()
		}
	}
}

// startNextPath does nothing once the manager's own address has been dialed.
func (s *pathSearch) startNextPath(ctx context.Context) {
	switch successor := s.concentrators.takeSuccessor(); {
	case successor.stream != nil:
		s.startHandshake(ctx, successor, func(context.Context) (transport.Stream, error) { return successor.stream, nil })
	case s.hasDialedManager:
	case !s.hasWaited && s.concentrators.canDial():
		address := s.concentrators.takeUntried()
		s.startHandshake(ctx, handshake{concentrator: address}, func(ctx context.Context) (transport.Stream, error) {
			return s.dialConcentrator(ctx, address)
		})
	case s.pendingCount > 0 && !s.hasWaited && s.concentrators.hasHints():
	// The manager has had room for the workers that bypass its concentrators.
	case !s.concentrators.hasAddresses() || s.concentrators.isBypassed || s.outage.direct.isDue():
		s.hasDialedManager = true
		s.startHandshake(ctx, handshake{}, func(ctx context.Context) (transport.Stream, error) {
			return s.config.Network.Dial(ctx, s.manager.Address, s.config.Channel, s.key)
		})
	}
}

// startForwardedPath reports whether it has asked a forwarder, which it does after forwardDelay without the manager, and once in a search.
func (s *pathSearch) startForwardedPath(ctx context.Context) bool {
	if s.config.ListForwarders == nil || s.hasAskedForwarder || time.Since(s.outage.startedAt) < forwardDelay || !s.outage.forwarding.isDue() {
		return false
	}
	forwarders := s.config.ListForwarders(s.index)
	if len(forwarders) == 0 {
		return false
	}
	// The forwarders take turns, since one may be faulty or lack a path too.
	s.forwardCount, s.hasAskedForwarder = s.forwardCount+1, true
	s.outage.forwarding.recordAttempt(forwardDelay)
	forwarder := forwarders[s.forwardCount%len(forwarders)]
	s.startHandshake(ctx, handshake{isForwarded: true}, func(ctx context.Context) (transport.Stream, error) {
		return s.dialForwarded(ctx, s.epochDone, s.sent.trust, forwarder)
	})
	return true
}

func (s *pathSearch) startHandshake(ctx context.Context, path handshake, dial func(context.Context) (transport.Stream, error)) {
	s.pendingCount++
	path.startedAt = time.Now()
	s.running.Go(func() {
		dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
		defer cancel()
		path.stream, path.err = dial(dialCtx)
		select {
		case s.handshakes <- path:
		case <-ctx.Done():
			if path.err == nil {
				path.stream.Close()
			}
		}
	})
}

// greetOnPath closes the stream of path unless the manager accepts it.
func (s *pathSearch) greetOnPath(ctx context.Context, path handshake) error {
	err := path.err
	if err == nil {
		sent := s.sent
		sent.hasTriedConcentrators = path.isForwarded || path.concentrator == "" && s.concentrators.hasAddresses()
		err = sent.greetNewConnection(ctx, path.stream, s.config.Channel, s.manager)
	}
	if path.concentrator != "" && !hasReachedManager(err) {
		s.concentrators.failedDials.Allow()
		if ctx.Err() == nil {
			s.config.OnError(s.index, fmt.Errorf("concentrator %s: %w", QuoteRemoteText(path.concentrator), err))
		}
	}
	return err
}

// finishSearch prepares the concentrators for the next search, after the greeting on path has ended with err.
func (s *pathSearch) finishSearch(path handshake, err error) {
	if s.concentrators != nil && err == nil {
		s.concentrators.isBypassed = path.concentrator == ""
	}
	if !s.concentrators.hasAddresses() {
		return
	}
	s.chargeCancelledDials()
	if err == nil || len(s.concentrators.untried) == 0 {
		// If the connection breaks, its concentrator may be frozen or cut off, so the next search omits that.
		s.concentrators.startRound(path.concentrator)
	}
}

// chargeCancelledDials counts the pending dials as failed.
func (s *pathSearch) chargeCancelledDials() {
	if s.concentrators.hasAddresses() {
		s.concentrators.failedDials.AllowN(time.Now(), min(s.pendingCount, int(s.concentrators.failedDials.Tokens())))
	}
}

func keepIfAccepted(stream transport.Stream, err error) (transport.Stream, error) {
	if err != nil {
		return nil, err
	}
	return stream, nil
}

func hasReachedManager(dialErr error) bool {
	return dialErr == nil || errors.Is(dialErr, errReferred) || errors.As(dialErr, new(*RefusalError)) || errors.As(dialErr, new(*ReconfigurationError))
}
