package overlay

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// openPolledRouter returns the router of worker 0, which has a poller and no view.
func openPolledRouter(t *testing.T) *Router {
	dockertest.RequireIsolation(t)
	router, err := Open(Config{Owner: "0123456789ab", Directory: t.TempDir(), Logger: slog.Default()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, router.RemoveAll(context.Background())) })
	router.TakeRefreshes()
	return router
}

// createRoutes returns the content of routesSelection with worker 0, whose tunnel may be nil, and otherRoutes.
func createRoutes(tunnel *api.WorkerTunnel, otherRoutes ...*workerpb.DirectoryRoute) *directory.Node {
	key := getWorkerKey(0)
	own := &workerpb.DirectoryRoute{Subnet: getTaskAddress(0, 0), Address: "127.0.0.1", KeyPrefix: key[:directory.KeyPrefixLength], Tunnel: tunnel}
	routes := (*directory.Node)(nil).Set(directory.EncodeID(0), api.Encode(&workerpb.DirectoryRoutes{
		Settings: &api.NetworkSettings{AddressRange: testRange, Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD}, Routes: append(otherRoutes, own),
	}), nil)
	routes.Seal(0)
	return routes
}

func writeView(t *testing.T, router *Router, view discovery.View) {
	router.ApplyView(getWorkerKey(0), view)
	require.NoError(t, router.update(t.Context(), false))
}

func TestTaskWaitsForItsTunnelItsNetworkAndTheGuests(t *testing.T) {
	router := openPolledRouter(t)
	member := &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"public"}}
	router.AddTask(1, member)
	result := make(chan error, 1)
	go func() { result <- router.WaitForPrerequisites(t.Context(), member) }()
	network, guests := directory.Selection{Scope: "public"}, directory.Selection{Scope: directory.GetGuestScope("public")}
	var empty *directory.Node
	withGuests, routes := empty.Set(directory.GuestsName, nil, empty.Set("service", []byte{}, nil)), createRoutes(router.GetTunnel())
	withGuests.Seal(0)
	for _, step := range []struct {
		view     discovery.View
		expected string
	}{
		{discovery.View{network: nil}, "own route"},
		{discovery.View{network: nil, routesSelection: createRoutes(nil)}, "own route"},
		{discovery.View{routesSelection: routes}, network.Scope},
		{discovery.View{routesSelection: routes, network: withGuests}, guests.Scope},
	} {
		writeView(t, router, step.view)
		require.Contains(t, router.planned.findMissingPrerequisite(member), step.expected)
		require.Empty(t, router.planned.findMissingPrerequisite(&Attachment{}), "a task without a network")
		require.Empty(t, result)
	}
	writeView(t, router, discovery.View{routesSelection: routes, network: withGuests, guests: nil})
	require.NoError(t, <-result)
}

func TestOfflineRestartDoesNotWaitForNewGuests(t *testing.T) {
	router := openPolledRouter(t)
	withGuests := (*directory.Node)(nil).Set(directory.GuestsName, nil, createScopeContent("guest", 1))
	withGuests.Seal(0)
	member := &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"public"}, IsRestart: true}
	router.AddTask(1, member)
	writeView(t, router, discovery.View{routesSelection: createRoutes(router.GetTunnel()), {Scope: "public"}: withGuests})
	require.Contains(t, router.planned.findMissingPrerequisite(member), directory.GetGuestScope("public"))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, router.WaitForPrerequisites(ctx, member))
}

func TestExitedTaskKeepsItsNetworksAndItsSwarmViewUntilItIsReleased(t *testing.T) {
	router, network := openPolledRouter(t), directory.Selection{Scope: "site"}
	name, swarmDirectory := directory.Selection{Scope: "site", Name: "db"}, string(router.site.getSwarmDirectory(1))
	router.AddTask(1, &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"site"}, HasSwarmAPI: true})
	require.NoError(t, os.MkdirAll(swarmDirectory, 0o700))
	lo.Must(router.site.getResolver().AddRequest(name))
	router.RemoveTask(1)
	for _, mayRunAgain := range []bool{true, false} {
		router.ReleaseExitedTasks(func(uint64) bool { return mayRunAgain })
		require.Equal(t, mayRunAgain, lo.Contains(router.ListSelections(), network))
		require.Equal(t, mayRunAgain, router.site.getResolver().HasRequest(name))
		router.MaintainSwarmSockets(t.Context(), true)
		_, err := os.Stat(swarmDirectory)
		require.Equal(t, mayRunAgain, err == nil)
	}
}

