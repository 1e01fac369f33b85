package peering

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

var testRange = &api.AddressRange{Address: 10<<24 | 64<<16, PrefixLength: 10}

func getKey(number int) certificate.PublicKey {
	return certificate.PublicKey{1, byte(number), byte(number >> 8)}
}

// makeRoute returns the route of the worker with number, whose address is text.
func makeRoute(number int, address string) *workerpb.DirectoryRoute {
	key := getKey(number)
	return &workerpb.DirectoryRoute{
		WorkerIndex: uint32(number), Address: address, KeyPrefix: key[:directory.KeyPrefixLength], Tunnel: &api.WorkerTunnel{PublicKey: key[:]},
	}
}

func buildLeaf(key string, value []byte, nested *directory.Node) *directory.Node {
	leaf := (*directory.Node)(nil).Set(key, value, nested)
	leaf.Seal(0)
	return leaf
}

// fixture is the table of worker 0, with its view and its clock.
type fixture struct {
	*Table
	view discovery.View
	now  time.Time
	// directory holds the routes that poll fetches.
	directory map[WorkerID]*workerpb.DirectoryRoute
}

func newFixture(stored []byte) *fixture {
	f := &fixture{Table: NewTable(), view: discovery.View{}, now: time.Unix(1_800_000_000, 0), directory: map[WorkerID]*workerpb.DirectoryRoute{}}
	if stored != nil {
		lo.Must0(f.Load(stored))
	}
	return f
}

func (f *fixture) setContent(selection directory.Selection, content *directory.Node) {
	f.view = lo.Assign(f.view, discovery.View{selection: content})
	f.ApplyView(getKey(0), f.view, f.now)
}

func (f *fixture) enableRoutesOnDemand() *fixture {
	header := &workerpb.DirectoryRoutes{Settings: &api.NetworkSettings{AddressRange: testRange, HasRoutesOnDemand: true}}
	f.setContent(RoutesSelection, buildLeaf("0", api.Encode(header), nil))
	return f
}

// setEndpoints gives network one service, with an endpoint for each of routes.
func (f *fixture) setEndpoints(network string, routes ...*workerpb.DirectoryRoute) {
	var endpoints *directory.Node
	for index, route := range routes {
		endpoints = endpoints.Set(fmt.Sprint(index), api.Encode(&workerpb.DirectoryEndpoint{Route: api.Encode(route)}), nil)
	}
	f.setContent(directory.Selection{Scope: network}, buildLeaf("web", nil, buildLeaf("1", []byte{}, endpoints)))
}

func (f *fixture) publishRoute(route *workerpb.DirectoryRoute) {
	f.directory[GetWorkerID(route)] = route
}

// poll fetches the selected routes, and drops the copies of all others.
func (f *fixture) poll() {
	f.view = lo.OmitBy(f.view, func(selection directory.Selection, _ *directory.Node) bool {
		return selection.Scope == directory.WorkersScope
	})
	for _, selection := range f.ListSelections()[1:] {
		f.view[selection] = nil
		for id, route := range f.directory {
			if id.getSelection() == selection {
				f.view[selection] = buildLeaf("0", api.Encode(route), nil)
			}
		}
	}
	f.ApplyView(getKey(0), f.view, f.now)
}

// advance moves the clock and checks the held routes, while the workers with connectedNumbers have an open connection.
func (f *fixture) advance(duration time.Duration, connectedNumbers ...int) {
	f.now = f.now.Add(duration)
	f.CheckHeldRoutes(f.now, func(subnet uint32) Connections {
		if slices.ContainsFunc(connectedNumbers, func(number int) bool { return directory.GetSubnet(testRange, uint32(number), 0) == subnet }) {
			return OpenConnections
		}
		return NoConnections
	})
}

func (f *fixture) introduce(number int, source byte) bool {
	introduction := Introduction{Sender: GetWorkerID(makeRoute(number, "")), Source: netip.AddrFrom4([4]byte{192, 0, 2, source}), IsUnanswered: true}
	_, isAccepted := f.AcceptIntroduction(introduction, f.now)
	return isAccepted
}

