package docker

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"testing"

	"github.com/moby/moby/api/types/network"
	"github.com/moby/moby/api/types/system"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestIsolatedBridgeFollowsTheEngineSettings(t *testing.T) {
	const bindingOption, mtuOption = "com.docker.network.bridge.host_binding_ipv4", "com.docker.network.driver.mtu"
	e := newFakeEngine(t)
	networks := []network.Network{{Name: "bridge", Options: map[string]string{
		bindingOption: "127.0.0.1", mtuOption: "1400", interContainerOption: "true", "com.docker.network.bridge.name": "docker0",
	}}}
	e.configure(func() {
		e.routes["GET /networks"] = func(*http.Request) (int, any) { return http.StatusOK, networks }
		e.routes["POST /networks/create"] = func(request *http.Request) (int, any) {
			var created network.Network
			lo.Must0(json.NewDecoder(request.Body).Decode(&created))
			networks = append(networks, created)
			return http.StatusCreated, struct{}{}
		}
	})
	ensureBridge := func(expectedCount int) (newest network.Network) {
		bridge, err := e.ensureIsolatedBridge(t.Context())
		require.NoError(t, err)
		e.configure(func() {
			require.Len(t, networks, 1+expectedCount)
			newest = networks[expectedCount]
		})
		require.Equal(t, newest.Name, bridge.Name)
		return newest
	}
	first := ensureBridge(1)
	require.Equal(t, map[string]string{bindingOption: "127.0.0.1", mtuOption: "1400", interContainerOption: "false"}, first.Options)
	require.True(t, isolatedBridgeRange.Overlaps(first.IPAM.Config[0].Subnet))
	ensureBridge(1)

	e.configure(func() { networks[0].Options[mtuOption] = "1300" })
	second := ensureBridge(2)
	require.Equal(t, "1300", second.Options[mtuOption])
	require.NotEqual(t, first.Name, second.Name)
	require.False(t, first.IPAM.Config[0].Subnet.Overlaps(second.IPAM.Config[0].Subnet))

	e.configure(func() {
		networks = networks[:1]
		e.info.DefaultAddressPools = []system.NetworkAddressPool{{Base: netip.MustParsePrefix("10.201.0.0/16"), Size: 24}}
	})
	require.Empty(t, ensureBridge(1).IPAM.Config, "the engine selects from its configured pools")
}
