package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/peering"
)

func TestWorkerWithRoutesOnDemandBlamesItselfOnlyAfterProbingASample(t *testing.T) {
	for _, isSampleReachable := range []bool{true, false} {
		ps := newPeerSet(&site{Config: Config{Owner: "absent"}})
		ps.settings, ps.own = &api.NetworkSettings{HasRoutesOnDemand: true}, &workerpb.DirectoryRoute{Subnet: getTaskAddress(9, 0)}
		ps.bySubnet = map[netip.Prefix]*peer{}
		for index := range 3 {
			ps.addPeer(&peer{}, makeRemoteRoute(index))
		}
		sampled := ps.ordered[2]
		runRounds := func() *api.WorkerProblem {
			for range isolationProbes + 1 {
				selected := map[*peer]bool{ps.ordered[0]: true, ps.ordered[1]: true}
				addSampledPeers(ps, selected)
				for p := range selected {
					if p == sampled && isSampleReachable {
						p.missedCount, p.reportedAt = 0, time.Now()
					}
					p.isUnreachable = p.missedCount >= maxMissedProbes
					p.missedCount++
				}
			}
			return NewProblem(ps.checkReachability())
		}
		problem := runRounds()
		require.False(t, problem.BlocksTasks() || problem.IsSuspected)
		require.Equal(t, peering.NoneReachable, ps.reachability)
		ps.sample = []peering.WorkerID{peering.GetWorkerID(sampled.route)}
		require.Equal(t, !isSampleReachable, runRounds().BlocksTasks())
	}
}
