package peering

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestIsolatedWorkerHoldsTheRoutesOfASample(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	var routes *directory.Node
	for number := range 1000 {
		route := makeRoute(number, "192.0.2.1")
		f.publishRoute(route)
		routes = routes.Set(GetWorkerID(route).getSelection().Name, nil, buildLeaf("0", api.Encode(route), nil))
	}
	root := buildLeaf(directory.WorkersScope, nil, routes)
	require.False(t, f.UpdateSample(SomeReachable))
	require.True(t, f.UpdateSample(NoneReachable))
	for _, selection := range f.ListSelections()[2:] {
		query := directory.Query{Selection: selection}
		pruned := lo.Must(query.Verify(root.GetHash(), query.Prove(root, 0), nil))
		f.setContent(discovery.GetClosestRouteSelection(selection), &directory.Node{Key: directory.FindClosestRouteName(pruned, selection.Name)})
	}
	require.Empty(t, f.ListSample(), "the routes have not been fetched")
	f.poll()
	require.Len(t, f.ListSample(), maxSampleCount)

	f.advance(2 * introductionLifetime)
	f.poll()
	require.Len(t, f.ListRoutes(), 1+maxSampleCount)
	f.UpdateSample(AllReachable)
	f.advance(refetchInterval)
	require.Empty(t, f.ListSample())
	require.Len(t, f.ListRoutes(), 1)
}
