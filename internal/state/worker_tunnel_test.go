package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestRouteSaysFromLevel5ThatItsWorkerSendsTaskNumbers(t *testing.T) {
	c := newClusterAtLevel(t, 4)
	c.applyOperations(buildAddContainerWorker("engine"))
	reportTunnel := func(stated *api.WorkerTunnel) *api.WorkerTunnel {
		condition := &statepb.WorkerCondition{WorkerKey: c.state.Fleet().GetWorkerSpec(0).GetKey(), Tunnel: c.state.Fleet().ReduceTunnel(stated)}
		c.executeReports(&statepb.Report{WorkerConditions: []*statepb.WorkerCondition{condition}, FeatureLevel: 5}, 0, 1, 2, 3)
		require.False(t, c.state.Fleet().NeedsCondition(0, condition), "the managers would repeat the condition")
		root, _ := c.state.Fleet().GetDirectory()
		var group workerpb.DirectoryRoutes
		for leaf := range root.FindNested(directory.RoutesScope).ListLeaves() {
			require.NoError(t, group.UnmarshalVT(leaf.Value))
		}
		return group.Routes[0].Tunnel
	}
	earlier := &api.WorkerTunnel{PublicKey: derivePublicKey("tunnel"), Port: 7406}
	current := &api.WorkerTunnel{PublicKey: earlier.PublicKey, Port: earlier.Port, SendsTaskNumbers: true}
	require.True(t, earlier.EqualVT(reportTunnel(current)), "the tunnel at level 4")
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 5}}})
	require.True(t, current.EqualVT(reportTunnel(current)), "the tunnel at level 5")
	require.True(t, earlier.EqualVT(reportTunnel(earlier)), "the tunnel after a return to release 0.4.0")
}
