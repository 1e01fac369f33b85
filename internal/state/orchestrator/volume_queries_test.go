package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// listVolumeItems reads all pages of query, one item at a time, and returns the names of its volumes and instances.
func (s *simulation) listVolumeItems(query *api.Query, prefix string) (names []string) {
	for query = query.CloneVT(); ; {
		query.Limit = 1
		page := newReader(s.fleet).Query(query, prefix)
		s.require(page.Code == api.ResultCode_RESULT_CODE_APPLIED, "query %v failed: %s", query, page.Message)
		for _, info := range page.Volumes {
			names = append(names, info.Definition.Name)
		}
		for _, info := range page.VolumeInstances {
			names = append(names, api.FormatInstanceName(info.Volume, info.Number))
		}
		if query.PageToken = page.NextPageToken; query.PageToken == nil {
			return names
		}
	}
}

func TestQueriesListVolumesAndInstancesWithinTheReadersPrefix(t *testing.T) {
	const volumes, instances = api.QueryKind_QUERY_KIND_VOLUMES, api.QueryKind_QUERY_KIND_VOLUME_INSTANCES
	s := newContainerSimulation(t, 2)
	s.deployTogether(addToStack("shop", makeMountingSpec("shop_db", 2, `source: "shop_data"`)), addToStack("shop", makeMountingSpec("shop_web", 1, hostPathText)))
	s.deployTogether(convertToGlobal(makeMountingSpec("bank", 1, `source: "bank_logs"`, `source: "shop_data" read_only: true`)))
	s.removeNamedService("shop_web")
	s.runUntilSettled()

	require.Equal(t, []string{"bank_logs", "shop:/srv/www", "shop_data"}, s.listVolumeItems(&api.Query{Kind: volumes}, ""))
	require.Equal(t, []string{"shop:/srv/www", "shop_data"}, s.listVolumeItems(&api.Query{Kind: volumes}, "shop"))
	require.Equal(t, []string{"shop:/srv/www", "shop_data"}, s.listVolumeItems(&api.Query{Kind: volumes, Stack: "shop"}, ""))
	require.Equal(t, []string{"bank_logs", "shop_data"}, s.listVolumeItems(&api.Query{Kind: volumes, Service: "bank"}, ""))
	require.Equal(t, []string{"bank_logs/unnumbered", "bank_logs/unnumbered", "shop:/srv/www/1", "shop_data/1", "shop_data/2"}, s.listVolumeItems(&api.Query{Kind: instances}, ""))
	require.Equal(t, []string{"shop_data/2"}, s.listVolumeItems(&api.Query{Kind: instances, Volume: "shop_data", Worker: "worker-1"}, ""))
	require.Empty(t, s.listVolumeItems(&api.Query{Kind: instances, OnlyLost: true}, ""))
	for _, name := range []string{"bank_logs", "shop_missing"} {
		require.Equal(t, api.ResultCode_RESULT_CODE_NOT_FOUND, newReader(s.fleet).Query(&api.Query{Kind: instances, Volume: name}, "shop").Code)
	}

	info := newReader(s.fleet).Query(&api.Query{Kind: volumes, Volume: "shop_data"}, "").Volumes[0]
	require.Equal(t, [][]string{{"bank", "shop_db"}, {"shop_db"}, {"worker-0", "worker-1"}}, [][]string{info.Services, info.Writers, info.Workers})
	require.Equal(t, []string{"shop_db"}, newReader(s.fleet).Query(&api.Query{Kind: volumes, Volume: "shop_data"}, "shop").Volumes[0].Services)
	query := &api.Query{Kind: instances, Volume: "shop_data"}
	require.Equal(t, []string{"shop_db.1", "bank.worker-0"}, newReader(s.fleet).Query(query, "").VolumeInstances[0].Tasks)
	require.Equal(t, []string{"shop_db.1"}, newReader(s.fleet).Query(query, "shop").VolumeInstances[0].Tasks)
	require.Equal(t, []string{"shop_data/2"}, s.listAssignedTasks("shop_db")[1].VolumeInstances)
	require.EqualValues(t, 3, newReader(s.fleet).Summarize().Volumes)
}
