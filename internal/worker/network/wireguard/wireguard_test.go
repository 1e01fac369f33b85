package wireguard

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.zx2c4.com/wireguard/wgctrl/wgtypes"
)

// fakeKernelClient stores the endpoints that wgctrl's kernel backend would send. In a call with more than 32 entries,
// that backend omits the Endpoint of every entry whose key has occurred before.
type fakeKernelClient struct {
	endpoints    map[Key]netip.AddrPort
	removalCount int
}

func (*fakeKernelClient) Device(string) (*wgtypes.Device, error) { return &wgtypes.Device{}, nil }

func (c *fakeKernelClient) ConfigureDevice(_ string, config wgtypes.Config) error {
	hasOccurred := map[Key]bool{}
	for _, entry := range config.Peers {
		if entry.Remove {
			delete(c.endpoints, entry.PublicKey)
			c.removalCount++
		} else if entry.Endpoint != nil && (len(config.Peers) <= 32 || !hasOccurred[entry.PublicKey]) {
			c.endpoints[entry.PublicKey] = entry.Endpoint.AddrPort()
		}
		hasOccurred[entry.PublicKey] = true
	}
	return nil
}

func TestResetPeersKeepTheirEndpoints(t *testing.T) {
	for _, peerCount := range []byte{1, 16, 17, 200} {
		device, client := &Device{}, &fakeKernelClient{endpoints: map[Key]netip.AddrPort{}}
		peers, expected := map[Key]Peer{}, map[Key]netip.AddrPort{}
		var keys []Key
		for index := range peerCount {
			key, endpoint := Key{index}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, index}), 7406)
			subnet := netip.PrefixFrom(netip.AddrFrom4([4]byte{10, index}), 22)
			keys, peers[key], expected[key] = append(keys, key), Peer{[]netip.Prefix{subnet}, endpoint}, endpoint
		}
		require.NoError(t, device.writePeers(client, peers, nil))
		require.NoError(t, device.writePeers(client, peers, keys))
		require.Equal(t, int(peerCount), client.removalCount)
		require.Equal(t, expected, client.endpoints, "%d peers", peerCount)
	}
}
