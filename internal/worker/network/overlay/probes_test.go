package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestOwnNameIsResolvedAgainWhileAPeerIsUnreachable(t *testing.T) {
	dockertest.RequireIsolation(t)
	routers := openRouters(t, discovery.View{})
	require.NoError(t, routers[1].RemoveAll(t.Context()))
	peers := routers[0].path.peers
	peers.own.Address = "own.test"
	peers.lookups.hosts["own.test"] = &hostState{Address: netip.MustParseAddr("127.0.0.1"), attemptedAt: time.Now()}
	for range maxMissedProbes + 1 {
		routers[0].path.probePeers(t.Context())
	}
	require.Equal(t, []string{"own.test"}, peers.lookups.listDueHosts(time.Now().Add(minSuspectLookupInterval)))
}

func TestIdlePeerStaysProbedWhileItLacksTheTaskOfAnEndpoint(t *testing.T) {
	peers := &peerSet{settings: &api.NetworkSettings{HasRoutesOnDemand: true}, bySubnet: map[netip.Prefix]*peer{}}
	p, planner, address := &peer{}, newRecordedPlanner(), getTaskAddress(1, 9)
	peers.addPeer(p, makeRemoteRoute(1))
	planner.balancers.isDead = p.lacksTask
	planner.applyView(setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	isProbedAfter := func(report taskReport) bool {
		p.report, p.reportedAt = report, time.Now().Add(time.Second)
		planner.balancers.refreshSubnet(p.subnets[0])
		selected, err := selectProbedPeers(peers, planner.balancers, func() (string, error) { return "", nil })
		require.NoError(t, err)
		return selected[p]
	}
	require.True(t, isProbedAfter(nil))
	require.False(t, isProbedAfter(taskReport(nil).add(ConvertAddress(address))))
}
