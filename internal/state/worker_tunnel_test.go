package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// reportTunnel returns the tunnel in the route of worker 0 after it has stated one.
func (c *cluster) reportTunnel(stated *api.WorkerTunnel) *api.WorkerTunnel {
	condition := &statepb.WorkerCondition{WorkerKey: c.state.Fleet().GetWorkerSpec(0).GetKey(), Tunnel: c.state.Fleet().ReduceTunnel(stated)}
	c.executeReports(&statepb.Report{WorkerConditions: []*statepb.WorkerCondition{condition}, FeatureLevel: 5}, 0, 1, 2, 3)
	require.False(c.t, c.state.Fleet().NeedsCondition(0, condition), "the managers would repeat the condition")
	root, _ := c.state.Fleet().GetDirectory()
	var group workerpb.DirectoryRoutes
	for leaf := range root.FindNested(directory.RoutesScope).ListLeaves() {
		require.NoError(c.t, group.UnmarshalVT(leaf.Value))
	}
	return group.Routes[0].Tunnel
}

func TestRouteSaysFromLevel5ThatItsWorkerSendsTaskNumbers(t *testing.T) {
	c := newClusterAtLevel(t, 4)
	c.applyOperations(buildAddContainerWorker("engine"))
	earlier := &api.WorkerTunnel{PublicKey: derivePublicKey("tunnel"), Port: 7406}
	current := &api.WorkerTunnel{PublicKey: earlier.PublicKey, Port: earlier.Port, SendsTaskNumbers: true}
	require.True(t, earlier.EqualVT(c.reportTunnel(current)), "the tunnel at level 4")
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 5}}})
	current.AppliedKind, earlier.AppliedKind = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_WIREGUARD
	require.True(t, current.EqualVT(c.reportTunnel(current)), "the tunnel at level 5")
	require.True(t, earlier.EqualVT(c.reportTunnel(earlier)), "the tunnel after a return to release 0.4.0")
}

func TestWorkerCanAcknowledgeOnlyTheCurrentTunnel(t *testing.T) {
	const wireGuard, vxlan = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("engine"))
	for index, step := range []struct{ setting, stated, expected api.TunnelKind }{
		{vxlan, 0, vxlan}, {wireGuard, vxlan, vxlan}, {wireGuard, 0, vxlan}, {wireGuard, wireGuard, wireGuard}, {wireGuard, vxlan, wireGuard},
	} {
		c.applyOperations(&api.Operation{Kind: &api.Operation_UpdateNetwork{UpdateNetwork: &api.UpdateNetwork{Tunnel: step.setting}}})
		route := c.reportTunnel(&api.WorkerTunnel{PublicKey: derivePublicKey("tunnel"), Port: 7406, AppliedKind: step.stated})
		require.Equal(t, step.expected, route.AppliedKind, "step %d", index)
	}
}

func TestWorkerCanStartASwitchOnlyWhileItIsPendingAtLevel6(t *testing.T) {
	const wireGuard, vxlan = api.TunnelKind_TUNNEL_KIND_WIREGUARD, api.TunnelKind_TUNNEL_KIND_VXLAN
	for _, level := range []uint32{5, 6} {
		c := newClusterAtLevel(t, level)
		c.applyOperations(buildAddContainerWorker("engine"))
		for _, step := range []struct {
			name                      string
			setting, statedKind       api.TunnelKind
			statesSwitch, isSwitching bool
		}{
			{"no change is pending", wireGuard, wireGuard, true, false},
			{"the switch starts", vxlan, wireGuard, true, true},
			{"the change is undone", wireGuard, wireGuard, true, true},
			{"the agent restarts", wireGuard, 0, false, true},
			{"the acknowledgement is outdated", wireGuard, vxlan, false, true},
			{"the worker acknowledges", wireGuard, wireGuard, false, false},
			{"a faulty worker states a switch", wireGuard, vxlan, true, false},
		} {
			c.applyOperations(&api.Operation{Kind: &api.Operation_UpdateNetwork{UpdateNetwork: &api.UpdateNetwork{Tunnel: step.setting}}})
			route := c.reportTunnel(&api.WorkerTunnel{PublicKey: derivePublicKey("tunnel"), Port: 7406, AppliedKind: step.statedKind, IsSwitching: step.statesSwitch})
			require.Equal(t, wireGuard, route.AppliedKind, "level %d: %s", level, step.name)
			require.Equal(t, step.isSwitching && level == 6, route.IsSwitching, "level %d: %s", level, step.name)
		}
		require.Equal(t, level == 6, c.state.Fleet().GetNetwork().AnnouncesTunnelSwitches)
	}
}
