package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

var (
	errEpochEnded   = errors.New("the manager set has been replaced")
	errConnecting   = errors.New("no connection yet")
	errNoReadiness  = errors.New("connected, but unresponsive")
	errReadyTimeout = errors.New("no response in time")
)

// epoch is what the client knows of one manager set.
type epoch struct {
	trust *certificate.Trust
	// ctx ends when the client has verified a checkpoint that names a next set. Nothing that this set says counts
	// afterwards, except receipts.
	ctx context.Context
	end context.CancelCauseFunc

	// For each manager, either its connection or the reason why there is none.
	connections [certificate.ManagerCount]*connection
	dialErrors  [certificate.ManagerCount]error
	// authenticatedAt is when the manager last completed a TLS handshake, unless that stream has failed.
	authenticatedAt [certificate.ManagerCount]time.Time
	// hasAnnouncedReadiness is set if the manager said in that handshake that it is ready.
	hasAnnouncedReadiness [certificate.ManagerCount]bool
	// progress holds the stream of that handshake, if it can report a transfer.
	progress [certificate.ManagerCount]transport.ProgressReporter
}

func newEpoch(ctx context.Context, trust *certificate.Trust) *epoch {
	e := &epoch{trust: trust}
	e.ctx, e.end = context.WithCancelCause(ctx)
	for index := range e.dialErrors {
		e.dialErrors[index] = errConnecting
	}
	return e
}

