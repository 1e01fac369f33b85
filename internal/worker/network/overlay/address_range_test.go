package overlay

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// changeAddressRange gives the router of the first worker a view with a new address range.
func changeAddressRange(t *testing.T, router *Router) {
	view, group := maps.Clone(router.view), &workerpb.DirectoryRoutes{}
	require.NoError(t, group.UnmarshalVT(view[routesSelection].Value))
	group.Settings.HasPreviousAddressRange, group.Settings.PreviousAddressRange = true, testRange
	group.Settings.AddressRange = &api.AddressRange{Address: 10 << 24, PrefixLength: 12}
	for index, route := range group.Routes {
		route.Subnet, route.PreviousSubnet = directory.GetSubnet(group.Settings.AddressRange, uint32(index), 0), route.Subnet
	}
	view[routesSelection] = view[routesSelection].Set(directory.EncodeID(0), api.Encode(group), nil)
	view[routesSelection].Seal(0)
	router.ApplyView(getWorkerKey(0), view)
	require.NoError(t, router.update(t.Context(), true))
}

func TestIngressReachesAWorkerThatKnowsOnlyThePreviousRange(t *testing.T) {
	dockertest.RequireIsolation(t)
	address := getTaskAddress(1, 9)
	routers := openRouters(t, setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
	startServer(t, startTask(t, routers[1], uint64(address), address, "red"))

	changeAddressRange(t, routers[0])
	require.NoError(t, sendRequest("/proc/1/ns/net", "tcp4", "127.0.0.1:10001", 0))
}
