package pacer

import "time"

const (
	// Until the link has shown its limit, the window admits one assignment update for each worker at once, within these
	// bounds. A larger first burst overflows the packet queue of a network interface.
	initialBytesPerWorker = 2 << 10
	minInitialWindowBytes = 256 << 10
	maxInitialWindowBytes = 2 << 20
	// minWindowBytes, for each probeTimeout, is the rate that remains if no worker responds.
	// In a large fleet it is minBytesPerWorker for each, which is less than the heartbeat replies take in that time.
	minWindowBytes    = 64 << 10
	minBytesPerWorker = 16

	// probesPerWindow sets how many bytes one probe stands for.
	probesPerWindow = 64
	// One probe is charged at most 1/maxChargeDivisor of the window. In a small window, that limit rises to
	// minChargeLimitBytes or half of it. A worker that never responds cannot close the window, however large its
	// assignment update.
	maxChargeDivisor    = 8
	minChargeLimitBytes = 128 << 10
	// probeTimeout is the age at which an outstanding probe leaves the window, if no timely response has overtaken it.
	probeTimeout = time.Second

	// The window holds what the link delivers in a round: twice the shortest round trip, within these bounds.
	minRound = 100 * time.Millisecond
	maxRound = 250 * time.Millisecond
	// The shortest round trip rises by 1/roundTripDecayDivisor of the elapsed time, so that it follows the fleet.
	roundTripDecayDivisor = 1000
	// A probe is late after lateRounds rounds. Late probes to lateWorkersPerDecrease workers, and no timely one since,
	// halve the window.
	lateRounds             = 2
	lateWorkersPerDecrease = 4

	// pollInterval is how often a waiting sender looks for probes that have timed out.
	pollInterval = 50 * time.Millisecond
)
