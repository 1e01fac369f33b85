// Package wait blocks a goroutine until a delay has passed, a condition holds or a notification arrives. Each wait also
// ends with its context.
package wait

import (
	"context"
	"fmt"
	"time"
)

// Sleep waits for duration or until ctx ends. It returns the cause of ctx, which is nil while ctx is live.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}

// Until calls condition at once and then every interval, until it returns true. If ctx ends first, it returns its cause.
func Until(ctx context.Context, interval time.Duration, condition func() bool) error {
	for !condition() {
		if err := Sleep(ctx, interval); err != nil {
			return err
		}
	}
	return nil
}

// UntilNil is Until for a check that returns an error. If ctx ends first, the result also wraps the last error of check.
func UntilNil(ctx context.Context, interval time.Duration, check func() error) error {
	var last error
	if err := Until(ctx, interval, func() bool { last = check(); return last == nil }); err != nil {
		return fmt.Errorf("%w: %w", err, last)
	}
	return nil
}

// Signal wakes one goroutine. Notifications coalesce while it is busy.
type Signal chan struct{}

// NewSignal returns a Signal without a pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Wait blocks until a notification, and returns false if ctx ends first.
func (s Signal) Wait(ctx context.Context) bool {
	select {
	case <-s:
		return true
	case <-ctx.Done():
		return false
	}
}
