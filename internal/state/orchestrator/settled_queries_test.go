package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestQueryOmitsSettledItemsAndSumsTheRegions(t *testing.T) {
	s := newContainerSimulation(t, 3)
	unplaceable := makeMountingSpec("c", 1)
	unplaceable.Placement = &api.Placement{Constraints: []string{"node.labels.absent==1"}}
	s.deployTogether(makeMountingSpec("a", 1), makeMountingSpec("b", 1), unplaceable, makeMountingSpec("d", 1))
	s.runUntilSettled()
	var names []string
	for _, service := range newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES, MaxSettledCount: new(uint32(1))}, "").Services {
		names = append(names, service.Spec.Name)
	}
	require.Equal(t, []string{"a", "c"}, names)

	s.setWorkersDown(true, 1)
	expected := api.RegionSums{}
	for _, worker := range newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS}, "").Workers {
		expected.AddWorker(worker)
	}
	result := newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, MaxSettledCount: new(uint32(0))}, "")
	require.Len(t, result.Workers, 1)
	require.True(t, result.Workers[0].Down)
	require.NotEmpty(t, result.Regions)
	require.Equal(t, expected.ListRegions(), result.Regions)
}
