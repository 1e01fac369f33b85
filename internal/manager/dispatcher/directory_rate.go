package dispatcher

import (
	"context"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
)

// A directory update leaves if it is within the rate of the fleetAllowance, or if resources.directoryWindow has room. The rate is
// granted in advance, and returns slowly after a congestion. The window takes whatever the link has left, within about a second.

// capacityPollInterval is how often a waiting directory update looks for room.
const capacityPollInterval = 2 * time.Millisecond

func (d *Dispatcher) hasDirectoryCapacity(now time.Time) bool {
	return d.resources.directoryLinkBytes.GetDelay(struct{}{}, now) == 0 || d.resources.directoryWindow.HasRoom(now)
}

// waitForDirectoryCapacity blocks until hasDirectoryCapacity holds, but at most for directoryRequestTimeout.
func (d *Dispatcher) waitForDirectoryCapacity(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, directoryRequestTimeout)
	defer cancel()
	_ = wait.Until(ctx, capacityPollInterval, func() bool { return d.hasDirectoryCapacity(time.Now()) })
}

// recordDirectoryUpdate charges an update of size bytes, and returns the probe that it must carry, or 0. One that the window
// has admitted beyond the rate is not charged to the rate.
func (d *Dispatcher) recordDirectoryUpdate(workerIndex uint32, size int) (probe uint64) {
	now := time.Now()
	if d.resources.directoryLinkBytes.GetDelay(struct{}{}, now) == 0 {
		d.resources.directoryLinkBytes.Charge(struct{}{}, float64(size), now)
	}
	return d.resources.directoryWindow.RecordSend(workerIndex, size, now)
}

const (
	// allowanceBytesPerWorker is the whole rate of a fleetAllowance for each worker, in a second. The peak workload needs 3 KB.
	allowanceBytesPerWorker = 10 << 10
	// A fleetAllowance rises from nothing to its whole rate in minRecoveryTime. The part that the peak workload needs thus
	// returns within the default stop delay after a pause. Each congestion that follows a rise multiplies that time by
	// recoveryBackoffFactor, up to maxRecoveryTime, so that a link which is too slow is seldom congested.
	minRecoveryTime       = 4 * time.Second
	maxRecoveryTime       = 256 * time.Second
	recoveryBackoffFactor = 8
	// maxTimelyProbeAge is how long a timely probe counts as evidence that the link is not congested.
	maxTimelyProbeAge = 2 * time.Second
)

// fleetAllowance is a rate of directory updates that grows with the fleet. It is withdrawn when
// the pacer finds the link congested, and rises linearly while probes are timely. The zero value is the whole rate.
type fleetAllowance struct {
	// withheldFraction is the part of the whole rate that congestion has removed.
	withheldFraction float64
	// recoveryTime is that of the rise in progress, or 0 at the whole rate.
	recoveryTime time.Duration
	// hasRisen is set once the allowance has been more than the window's rate since the last congestion.
	hasRisen  bool
	updatedAt time.Time
}

// updateRate returns the bytes per second from now on, which are at least windowRate. congestedAt and timelyAt are the
// results of pacer.GetLinkEvidence.
func (a *fleetAllowance) updateRate(workerCount int, windowRate float64, congestedAt, timelyAt, now time.Time) float64 {
	switch {
	case congestedAt.After(a.updatedAt):
		if a.hasRisen {
			a.recoveryTime *= recoveryBackoffFactor
		}
		a.withheldFraction, a.hasRisen, a.recoveryTime = 1, false, min(max(a.recoveryTime, minRecoveryTime), maxRecoveryTime)
	case a.withheldFraction == 0:
		a.recoveryTime = 0
	case timelyAt.After(congestedAt) && now.Sub(timelyAt) <= maxTimelyProbeAge:
		a.withheldFraction = max(0, a.withheldFraction-float64(now.Sub(a.updatedAt))/float64(a.recoveryTime))
	}
	allowedRate := (1 - a.withheldFraction) * float64(workerCount) * allowanceBytesPerWorker
	a.updatedAt, a.hasRisen = now, a.hasRisen || allowedRate > windowRate
	return max(windowRate, allowedRate)
}

// AdaptDirectoryRate keeps directory updates within the link's capacity, as far as the pacer has measured that. It is not
// safe for concurrent use.
func (d *Dispatcher) AdaptDirectoryRate() {
	congestedAt, timelyAt := d.pacer.GetLinkEvidence()
	now := time.Now()
	windowRate := float64(min(directoryWindowsPerSecond*d.pacer.GetWindowBytes(), directoryBytesPerSecond))
	bytesPerSecond := d.resources.directoryAllowance.updateRate(d.workers.count(), windowRate, congestedAt, timelyAt, now)
	d.resources.directoryLinkBytes.SetLimits(getDirectoryLinkLimits(bytesPerSecond), now)
	d.resources.directoryBytes.SetLimits(getDirectoryKeyLimits(bytesPerSecond), now)
}
