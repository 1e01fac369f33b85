package driver

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// startHoldDuration covers the heartbeat that reports a recovery, and the commit of that report.
const startHoldDuration = 4 * time.Second

// StartHold delays starts during Traits.LacksEngine and shortly after it. The managers move the unstarted tasks of such a
// worker, so a task that started before that assignment arrived would run twice. It is safe for concurrent use.
type StartHold struct {
	// LacksEngine is the value of Traits.LacksEngine. Only SetLacksEngine writes it.
	LacksEngine atomic.Bool
	recoveredAt atomic.Pointer[time.Time]
}

// SetLacksEngine returns the previous value. Only one goroutine calls it.
func (h *StartHold) SetLacksEngine(lacksEngine bool) (previous bool) {
	if h.LacksEngine.Load() && !lacksEngine {
		h.recoveredAt.Store(new(time.Now()))
	}
	return h.LacksEngine.Swap(lacksEngine)
}

// IsActive reports whether Start must return its task to the agent, which then checks its assignment again.
func (h *StartHold) IsActive() bool {
	if h.LacksEngine.Load() {
		return true
	}
	recoveredAt := h.recoveredAt.Load()
	return recoveredAt != nil && time.Since(*recoveredAt) < startHoldDuration
}

// Wait returns when the hold or ctx has ended.
func (h *StartHold) Wait(ctx context.Context) error {
	const pollInterval = 250 * time.Millisecond
	return wait.Until(ctx, pollInterval, func() bool { return !h.IsActive() })
}