func TestAdoptedTaskWithoutACopyOfItsNetworkHasNoExternalAccess(t *testing.T) {
	p := newRecordedPlanner()
	attachment := &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"a"}}
	p.setTasks(map[uint64]*localTask{1: {Attachment: attachment, isAdopted: true}})
	require.Empty(t, p.listValues("external_tasks"))
}

func TestRestartedTaskGetsConnectionsOnlyWhenItIsReady(t *testing.T) {
	router, restarted, other := openPolledRouter(t), getTaskAddress(0, 2), getTaskAddress(0, 3)
	var report taskReport
	setRecord := router.path.planner.records.write
	router.path.planner.records.write = func(key resolver.Key, value *string) {
		if setRecord(key, value); key == resolver.ProbeKey {
			require.NoError(t, json.Unmarshal([]byte(*value), &report))
		}
	}
	view := setService(nil, "a", 1, &workerpb.DirectoryEndpoint{Address: restarted}, &workerpb.DirectoryEndpoint{Address: other})
	view[routesSelection] = createRoutes(router.GetTunnel())
	router.AddTask(uint64(other), &Attachment{Address: ConvertAddress(other), Networks: []string{"a"}})
	router.AddTask(uint64(restarted), &Attachment{Address: ConvertAddress(restarted), Networks: []string{"a"}, IsRestart: true})
	require.Empty(t, router.tasks[uint64(restarted)].refreshes, "no copy can be refreshed without a lease")
	for index, isReady := range []bool{false, true, false} {
		if index > 0 {
			router.SetTaskReadiness(uint64(restarted), isReady)
		}
		writeView(t, router, view)
		require.Equal(t, isReady, report.contains(ConvertAddress(restarted)))
		require.Equal(t, isReady, lo.Contains(router.path.planner.balancers.byKey[balancerKey{serviceID: 1}].targets, ConvertAddress(restarted)))
	}
}

func TestRouteOfANewPeerPrecedesItsEndpoints(t *testing.T) {
	router, address := openPolledRouter(t), getTaskAddress(2, 9)
	writeView(t, router, discovery.View{routesSelection: createRoutes(router.GetTunnel())})
	setRecord, hasPlannedName := router.path.planner.records.write, false
	router.path.planner.records.write = func(key resolver.Key, value *string) {
		if setRecord(key, value); key == resolver.GetTaskKey("a", resolver.FormatPointerName(ConvertAddress(address))) {
			hasPlannedName = true
			require.Contains(t, lo.Must(router.path.routes.listRoutes(peersTable)), getSubnet(ConvertAddress(address)))
		}
	}
	view := setService(nil, "a", 1, &workerpb.DirectoryEndpoint{Address: address})
	view[routesSelection] = createRoutes(router.GetTunnel(), makeRemoteRoute(2))
	writeView(t, router, view)
	require.True(t, hasPlannedName)
}

func TestFirstMemberFetchesTheGuestScopeAndKeepsItUnlessItIsEmpty(t *testing.T) {
	router, scope := openPolledRouter(t), directory.GetGuestScope("public")
	network, guests := directory.Selection{Scope: "public"}, directory.Selection{Scope: scope}
	router.AddTask(1, &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"public"}})
	router.ApplyView(getWorkerKey(0), discovery.View{network: nil})
	require.Contains(t, router.ListSelections(), guests)
	leaving := setService(nil, scope, 1, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 2)})[guests]
	for _, content := range []*directory.Node{leaving, nil} {
		router.ApplyView(getWorkerKey(0), discovery.View{network: nil, guests: content})
		require.Equal(t, content != nil, lo.Contains(router.ListSelections(), guests))
	}
}
