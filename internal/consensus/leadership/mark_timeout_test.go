package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureMarkTimeout returns after how long manager 0 resigns over a block that marks manager 3, up to 10 s.
func (f *fixture) measureMarkTimeout(failedViewCount uint64) time.Duration {
	start := f.now
	progress := Progress{OldestMarkedAt: f.now.Add(-time.Second), MarkedPeer: 3, FailedViewCount: failedViewCount}
	for f.now.Sub(start) < 10*time.Second {
		if hasFailed, _ := f.CheckLeader(f.now, &progress); hasFailed {
			break
		}
		f.advanceTime(millisecond)
	}
	return f.now.Sub(start)
}

func TestNoSingleFollowerRaisesTheTimeoutOfAMarkedBlock(t *testing.T) {
	const base, delay = 120*millisecond + stallTimeout, 200 * millisecond
	for name, test := range map[string]struct {
		delayedPeers    []int
		failedViewCount uint64
		isAbsent        bool
		expected        time.Duration
	}{
		"no delay":                       {expected: base},
		"one follower and the marked":    {delayedPeers: []int{1, 3}, expected: base},
		"both unmarked followers":        {delayedPeers: []int{1, 2}, expected: base + toleranceFactor*delay},
		"two failed views":               {failedViewCount: 2, expected: 4 * base},
		"both followers still report it": {isAbsent: true, expected: 10 * time.Second},
	} {
		f := newFixture(0)
		for range 2 {
			f.advanceTime(delayPeriodLength)
			for _, peer := range test.delayedPeers {
				f.recordLinkDelay(f.now, peer, delay)
			}
		}
		f.startTerm(0)
		f.reportAbsence(test.isAbsent)
		require.Equal(t, test.expected, f.measureMarkTimeout(test.failedViewCount), name)
	}
}