// bindContext returns a context that ends with ctx or with the epoch.
func (e *epoch) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(e.ctx, func() { cancel(context.Cause(e.ctx)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// getReadiness returns the current Readiness of manager index if it is ready, and otherwise why it is not.
func (e *epoch) getReadiness(index int, now time.Time) (*api.Readiness, error) {
	switch connection := e.connections[index]; {
	case connection == nil:
		return nil, e.dialErrors[index]
	case connection.readiness == nil || now.Sub(connection.readinessAt) > readinessLifetime:
		return nil, errNoReadiness
	case !connection.readiness.Ready:
		return nil, connection.notReadyError
	default:
		return connection.readiness, nil
	}
}

// grant is the clock and the credits that the client derives from those of the ready managers.
type grant struct {
	clockMs int64
	credits int
}

// getGrant returns the second highest clock and credits of the ready managers, and reports whether three are ready.
// Each value lies between two honest values: one faulty manager can neither raise nor lower it beyond them.
func (e *epoch) getGrant(now time.Time) (grant, bool) {
	clocks, credits := e.listReadyValues(now)
	if len(clocks) < certificate.Quorum || e.ctx.Err() != nil {
		return grant{}, false
	}
	return grant{clockMs: clocks[len(clocks)-2], credits: int(credits[len(credits)-2])}, true
}

// getSendGrant is getGrant, except that the third ready manager may have said so in its TLS handshake, which carries no
// values. The other two, of which one is honest, must then agree on them.
func (e *epoch) getSendGrant(now time.Time) (grant, bool) {
	if granted, ready := e.getGrant(now); ready || e.ctx.Err() != nil {
		return granted, ready
	}
	clocks, credits := e.listReadyValues(now)
	// The conversion makes a difference that overflows large.
	if len(clocks) != certificate.Witnesses || credits[0] != credits[1] || uint64(clocks[1]-clocks[0]) > maxAgreeingClockSkewMs {
		return grant{}, false
	}
	for index, connection := range e.connections {
		hasSentReadiness := connection != nil && connection.readiness != nil
		if e.hasAnnouncedReadiness[index] && !hasSentReadiness && now.Sub(e.authenticatedAt[index]) <= readinessLifetime {
			return grant{clockMs: clocks[0], credits: int(credits[0])}, true
		}
	}
	return grant{}, false
}

// listReadyValues returns the clocks and the credits of the ready managers, each in rising order.
func (e *epoch) listReadyValues(now time.Time) (clocks []int64, credits []uint32) {
	clocks, credits = make([]int64, 0, certificate.ManagerCount), make([]uint32, 0, certificate.ManagerCount)
	for index, connection := range e.connections {
		if readiness, err := e.getReadiness(index, now); err == nil {
			clocks = append(clocks, readiness.ClockMs+now.Sub(connection.readinessAt).Milliseconds())
			credits = append(credits, min(readiness.Credits, api.MaxUnacknowledgedCommands))
		}
	}
	slices.Sort(clocks)
	slices.Sort(credits)
	return clocks, credits
}

// checkKeyLimit returns an error that matches ErrOverloaded if two managers, and so an honest one, say that the
// client's key exceeds the same limit.
func (e *epoch) checkKeyLimit() error {
	var reasons []string
	for _, connection := range e.connections {
		if connection == nil || !strings.HasPrefix(connection.readiness.GetReason(), link.KeyLimitPrefix) {
			continue
		}
		if slices.Contains(reasons, connection.readiness.Reason) {
			return fmt.Errorf("%w: %s", ErrOverloaded, connection.readiness.Reason)
		}
		reasons = append(reasons, connection.readiness.Reason)
	}
	return nil
}

// explainUnready says why getGrant fails.
func (e *epoch) explainUnready(now time.Time) error {
	if err := e.checkKeyLimit(); err != nil {
		return wrapRefusal(err)
	}
	managers := e.trust.Current()
	var problems [certificate.ManagerCount]error
	readyCount, respondingCount := 0, 0
	for index := range problems {
		if _, problems[index] = e.getReadiness(index, now); problems[index] == nil {
			readyCount++
		}
		if _, refused := errors.AsType[*link.RefusalError](problems[index]); refused || e.connections[index] != nil {
			respondingCount++
		}
	}
	summary := fmt.Sprintf("%d of %d managers are ready, and %d are required", readyCount, certificate.ManagerCount, certificate.Quorum)
	switch {
	case e.ctx.Err() != nil:
		summary = fmt.Sprintf("epoch %d has ended, and no manager has served the next manager set", managers.Epoch())
	case respondingCount == 0:
		summary += " (if all four have been replaced, get a current config or join token from an administrator)"
	}
	return newQuorumError(summary, managers, problems)
}

// WaitUntilReady waits, for at most the ready timeout, until three managers are ready.
func (c *Client) WaitUntilReady(ctx context.Context) error {
	_, _, err := c.waitForGrant(ctx)
	return err
}

// GetTime returns the managers' current time, by which the client dates its commands. One faulty manager cannot move it.
func (c *Client) GetTime(ctx context.Context) (time.Time, error) {
	_, granted, err := c.waitForGrant(ctx)
	return time.UnixMilli(granted.clockMs), err
}

func (c *Client) waitForGrant(ctx context.Context) (current *epoch, granted grant, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
	defer cancel()
	err = c.waitUntil(ctx, func() (ready bool) {
		current = c.epoch
		granted, ready = current.getGrant(time.Now())
		return ready
	})
	if err != nil {
		return nil, grant{}, c.explainWait(err)
	}
	return current, granted, nil
}

// waitForEpoch waits, for at most the ready timeout, for a manager set of at least number that has not ended.
func (c *Client) waitForEpoch(ctx context.Context, number uint64) (current *epoch, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, c.readyTimeout, errReadyTimeout)
	defer cancel()
	err = c.waitUntil(ctx, func() bool {
		current = c.epoch
		return current.trust.Current().Epoch() >= number && current.ctx.Err() == nil
	})
	if err != nil {
		return nil, c.explainWait(err)
	}
	return current, nil
}

// explainWait turns the end of a wait for managers into a refusal that says what they lack.
func (c *Client) explainWait(cause error) error {
	if errors.Is(cause, ErrClosed) {
		return wrapRefusal(cause)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return joinCause(c.epoch.explainUnready(time.Now()), cause)
}

// joinCause adds to a refusal the error of the caller's context, if that is what ended the wait.
func joinCause(refusal, cause error) error {
	if errors.Is(cause, errReadyTimeout) {
		return refusal
	}
	return fmt.Errorf("%w: %w", refusal, cause)
}
