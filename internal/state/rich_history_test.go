package state

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// From firstRichSeed on, histories also have mounts, ingress ports, host names, changes of runtime and the operations of
// feature level 3.
const firstRichSeed = 1000

func (g *historyGenerator) isRich() bool { return g.seed >= firstRichSeed }

func (g *historyGenerator) isSilent(index uint32) bool {
	return g.isRich() && g.seed%3 == 0 && index == uint32(g.state.Height()/170%3)
}

func (g *historyGenerator) enrichSpec(spec *api.ServiceSpec) {
	if !g.isRich() {
		return
	}
	hasLevel3 := !g.state.IsBelowLevel3()
	if hasLevel3 && spec.Update != nil && !spec.Update.StartFirst {
		spec.Update.StopFirst = g.drawOneIn(2)
	}
	if hasLevel3 && spec.Restart.Condition != 0 {
		spec.Job = g.drawOneIn(2)
	}
	if g.addWorkloadControls(spec); spec.Task.Runtime == nil {
		return
	}
	c := &api.ContainerSpec{Hostname: drawElement(g.random, "", "", "db", "web-1", "{{.Task.Name}}", "{{.Node.Hostname}}", "db-{{.Task.Slot}}")}
	for _, mount := range []*api.Mount{
		{Source: "web-data", Target: "/data"}, {Source: "web-other", Target: "/other", ReadOnly: g.drawOneIn(2)},
		{Source: "web-{{.Task.Slot}}", Target: "/slot"}, {Source: "web-archive", Target: "/archive", VolumeDriver: "nfs"}, {Target: "/anonymous"},
	} {
		if g.drawOneIn(4) {
			if hasLevel3 && g.drawOneIn(3) {
				mount.Scope = api.MountScope(g.random.IntN(4))
			}
			c.Mounts = append(c.Mounts, mount)
		}
	}
	spec.Task.Container = c
	if g.drawOneIn(4) {
		spec.Task.Ports = []*api.Port{{Target: 80, Ingress: drawElement[uint32](g.random, 80, 8080, 8081)}}
	}
	for _, network := range spec.Task.Networks {
		network.Internal = g.drawOneIn(3)
	}
}

func (g *historyGenerator) drawRichOperation(service, worker string) *api.Operation {
	if !g.isRich() || g.state.IsLevel1() {
		return nil
	}
	switch choice := g.random.IntN(30); {
	case choice == 0:
		return buildRemoveService(service)
	case choice == 1:
		return buildUpdateGrant(service, "volume-driver:nfs", "")
	case g.state.IsBelowLevel3():
	case choice >= 20 && choice < 24 && !g.state.IsBelowLevel5():
		return g.drawVolumeOperation(worker)
	case choice >= 16 && choice < 20 && !g.state.IsBelowLevel5():
		return g.drawWorkloadControl(service, worker)
	case choice < 4:
		move := &api.MoveTask{Service: service, Slot: g.random.Uint32N(4), Worker: drawElement(g.random, "", worker)}
		return &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: move}}
	case choice == 4:
		update := &api.UpdateNetwork{Tunnel: api.TunnelKind(g.random.IntN(3)), AddressRange: drawElement(g.random, nil,
			&api.AddressRange{Address: 10<<24 | 64<<16, PrefixLength: 10}, &api.AddressRange{Address: 172<<24 | 16<<16, PrefixLength: 14},
			&api.AddressRange{Address: 100<<24 | 64<<16, PrefixLength: 12})}
		return &api.Operation{Kind: &api.Operation_UpdateNetwork{UpdateNetwork: update}}
	case choice == 5 && g.drawOneIn(2):
		return &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}}
	case choice >= 24 && g.hasLevel4Inputs():
		return g.drawLevel4Operation()
	}
	return nil
}

func (g *historyGenerator) enrichUpdate(update *statepb.TaskStatusUpdate) {
	if g.isRich() && !g.state.IsBelowLevel3() {
		update.Failing = g.drawOneIn(60)
	}
}

func (g *historyGenerator) enrichCondition(condition *statepb.WorkerCondition) {
	if !g.isRich() {
		return
	}
	if g.drawOneIn(10) {
		condition.Runtime = drawElement[api.Runtime](g.random, 0, 1, 1, 1).Enum()
	}
	if g.drawOneIn(10) {
		condition.Address = drawElement(g.random, "a.test", "b.test")
	}
	if g.state.IsBelowLevel3() {
		return
	}
	if g.drawOneIn(2) {
		condition.Tunnel = &api.WorkerTunnel{PublicKey: bytes.Repeat([]byte{byte(g.random.IntN(20))}, 32), Port: 7000}
	}
	if g.drawOneIn(6) {
		condition.Problem = &api.WorkerProblem{Scope: api.ProblemScope(g.random.IntN(5)), Message: drawElement(g.random, "", "disk")}
		if g.hasLevel4Inputs() {
			condition.Problem.BlocksStandIns, condition.Problem.BlocksSecretFiles = g.drawOneIn(2), g.drawOneIn(2)
		}
	}
}

// checkReloadedTwin requires block to have the same outcome on a state that was recently loaded from a snapshot.
func (g *historyGenerator) checkReloadedTwin(parent *State, block Block, isRestored bool) {
	if !g.isRich() {
		return
	}
	if g.twin == nil || isRestored || block.Height%(1+g.seed%5*4) == 0 {
		g.twin = reloadState(g.t, parent).MatchAssignmentsRoot(parent.AssignmentsRoot())
		require.Equal(g.t, parent.AssignmentsRoot(), g.twin.AssignmentsRoot(), "root of the snapshot at height %d", parent.Height())
	}
	g.twin, _ = executeAndEnterEpoch(g.twin, block)
	require.Equal(g.t, g.state.Hash(), g.twin.Hash(), "hash at height %d", block.Height)
	require.Equal(g.t, g.state.AssignmentsRoot(), g.twin.AssignmentsRoot(), "root at height %d", block.Height)
}

func TestRichHistoriesContinueFromSnapshots(t *testing.T) {
	t.Parallel()
	for seed := uint64(firstRichSeed); seed < firstRichSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			_, last := generateReplaySteps(t, seed, 2+uint32(seed%3), FeatureLevel)
			require.EqualValues(t, FeatureLevel, last.ActiveFeatureLevel())
		})
	}
}
