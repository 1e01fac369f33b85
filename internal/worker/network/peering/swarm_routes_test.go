package peering

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestSwarmViewAddsRoutesThatOutlastItWhileConnected(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	listAddresses := func() []string {
		return lo.Map(f.ListRoutes(), func(route *workerpb.DirectoryRoute, _ int) string { return route.Address })
	}
	f.setEndpoints("public", makeRoute(1, "current"))
	version := f.GetVersion()
	f.SetSwarmRoutes(7, [][]byte{nil, api.Encode(makeRoute(1, "outdated")), api.Encode(makeRoute(2, "busy")), api.Encode(makeRoute(3, "idle"))}, f.now)
	require.Greater(t, f.GetVersion(), version)
	f.advance(2 * unlistedTimeout)
	require.ElementsMatch(t, []string{"current", "busy", "idle"}, listAddresses())

	f.SetSwarmRoutes(7, nil, f.now)
	f.advance(unlistedTimeout, 2)
	require.ElementsMatch(t, []string{"current", "busy"}, listAddresses())
}
