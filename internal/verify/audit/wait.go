package main

import (
	"context"
	"fmt"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// sleepFor returns false if ctx ends before duration has passed.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	return wait.Sleep(ctx, duration) == nil
}

// waitUntil polls check until it returns nil. After recoveryTimeout it returns the last error.
func waitUntil(ctx context.Context, check func() error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("after %v", recoveryTimeout))
	defer cancel()
	return wait.UntilNil(ctx, 20*time.Millisecond, check)
}