func (f *fixture) listAddresses() []string {
	return slices.Sorted(slices.Values(lo.Map(f.ListRoutes(), func(route *workerpb.DirectoryRoute, _ int) string { return route.Address })))
}

func TestListedRoutesConvergeToThoseOfTheView(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f, numbersByNetwork := newFixture(nil).enableRoutesOnDemand(), map[string][]int{}
		setNetwork := func(network, version string) {
			f.setEndpoints(network, lo.Map(numbersByNetwork[network], func(number, _ int) *workerpb.DirectoryRoute {
				return makeRoute(number, fmt.Sprint(number, version))
			})...)
		}
		for range rapid.IntRange(1, 20).Draw(t, "change count") {
			network := rapid.SampledFrom([]string{"red", "blue", directory.IngressScope}).Draw(t, "network")
			numbersByNetwork[network] = rapid.SliceOfN(rapid.IntRange(1, 5), 0, 4).Draw(t, "workers")
			setNetwork(network, rapid.SampledFrom([]string{" old", " new"}).Draw(t, "version"))
		}
		expected := map[string]bool{}
		for _, network := range slices.Sorted(maps.Keys(numbersByNetwork)) {
			setNetwork(network, " new")
			for _, number := range numbersByNetwork[network] {
				expected[fmt.Sprint(number, " new")] = true
			}
		}
		f.advance(unlistedTimeout)
		require.ElementsMatch(t, lo.Keys(expected), f.listAddresses())
		require.Len(t, f.ListSelections(), 2, "a listed route is fetched")
	})
}

func TestWorkerIsDownOnlyIfAllOfItsEndpointsAreLost(t *testing.T) {
	f, lost := newFixture(nil).enableRoutesOnDemand(), makeRoute(1, "a")
	lost.IsDown = true
	f.setEndpoints("red", makeRoute(1, "a"))
	f.setEndpoints("blue", lost)
	require.False(t, f.ListRoutes()[0].IsDown)
	f.setEndpoints("red")
	require.True(t, f.ListRoutes()[0].IsDown)
}

func TestNewWorkerDisplacesARemovedOneWithItsIndexOrTunnelKey(t *testing.T) {
	sameIndex, sameKey := makeRoute(2, "new"), makeRoute(2, "new")
	sameIndex.WorkerIndex, sameKey.Tunnel = 1, makeRoute(1, "").Tunnel
	for _, successor := range []*workerpb.DirectoryRoute{sameIndex, sameKey} {
		f := newFixture(nil).enableRoutesOnDemand()
		f.setEndpoints("red", makeRoute(1, "removed"))
		f.setEndpoints("blue", successor)
		require.Equal(t, []string{"new"}, f.listAddresses())
	}
}

func TestOpenConnectionKeepsARouteUntilItsWorkerIsRemoved(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	f.publishRoute(makeRoute(1, "connected"))
	f.setEndpoints("red", makeRoute(1, "connected"), makeRoute(2, "idle"))
	f.setEndpoints("red")
	require.Len(t, f.listAddresses(), 2)
	require.True(t, f.NeedsConnections(f.now.Add(unlistedTimeout)))
	f.advance(unlistedTimeout, 1)
	f.poll()
	require.Equal(t, []string{"connected"}, f.listAddresses())
	require.Len(t, f.ListSelections(), 2, "a held route stays in every poll")

	clear(f.directory)
	f.advance(refetchInterval, 1)
	f.poll()
	require.Empty(t, f.listAddresses())
}

func TestIntroductionAddsOnlyACertifiedRoute(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	f.publishRoute(makeRoute(1, "sender"))
	require.True(t, f.introduce(1, 1) && f.introduce(2, 2))
	require.Empty(t, f.listAddresses())
	f.poll()
	require.Equal(t, []string{"sender"}, f.listAddresses())

	f.publishRoute(makeRoute(1, "moved"))
	f.advance(minRefetchInterval)
	f.introduce(1, 3)
	f.poll()
	require.Equal(t, []string{"moved"}, f.listAddresses())

	for range introductionLifetime/refetchInterval - 1 {
		f.advance(refetchInterval)
		f.poll()
	}
	require.Len(t, f.listAddresses(), 1)
	f.advance(refetchInterval)
	require.Empty(t, f.listAddresses(), "a route outlasts its use")
}

