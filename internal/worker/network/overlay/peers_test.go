package overlay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestRouteWithoutATunnelDoesNotReplaceOneWithItsKeyPrefix(t *testing.T) {
	key := certificate.PublicKey{1}
	genuine := &workerpb.DirectoryRoute{
		Subnet: getTaskAddress(0, 0), KeyPrefix: key[:directory.KeyPrefixLength], Tunnel: &api.WorkerTunnel{Port: 7406},
	}
	forged := &workerpb.DirectoryRoute{Subnet: getTaskAddress(1, 0), KeyPrefix: genuine.KeyPrefix}
	for _, routes := range [][]*workerpb.DirectoryRoute{{genuine, forged}, {forged, genuine}} {
		groups := (*directory.Node)(nil).Set(directory.EncodeID(0), api.Encode(&workerpb.DirectoryRoutes{Routes: routes}), nil)
		groups.Seal(0)
		own, other := &peerSet{}, &peerSet{}
		own.applyRoutes(key, groups)
		require.Equal(t, genuine.Subnet, own.own.Subnet)
		other.applyRoutes(certificate.PublicKey{2}, groups)
		require.Len(t, other.ordered, 1)
		require.Equal(t, genuine.Subnet, other.ordered[0].route.Subnet)
	}
}

func TestCopiedTunnelKeyImpairsTheCopy(t *testing.T) {
	ps := newPeerSet(&site{Config: Config{Owner: "absent"}})
	key := ps.site.privateKey.PublicKey()
	ps.settings, ps.own = &api.NetworkSettings{Tunnel: api.TunnelKind_TUNNEL_KIND_WIREGUARD}, &workerpb.DirectoryRoute{}
	ps.addPeer(&peer{}, &workerpb.DirectoryRoute{Address: "192.0.2.1", Tunnel: &api.WorkerTunnel{PublicKey: key[:]}})
	scope, err := ps.checkAddresses(nil)
	require.ErrorContains(t, err, "wireguard.key")
	require.Equal(t, api.ProblemScope_PROBLEM_SCOPE_SERVICE_NETWORKS, scope)

	ps.settings.Tunnel = api.TunnelKind_TUNNEL_KIND_VXLAN
	_, err = ps.checkAddresses(nil)
	require.NoError(t, err)
}
