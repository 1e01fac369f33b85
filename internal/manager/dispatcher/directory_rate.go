package dispatcher

import "time"

const (
	// The pacer's initial window stops growing at baseRateWorkerCount workers. Each further worker adds the rate that the
	// window gives each of those, allowanceBytesPerWorker a second.
	baseRateWorkerCount     = 1024
	allowanceBytesPerWorker = 10 << 10
	// allowanceRecoveryTime is how long a fleetAllowance takes to rise from nothing to its whole rate.
	allowanceRecoveryTime = 20 * time.Second
)

// fleetAllowance is the rate of directory updates that a large fleet gets beyond the base rate. The pacer's window
// cannot supply it: the window grows only with assignment updates, which are a fraction of the directory's bytes.
// The allowance halves when the pacer finds the link congested, and then rises linearly. The zero value is the whole rate.
type fleetAllowance struct {
	// withheldFraction is the part of the whole rate that congestion has removed.
	withheldFraction float64
	updatedAt        time.Time
}

// updateRate returns the bytes per second from now on. congestedAt is when the link was last found congested.
func (a *fleetAllowance) updateRate(workerCount int, congestedAt, now time.Time) float64 {
	if congestedAt.After(a.updatedAt) {
		a.withheldFraction = (1 + a.withheldFraction) / 2
	} else {
		a.withheldFraction = max(0, a.withheldFraction-float64(now.Sub(a.updatedAt))/float64(allowanceRecoveryTime))
	}
	a.updatedAt = now
	return (1 - a.withheldFraction) * float64(max(0, workerCount-baseRateWorkerCount)) * allowanceBytesPerWorker
}

// AdaptDirectoryRate keeps directory updates to a share of the link's capacity, as far as the pacer has measured that.
// It is not safe for concurrent use.
func (d *Dispatcher) AdaptDirectoryRate() {
	now := time.Now()
	bytesPerSecond := float64(min(directoryWindowsPerSecond*d.pacer.GetWindowBytes(), directoryBytesPerSecond))
	bytesPerSecond += d.resources.directoryAllowance.updateRate(d.workers.count(), d.pacer.GetDecreaseTime(), now)
	d.resources.directoryLinkBytes.SetLimits(getDirectoryLinkLimits(bytesPerSecond), now)
	d.resources.directoryBytes.SetLimits(getDirectoryKeyLimits(bytesPerSecond), now)
}
