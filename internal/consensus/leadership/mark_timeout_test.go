package leadership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// measureMarkTimeout returns after how long manager 0 complains about a block that marks manager 3, up to 10 s.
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

func TestNoSingleManagerRaisesTheTimeoutOfAMarkedBlock(t *testing.T) {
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
		"two failed views":               {failedViewCount: 2, expected: base},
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

func TestTimeoutOfAMarkedBlockDoublesWithEachExpiryForAMinute(t *testing.T) {
	const base = 120*millisecond + stallTimeout
	for _, leader := range []int{0, 1} {
		f := newFixture(0)
		for _, expected := range []time.Duration{base, 2 * base, 4 * base, 8 * base, 16 * base, DefaultMaxTimeout} {
			f.EnterView(f.now, leader, false)
			require.Equal(t, expected, f.measureMarkTimeout(0), "leader %d", leader)
			f.leaveView(0, 2)
			f.EnterView(f.now, leader, false)
			f.RecordCommit(f.now, &Block{}, f.now, f.now)
		}
		f.advanceTime(memory)
		f.EnterView(f.now, leader, false)
		require.Equal(t, base, f.measureMarkTimeout(0), "leader %d, after a minute", leader)
	}
}
