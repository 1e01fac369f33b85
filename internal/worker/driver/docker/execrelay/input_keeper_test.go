package execrelay

import (
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// openKeeper returns a keeper whose peer runs serve.
func openKeeper(t *testing.T, serve func(net.Listener)) *InputKeeper {
	address := &net.UnixAddr{Net: "unix", Name: filepath.Join(t.TempDir(), "s")}
	listener := lo.Must(net.ListenUnix("unix", address))
	t.Cleanup(func() { _ = listener.Close() })
	go serve(listener)
	keeper := lo.Must(OpenInputKeeper(lo.Must(net.DialUnix("unix", nil, address)), "/wait"))
	t.Cleanup(keeper.Close)
	return keeper
}

// serveWait responds as the engine does, whose container exits with the close of exited.
func serveWait(exited <-chan struct{}) func(net.Listener) {
	return func(listener net.Listener) {
		server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			response.(http.Flusher).Flush()
			select {
			case <-exited:
			case <-request.Context().Done():
			}
		})}
		_ = server.Serve(listener)
	}
}

// startKeptInput returns the engine's end of a connection that only keeper holds.
func startKeptInput(t *testing.T, keeper *InputKeeper) (engine net.Conn, release func()) {
	connection, engine := startRelay(t)
	release = lo.Must(keeper.Keep(connection))
	require.NoError(t, connection.Close())
	connection.Kill()
	return engine, release
}

// hasInputEnded does not block.
func hasInputEnded(engine net.Conn) (hasEnded bool) {
	lo.Must0(lo.Must(engine.(*net.UnixConn).SyscallConn()).Control(func(descriptor uintptr) {
		count, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_DONTWAIT)
		hasEnded = count == 0 && err == nil
	}))
	return hasEnded
}

func TestKillOfTheAgentAndTheRelayLeavesTheInputOpen(t *testing.T) {
	exited := make(chan struct{})
	keeper := openKeeper(t, serveWait(exited))
	first, _ := startKeptInput(t, keeper)
	released, release := startKeptInput(t, keeper)
	last, _ := startKeptInput(t, keeper)
	release()
	lo.Must(io.ReadAll(released))
	keeper.Close()
	require.Never(t, func() bool { return hasInputEnded(first) || hasInputEnded(last) }, 300*time.Millisecond, 10*time.Millisecond,
		"the engine reads a normal end of the input without CloseWrite")
	close(exited)
	lo.Must(io.ReadAll(io.MultiReader(first, last)))
}

func TestKeeperHoldsMoreSocketsThanOneMessageAndPassesTheEndOfInput(t *testing.T) {
	keeper := openKeeper(t, serveWait(t.Context().Done()))
	connection, engine := startRelay(t)
	var releases []func()
	for range 2*maxMessageDescriptors + 1 {
		releases = append(releases, lo.Must(keeper.Keep(connection)))
	}
	require.Equal(t, 3, keeper.messageCount)
	lo.Must(io.WriteString(connection, "input"))
	require.NoError(t, connection.CloseWrite())
	require.Equal(t, "input", string(lo.Must(io.ReadAll(engine))))
	for _, release := range releases {
		release()
	}
	require.Zero(t, keeper.messageCount)
	require.NotZero(t, lo.Must(unix.FcntlInt(keeper.sender.Fd(), unix.F_GETFL, 0))&unix.O_NONBLOCK)
}

func TestKeeperRefusesInputBehindAProxy(t *testing.T) {
	keeper := openKeeper(t, func(listener net.Listener) {
		accepted := lo.Must(listener.Accept())
		defer accepted.Close()
		// The engine's response takes longer than the proxy's reads. The last of them ends with the descriptor.
		for flags := 0; flags&unix.MSG_CTRUNC == 0; {
			_, _, flags, _, _ = accepted.(*net.UnixConn).ReadMsgUnix(make([]byte, 1024), nil)
		}
		_, _ = io.WriteString(accepted, "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
		_, _ = io.Copy(io.Discard, accepted)
	})
	connection, _ := startRelay(t)
	_, err := keeper.Keep(connection)
	require.ErrorIs(t, err, ErrNotKept)
}
