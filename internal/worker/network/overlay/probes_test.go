package overlay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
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
