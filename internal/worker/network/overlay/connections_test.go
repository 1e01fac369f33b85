package overlay

import (
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const hostNamespacePath = "/proc/1/ns/net"

// connectionFixture is a TCP connection of the task with taskID on router.
type connectionFixture struct {
	routers          [2]*Router
	router           *Router
	taskID           uint64
	taskEnd, peerEnd *net.TCPConn
}

// connectSockets returns both ends of a connection from clientPath to target, which leads to port 80 in serverPath.
func connectSockets(t *testing.T, clientPath, serverPath, target string) (client, server *net.TCPConn) {
	var listener net.Listener
	require.NoError(t, dockertest.RunInNetworkNamespace(serverPath, func() (err error) {
		listener, err = net.Listen("tcp4", ":80")
		return err
	}))
	defer listener.Close()
	require.NoError(t, dockertest.RunInNetworkNamespace(clientPath, func() error {
		connection, err := net.DialTimeout("tcp4", target, time.Minute)
		client, _ = connection.(*net.TCPConn)
		return err
	}))
	server = lo.Must(listener.Accept()).(*net.TCPConn)
	for _, end := range []*net.TCPConn{client, server} {
		require.NoError(t, end.SetDeadline(time.Now().Add(30*time.Second)))
		t.Cleanup(func() { _ = end.Close() })
	}
	return client, server
}

// runOnEachPath calls test with each kind of connection that a task can have.
func runOnEachPath(t *testing.T, test func(*testing.T, *connectionFixture)) {
	for workerIndex := range 2 {
		for _, kind := range []string{"server", "client", "ingress", "egress"} {
			t.Run(fmt.Sprint(kind, " on worker ", workerIndex), func(t *testing.T) {
				address, peerAddress := getTaskAddress(workerIndex, 9), getTaskAddress(0, 2)
				view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: address})
				routers := openRouters(t, setService(view, "red", 2, &workerpb.DirectoryEndpoint{Address: peerAddress}))
				f := &connectionFixture{routers: routers, router: routers[workerIndex], taskID: uint64(address)}
				taskPath := startTask(t, f.router, f.taskID, address, "red")
				peerPath := startTask(t, routers[0], uint64(peerAddress), peerAddress, "red")
				switch kind {
				case "server":
					f.peerEnd, f.taskEnd = connectSockets(t, peerPath, taskPath, "10.64.0.1:80")
				case "client":
					f.taskEnd, f.peerEnd = connectSockets(t, taskPath, peerPath, "10.64.0.2:80")
				case "ingress":
					f.peerEnd, f.taskEnd = connectSockets(t, hostNamespacePath, taskPath, "127.0.0.1:10001")
				case "egress":
					f.taskEnd, f.peerEnd = connectSockets(t, taskPath, hostNamespacePath, f.router.GetHostAddress().String()+":80")
				}
				test(t, f)
			})
		}
	}
}

// exitTask ends the task's process, and removes the task from its router.
func (f *connectionFixture) exitTask(t *testing.T) {
	process := lo.Must(os.FindProcess(f.router.tasks[f.taskID].process.pid))
	require.NoError(t, process.Kill())
	lo.Must(process.Wait())
	require.NoError(t, f.taskEnd.Close())
	f.router.RemoveTask(f.taskID)
	require.NoError(t, f.router.update(t.Context(), true))
	f.router.path.flows.deleteRequestedFlows()
}

// fillBuffers writes until the task's socket has data that its peer has no room for, and returns the number of bytes. A timeout
// alone does not show that, because it can expire before the write begins.
func (f *connectionFixture) fillBuffers(t *testing.T) (writtenCount int) {
	chunk := make([]byte, 1<<20)
	for {
		require.NoError(t, f.taskEnd.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		count, err := f.taskEnd.Write(chunk)
		if writtenCount += count; err == nil {
			continue
		}
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		var unsentCount int
		require.NoError(t, lo.Must(f.taskEnd.SyscallConn()).Control(func(descriptor uintptr) {
			unsentCount = lo.Must(unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQNSD))
		}))
		if count == 0 && unsentCount > 0 {
			return writtenCount
		}
	}
}

func TestExitedTaskDeliversItsUnsentData(t *testing.T) {
	dockertest.RequireIsolation(t)
	runOnEachPath(t, func(t *testing.T, f *connectionFixture) {
		writtenCount := f.fillBuffers(t)
		f.exitTask(t)
		require.True(t, f.router.hasLinkOfExitedTask())

		// The peer's worker has the endpoint for the first bytes, and not for the others.
		firstCount := lo.Must(io.CopyN(io.Discard, f.peerEnd, int64(writtenCount/4)))
		applyEndpoints(t, f.routers)
		remainingCount, err := io.Copy(io.Discard, f.peerEnd)
		require.NoError(t, err)
		require.EqualValues(t, writtenCount, firstCount+remainingCount)
		require.NoError(t, f.peerEnd.Close())
		require.Eventually(t, func() bool { return !f.router.hasLinkOfExitedTask() }, time.Minute, flushPollInterval)
	})
}

func TestConnectionToARemovedTaskIsReset(t *testing.T) {
	dockertest.RequireIsolation(t)
	runOnEachPath(t, func(t *testing.T, f *connectionFixture) {
		// Without the link, the task's FIN is lost.
		require.NoError(t, deleteLink(f.router.site.links, getLinkName(ConvertAddress(uint32(f.taskID)))))
		f.exitTask(t)
		applyEndpoints(t, f.routers)
		lo.Must(f.peerEnd.Write([]byte{0}))
		_, err := f.peerEnd.Read([]byte{0})
		require.ErrorIs(t, err, syscall.ECONNRESET)
	})
}

func TestConnectionOutlastsTheRepairOfItsTasksLink(t *testing.T) {
	dockertest.RequireIsolation(t)
	runOnEachPath(t, func(t *testing.T, f *connectionFixture) {
		require.NoError(t, deleteLink(f.router.site.links, getLinkName(ConvertAddress(uint32(f.taskID)))))
		lo.Must(f.peerEnd.Write([]byte{0}))
		require.NoError(t, f.router.update(t.Context(), true))
		_, err := f.taskEnd.Read([]byte{0})
		require.NoError(t, err)
	})
}

func TestConnectionToTheResolverIsNotReset(t *testing.T) {
	dockertest.RequireIsolation(t)
	view := setService(nil, "red", 1, &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 9)})
	path := startTask(t, openRouters(t, view)[0], 1, getTaskAddress(0, 2), "red")
	require.NoError(t, dockertest.RunInNetworkNamespace(path, func() error {
		_, _, err := (&dns.Client{Net: "tcp4", Timeout: time.Minute}).Exchange(new(dns.Msg).SetQuestion("service1.", dns.TypeA), "127.0.0.11:53")
		return err
	}))
}
