package link

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/quorate/quorate/internal/wire/transport"
)

// A worker cannot tell whether it dials alone or with the whole fleet. Its first attempt on each path is therefore prompt, and its
// repetitions are at a rate that the path can carry for all workers.

// limitBackoff allows a longer delay for a worker whose server may be overloaded, because the rest of the fleet is dialing it too.
// A server that refuses the connection has no work from the dials, and must get its workers back soon after its return.
func (d *dialer) limitBackoff(backoff time.Duration, dialError error) time.Duration {
	hasTimedOut := isTimeout(dialError)
	// A frozen server closes no connection. The dials can fill the link of one that does, so a timeout keeps the conclusion.
	d.isServerOverloaded = isHandshakeDropped(dialError) && !hasTimedOut || d.isServerOverloaded && hasTimedOut
	switch {
	case d.config.Channel != transport.ChannelWorker:
	case d.hasConnected && isHandshakeDropped(dialError):
		return min(backoff, maxOverloadBackoff)
	case d.hasConnected || !d.isServerOverloaded && !hasTimedOut:
	case d.concentrators.hasAddresses():
		return min(max(backoff, minFirstDialBackoff), maxOverloadBackoff)
	case d.isServerOverloaded:
		return min(max(backoff, minFirstDialBackoff), maxFirstDialBackoff)
	default:
		return min(max(backoff, minFirstDialBackoff), maxTimeoutBackoff)
	}
	return min(backoff, maxBackoff)
}

// sleepBeforeDial reports whether ctx is still live. A partition that has caused timeouts usually ends for all managers at once,
// so the first stream to another manager ends the backoff of a worker that has had none to this one.
func (d *dialer) sleepBeforeDial(ctx context.Context, backoff time.Duration) bool {
	firstStream := d.firstStream
	if d.hasConnected || d.isServerOverloaded || firstStream.Err() != nil {
		return sleepWithJitter(ctx, backoff)
	}
	timer := time.NewTimer(addJitter(backoff))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-firstStream.Done():
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// fallbackBackoff spaces the attempts on a path that has room for only a part of the fleet. The zero value allows an attempt.
type fallbackBackoff struct {
	firstAttemptAt, nextAttemptAt time.Time
	// minDelay is the least time between two attempts.
	minDelay time.Duration
}

func (b *fallbackBackoff) isDue() bool { return !time.Now().Before(b.nextAttemptAt) }

// recordAttempt delays the next attempt by minDelay, or by up to the time since the first one.
func (b *fallbackBackoff) recordAttempt(minDelay time.Duration) {
	if b.firstAttemptAt.IsZero() {
		b.firstAttemptAt = time.Now()
	}
	b.nextAttemptAt = time.Now().Add(max(minDelay, b.minDelay, addJitter(min(max(time.Since(b.firstAttemptAt), minBackoff), maxFallbackBackoff))))
}

// postponeFirstAttempt does nothing if an attempt has been made or postponed.
func (b *fallbackBackoff) postponeFirstAttempt() {
	if b.firstAttemptAt.IsZero() {
		b.firstAttemptAt, b.nextAttemptAt = time.Now(), time.Now().Add(addJitter(maxFirstDialBackoff))
	}
}

// isHandshakeDropped reports whether the server has accepted the TCP connection, and then closed it or not responded.
func isHandshakeDropped(dialError error) bool {
	return errors.Is(dialError, transport.ErrHandshakeDropped) || errors.Is(dialError, errGreetingTimeout)
}

func isTimeout(dialError error) bool {
	networkError, isNetworkError := errors.AsType[net.Error](dialError)
	return isNetworkError && networkError.Timeout() || errors.Is(dialError, errGreetingTimeout)
}
