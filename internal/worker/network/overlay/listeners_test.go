package overlay

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestListenerIsRememberedWithoutAPublishedPortAndAcrossARestart(t *testing.T) {
	dockertest.RequireIsolation(t)
	socket, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	address, startedAt := netip.MustParseAddrPort(socket.Addr().String()), time.Now()
	router := openRouters(t, discovery.View{})[0]
	seenAt := newUplink(router.site, nil).listeners[listener{address.Addr(), Port{Number: address.Port()}}]
	require.WithinRange(t, seenAt, startedAt, time.Now())
}
