package overlay

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func TestListenerIsRememberedWithoutAPublishedPortAndAcrossARestart(t *testing.T) {
	dockertest.RequireIsolation(t)
	socket, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer socket.Close()
	address, startedAt := netip.MustParseAddrPort(socket.Addr().String()), time.Now()
	router := openRouters(t, discovery.View{})[0]
	state := newUplink(router.site, nil).listeners[listener{address.Addr(), Port{Number: address.Port()}, getInode(socket)}]
	require.WithinRange(t, state.seenAt, startedAt, time.Now())
}

func getInode(socket net.Listener) uint32 {
	file := lo.Must(socket.(*net.TCPListener).File())
	defer file.Close()
	return uint32(lo.Must(file.Stat()).Sys().(*syscall.Stat_t).Ino)
}

func TestClosedListenerOfATaskHoldsItsPortOnlyAgainstOtherServices(t *testing.T) {
	dockertest.RequireIsolation(t)
	ingressPort, hostPort, address := Port{Number: 10001}, Port{Number: 8080}, getTaskAddress(0, 9)
	for _, port := range []Port{ingressPort, hostPort} {
		for controlGroup, isReleased := range map[string]bool{"docker-aaaa.scope": true, "docker-bbbb.scope": false, "ssh.service": false} {
			t.Run(fmt.Sprint(port.Number, " ", controlGroup), func(t *testing.T) {
				router := openRouters(t, discovery.View{})[0]
				socket := lo.Must(net.Listen("tcp4", fmt.Sprint(":", port.Number)))
				defer socket.Close()
				proc := t.TempDir()
				require.NoError(t, os.MkdirAll(proc+"/7/fd", 0o700))
				require.NoError(t, os.WriteFile(proc+"/7/cgroup", []byte("0::/system.slice/"+controlGroup+"\n"), 0o600))
				require.NoError(t, os.Symlink(fmt.Sprintf("socket:[%d]", getInode(socket)), proc+"/7/fd/3"))
				router.path.uplink.procDirectory = proc
				router.AddHostTask(1, HostTask{Service: "web", ContainerID: "aaaa"})
				router.AddHostTask(2, HostTask{Service: "other", ContainerID: "bbbb"})

				router.ApplyView(getWorkerKey(0), setService(router.view, "red", 1, &workerpb.DirectoryEndpoint{Address: address}))
				successor := &Attachment{Address: ConvertAddress(address), Service: "web", HostPorts: []HostPort{{hostPort, 80}}}
				require.ErrorIs(t, router.AdoptTask(uint64(address), successor, 0), errProcessExited)
				require.NoError(t, router.update(t.Context(), true))
				require.False(t, router.path.uplink.served[port], "while the socket is open")

				require.NoError(t, socket.Close())
				router.RemoveTask(1)
				router.path.uplink.checkedAt = time.Time{}
				require.NoError(t, router.update(t.Context(), true))
				require.Equal(t, isReleased, router.path.uplink.served[port])
			})
		}
	}
}

func TestClosedListenerOfTheEngineHoldsNoPort(t *testing.T) {
	dockertest.RequireIsolation(t)
	port, address := Port{Number: 8080}, getTaskAddress(0, 9)
	for enginePort, isReleased := range map[Port]bool{port: true, {IsUDP: true, Number: 8080}: false} {
		t.Run(enginePort.String(), func(t *testing.T) {
			router := openRouters(t, discovery.View{})[0]
			socket := lo.Must(net.Listen("tcp4", fmt.Sprint(":", port.Number)))
			defer socket.Close()
			router.AddHostTask(1, HostTask{Service: "web", ContainerID: "aaaa", EnginePorts: []HostPort{{enginePort, 80}}})
			successor := &Attachment{Address: ConvertAddress(address), Service: "web", HostPorts: []HostPort{{port, 80}}}
			require.ErrorIs(t, router.AdoptTask(uint64(address), successor, 0), errProcessExited)
			router.path.uplink.procDirectory = t.TempDir()
			require.NoError(t, router.update(t.Context(), true))
			require.False(t, router.path.uplink.served[port], "while the socket is open")
			require.ErrorContains(t, router.path.uplink.conflict, "listens on a published port")
			unserved, changed := router.ListUnservedPorts()
			require.Equal(t, []*api.UnservedPort{{Number: 8080}}, unserved)
			require.Len(t, changed, 1)

			require.NoError(t, socket.Close())
			router.RemoveTask(1)
			router.path.uplink.checkedAt = time.Time{}
			require.NoError(t, router.update(t.Context(), true))
			require.Equal(t, isReleased, router.path.uplink.served[port])
			if unserved, _ = router.ListUnservedPorts(); isReleased {
				require.Empty(t, unserved)
			} else {
				require.Equal(t, []*api.UnservedPort{{Number: 8080, IsHeld: true}}, unserved)
				require.ErrorContains(t, router.path.uplink.conflict, "held for its restart for 30s")
			}
		})
	}
}
