package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/roundtrip"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (c *cluster) reportRoundTrips(roundTripUs uint32, signers ...int) {
	c.executeReports(&statepb.Report{FeatureLevel: FeatureLevel, RoundTripsUs: slices.Repeat([]uint32{roundTripUs}, 4)}, signers...)
}

func buildSetRoundTrips(roundTripsUs ...uint32) *api.Operation {
	return &api.Operation{Kind: &api.Operation_SetRoundTrips{SetRoundTrips: &api.SetRoundTrips{RoundTripsUs: roundTripsUs}}}
}

func TestReportsSetAndLowerRoundTripsButNeverRaiseThem(t *testing.T) {
	c := newCluster(t)
	c.reportRoundTrips(30_000, 0, 1, 2)
	require.Equal(t, roundtrip.Matrix{30_000, 30_000, 0, 30_000, 0, 0}, c.state.GetRoundTrips(), "without the reports of manager 3")
	c.reportRoundTrips(1, 3)
	initial := roundtrip.Matrix{30_000, 30_000, 30_000, 30_000, 30_000, 30_000}
	require.Equal(t, initial, c.state.GetRoundTrips(), "after one end has claimed less")
	c.reportRoundTrips(60_000, 0, 1, 2, 3)
	require.Equal(t, initial, c.state.GetRoundTrips(), "after both ends have measured more")
	c.reportRoundTrips(20_000, 0, 1)
	require.Equal(t, uint32(20_000), c.state.GetRoundTrips().Get(1, 0), "after both ends have measured less")
	require.Equal(t, c.state.GetRoundTrips(), reloadState(t, c.state).GetRoundTrips(), "after a snapshot")

	c.replaceManager(1)
	require.Equal(t, roundtrip.Matrix{0, 30_000, 30_000, 0, 0, 30_000}, c.state.GetRoundTrips(), "after a replacement")
}

func TestOnlyAnAdministratorRaisesRoundTrips(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("ci", api.Role_ROLE_DEPLOYER, ""))
	c.expectResult("ci", api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "", buildSetRoundTrips(1, 2, 3, 4, 5, 6))
	c.expectResult("root", codeInvalid, "has 2 values", buildSetRoundTrips(1, 2))
	c.expectResult("root", codeInvalid, "the value 0", buildSetRoundTrips(1, 2, 3, 4, 5, 0))
	c.applyOperations(buildSetRoundTrips(1, 2, 3, 4, 5, 6))
	cluster := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}).Cluster
	require.Equal(t, []uint32{1, 2, 3, 4, 5, 6}, cluster.RoundTripsUs)
}
