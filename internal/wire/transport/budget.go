package transport

import (
	"context"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
)

type monitorKey struct{}

// WithThrottling returns a context with which Network.Serve reports the keys and addresses that it throttles to monitor.
func WithThrottling(ctx context.Context, monitor *fairshare.Monitor) context.Context {
	return context.WithValue(ctx, monitorKey{}, monitor)
}

// streamBudget charges the unsent messages and the last received message of one accepted stream to its key. A nil
// budget, that of a dialed stream, has no limit.
type streamBudget struct {
	quota *fairshare.Quota[certificate.PublicKey]
	key   certificate.PublicKey

	mutex     sync.Mutex
	usedBytes int64
}

// getChargedBytes rounds usedBytes down to whole units, so that small messages never take the lock of the quota.
func getChargedBytes(usedBytes int64) int64 { return usedBytes - usedBytes%budgetUnitBytes }

func (b *streamBudget) reserveBytes(count int) error {
	if b == nil {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if increase := getChargedBytes(b.usedBytes+int64(count)) - getChargedBytes(b.usedBytes); increase > 0 {
		err := b.quota.Acquire(b.key, increase)
		if err != nil {
			return err
		}
	}
	b.usedBytes += int64(count)
	return nil
}

func (b *streamBudget) releaseBytes(count int) {
	if b == nil {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if decrease := getChargedBytes(b.usedBytes) - getChargedBytes(b.usedBytes-int64(count)); decrease > 0 {
		b.quota.Release(b.key, decrease)
	}
	b.usedBytes -= int64(count)
}

// framePacer slows a reader down whose frames reach no Handler, and so are charged to no key.
type framePacer struct {
	frameCount int
	resumedAt  time.Time
}

// countFrame blocks as long as is needed to keep to maxFrames in each framePacingInterval.
func (p *framePacer) countFrame(maxFrames int) {
	p.frameCount++
	if p.frameCount < maxFrames {
		return
	}
	time.Sleep(framePacingInterval - time.Since(p.resumedAt))
	p.frameCount, p.resumedAt = 0, time.Now()
}
