package manager

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// admitSite returns how many of workerCount workers, of a site that is cut from two others, get their two forwarded connections.
func admitSite(t *testing.T, workerCount int, duration time.Duration) (servedCount int, hasBacklog bool) {
	const connectionsPerWorker = 2
	connectionCounts := map[int]int{}
	synctest.Test(t, func(*testing.T) {
		f := newForwarder(fairshare.NewMonitor(slog.New(slog.DiscardHandler)), func(certificate.PublicKey, time.Time) { hasBacklog = true })
		for range duration / time.Second {
			for index := range workerCount {
				for connectionCounts[index] < connectionsPerWorker && f.admitWorker(certificate.PublicKey{byte(index), byte(index >> 8)}) == nil {
					connectionCounts[index]++
				}
			}
			time.Sleep(time.Second)
		}
	})
	return lo.Count(lo.Values(connectionCounts), connectionsPerWorker), hasBacklog
}

// The 15 s exceed the heartbeat timeout, and the minute is the timeout during a backlog.
func TestForwarderAdmitsTheWorkersOfALargeSite(t *testing.T) {
	for workerCount, duration := range map[int]time.Duration{50: time.Second, 600: 15 * time.Second, 2000: time.Minute} {
		servedCount, hasBacklog := admitSite(t, workerCount, duration)
		require.Equal(t, workerCount, servedCount)
		require.Equal(t, workerCount > 50, hasBacklog)
	}
}

func TestForwarderAdmitsTheWorkersOfAVeryLargeSite(t *testing.T) {
	const workerCount = 3000
	servedCount, _ := admitSite(t, workerCount, time.Minute)
	knownissue.ExpectFailure(t, "HALT-120", lo.Validate(servedCount == workerCount, "%d of %d workers have their connections", servedCount, workerCount))
}
