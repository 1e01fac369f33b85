package dispatcher

import "time"

const (
	// allowanceBytesPerWorker is the whole rate of a fleetAllowance for each worker, in a second. The peak workload needs 3 KB.
	allowanceBytesPerWorker = 10 << 10
	// allowanceRecoveryTime is how long a fleetAllowance takes to rise from nothing to its whole rate.
	allowanceRecoveryTime = 10 * time.Second
	// maxTimelyProbeAge is how long a timely probe counts as evidence that the link is not congested.
	maxTimelyProbeAge = 2 * time.Second
)

// fleetAllowance is a rate of directory updates that grows with the fleet. The pacer's window alone cannot supply that:
// it grows only with assignment updates, which are a fraction of the directory's bytes. The allowance halves when the
// pacer finds the link congested, and rises linearly while probes are timely. The zero value is the whole rate.
type fleetAllowance struct {
	// withheldFraction is the part of the whole rate that congestion has removed.
	withheldFraction float64
	updatedAt        time.Time
}

// updateRate returns the bytes per second from now on. congestedAt and timelyAt are the results of pacer.GetLinkEvidence.
func (a *fleetAllowance) updateRate(workerCount int, congestedAt, timelyAt, now time.Time) float64 {
	switch {
	case congestedAt.After(a.updatedAt):
		a.withheldFraction = (1 + a.withheldFraction) / 2
	case timelyAt.After(congestedAt) && now.Sub(timelyAt) <= maxTimelyProbeAge:
		a.withheldFraction = max(0, a.withheldFraction-float64(now.Sub(a.updatedAt))/float64(allowanceRecoveryTime))
	}
	a.updatedAt = now
	return (1 - a.withheldFraction) * float64(workerCount) * allowanceBytesPerWorker
}

// AdaptDirectoryRate keeps directory updates within the link's capacity, as far as the pacer has measured that. It is not
// safe for concurrent use.
func (d *Dispatcher) AdaptDirectoryRate() {
	congestedAt, timelyAt := d.pacer.GetLinkEvidence()
	now := time.Now()
	windowRate := float64(min(directoryWindowsPerSecond*d.pacer.GetWindowBytes(), directoryBytesPerSecond))
	bytesPerSecond := max(windowRate, d.resources.directoryAllowance.updateRate(d.workers.count(), congestedAt, timelyAt, now))
	d.resources.directoryLinkBytes.SetLimits(getDirectoryLinkLimits(bytesPerSecond), now)
	d.resources.directoryBytes.SetLimits(getDirectoryKeyLimits(bytesPerSecond), now)
}
