package concentrator

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// updateBudget limits the bytes of the directory updates to what leaves the machine minIdleShare of its CPU time. A saturated
// machine drops packets, which costs leases. A poll without a response only makes its worker wait for the next manager.
type updateBudget struct {
	// readCPUTimes returns the idle time and the total time of the machine's processors, or zeros if those are unknown.
	readCPUTimes func() (idleSeconds, totalSeconds float64)

	mutex          sync.Mutex
	bytesPerSecond float64
	// freeBytes is the content of a token bucket as of filledAt. It can be negative.
	freeBytes float64
	filledAt  time.Time
	// usedBytes have been charged since adjustedAt. totalSeconds is 0 unless the CPU times were read then.
	usedBytes, idleSeconds, totalSeconds float64
	adjustedAt                           time.Time
}

func newUpdateBudget(readCPUTimes func() (idleSeconds, totalSeconds float64)) *updateBudget {
	return &updateBudget{readCPUTimes: readCPUTimes, bytesPerSecond: minUpdateBytesPerSecond}
}

// readMachineCPUTimes counts the time of processes with a lowered priority as idle, and the time that a host withholds as busy.
func readMachineCPUTimes() (idleSeconds, totalSeconds float64) {
	files, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	statistics, err := files.Stat()
	if err != nil {
		return 0, 0
	}
	times := statistics.CPUTotal
	idleSeconds = times.Idle + times.Iowait + times.Nice
	return idleSeconds, idleSeconds + times.User + times.System + times.IRQ + times.SoftIRQ + times.Steal
}

// admitPoll reports whether a poll may get an update. Each of its worker's droppedCount preceding polls that got none
// raises its priority, so that the workers take turns.
func (b *updateBudget) admitPoll(droppedCount int32, now time.Time) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if now.Sub(b.adjustedAt) >= budgetInterval {
		b.adjustRateLocked(now)
	}
	burstBytes := b.bytesPerSecond * budgetInterval.Seconds()
	b.freeBytes, b.filledAt = min(b.freeBytes+b.bytesPerSecond*now.Sub(b.filledAt).Seconds(), burstBytes), now
	return b.freeBytes > -float64(min(droppedCount, maxPollPriority))*burstBytes/maxPollPriority
}

// chargeUpdate records an update of size bytes.
func (b *updateBudget) chargeUpdate(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	cost := float64(size + updateOverheadBytes)
	b.freeBytes, b.usedBytes = b.freeBytes-cost, b.usedBytes+cost
}

// adjustRateLocked keeps the rate close to its use, so that a burst grows only as fast as the idle time confirms.
func (b *updateBudget) adjustRateLocked(now time.Time) {
	usedRate := min(b.usedBytes/now.Sub(b.adjustedAt).Seconds(), b.bytesPerSecond)
	previousIdleSeconds, previousTotalSeconds := b.idleSeconds, b.totalSeconds
	b.usedBytes, b.totalSeconds, b.adjustedAt = 0, 0, now
	if usedRate < minUpdateBytesPerSecond/4 {
		b.bytesPerSecond = minUpdateBytesPerSecond
		return
	}
	idleShare := 1.0
	if b.idleSeconds, b.totalSeconds = b.readCPUTimes(); b.totalSeconds > 0 {
		if previousTotalSeconds == 0 || b.totalSeconds <= previousTotalSeconds {
			return
		}
		idleShare = (b.idleSeconds - previousIdleSeconds) / (b.totalSeconds - previousTotalSeconds)
	}
	factor := 1 + budgetGain*(idleShare-minIdleShare)
	if factor > 1 {
		usedRate = min(2*usedRate, b.bytesPerSecond)
	}
	b.bytesPerSecond = max(factor*usedRate, minUpdateBytesPerSecond)
}