func TestIntroducedRouteOutlastsARestartAndTheLossOfTheQuorum(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	f.publishRoute(makeRoute(0, "own"))
	f.publishRoute(makeRoute(1, "sender"))
	f.introduce(1, 1)
	f.poll()
	restarted := newFixture(f.Encode()).enableRoutesOnDemand()
	for range 100 {
		restarted.advance(refetchInterval)
	}
	require.Equal(t, []string{"own", "sender"}, restarted.listAddresses())
}

func TestRouteOfASenderOutlastsItsLastEndpoint(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	f.setEndpoints("red", makeRoute(1, "introduced"), makeRoute(2, "stopped agent"), makeRoute(3, "no sender"))
	f.introduce(1, 1)
	f.setEndpoints("red")
	f.CheckHeldRoutes(f.now.Add(unlistedTimeout), func(subnet uint32) Connections {
		return lo.Ternary(subnet == directory.GetSubnet(testRange, 2, 0), ClosedConnections, NoConnections)
	})
	require.Equal(t, []string{"introduced", "stopped agent"}, f.listAddresses())
}

func TestIntroductionsAreBounded(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	require.True(t, f.introduce(1, 1))
	require.False(t, f.introduce(2, 1), "one source address has introduced two workers at once")
	acceptedCount := 1
	for number := 2; number < 2*maxPendingRoutes; number++ {
		if number%256 == 0 {
			f.now = f.now.Add(newSenderInterval)
		}
		acceptedCount += lo.Ternary(f.introduce(number, byte(number)), 1, 0)
	}
	require.Equal(t, maxPendingRoutes, acceptedCount)
	require.Len(t, f.ListSelections(), 2+maxSelectedRoutes)
	f.advance(requestTimeout)
	require.Len(t, f.ListSelections(), 2)
}

func TestChangeFromAFullMeshKeepsItsRoutesUntilTheEndpointsHaveTheirs(t *testing.T) {
	f, group := newFixture(nil), &workerpb.DirectoryRoutes{}
	for number, address := range []string{"own", "listed", "connected", "unused"} {
		route := makeRoute(number, address)
		route.WorkerIndex, route.Subnet = 0, directory.GetSubnet(testRange, uint32(number), 0)
		group.Routes = append(group.Routes, route)
	}
	f.setContent(RoutesSelection, buildLeaf("0", api.Encode(group), nil))
	require.Nil(t, f.ListRoutes())
	require.False(t, f.introduce(1, 1))
	require.Len(t, f.enableRoutesOnDemand().listAddresses(), 4)
	f.setEndpoints("red", makeRoute(1, "listed"))
	f.advance(unlistedTimeout, 2)
	require.Equal(t, []string{"connected", "listed", "own"}, f.listAddresses())
}

func TestChangeOfTheTunnelFetchesTheHeldRoutesAgain(t *testing.T) {
	f := newFixture(nil).enableRoutesOnDemand()
	f.publishRoute(makeRoute(1, "outdated"))
	f.introduce(1, 1)
	f.poll()
	f.publishRoute(makeRoute(1, "current"))
	f.poll()
	require.Equal(t, []string{"outdated"}, f.listAddresses())
	settings := &api.NetworkSettings{AddressRange: testRange, HasRoutesOnDemand: true, Tunnel: api.TunnelKind_TUNNEL_KIND_VXLAN}
	f.view = discovery.View{RoutesSelection: buildLeaf("0", api.Encode(&workerpb.DirectoryRoutes{Settings: settings}), nil)}
	require.True(t, f.ApplyView(getKey(0), f.view, f.now), "the fetch must not wait for the next periodic poll")
	f.poll()
	require.Equal(t, []string{"current"}, f.listAddresses())
}
