package manager

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// Each worker of a site that is cut from two others needs two forwarded connections. The 15 s exceed the heartbeat timeout.
func TestForwarderAdmitsTheWorkersOfALargeSite(t *testing.T) {
	const workerCount, connectionsPerWorker = 600, 2
	connectionCounts := map[int]int{}
	synctest.Test(t, func(*testing.T) {
		f := newForwarder(fairshare.NewMonitor(slog.New(slog.DiscardHandler)))
		for range 15 {
			for index := range workerCount {
				for connectionCounts[index] < connectionsPerWorker && f.admitWorker(certificate.PublicKey{byte(index), byte(index >> 8)}) == nil {
					connectionCounts[index]++
				}
			}
			time.Sleep(time.Second)
		}
	})
	servedCount := lo.Count(lo.Values(connectionCounts), connectionsPerWorker)
	knownissue.ExpectFailure(t, "HALT-120", lo.Validate(servedCount == workerCount, "%d of %d workers have their connections", servedCount, workerCount))
}
