package execrelay

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

// startRelay returns both ends of a connection with a relay.
func startRelay(t *testing.T) (_ *Connection, engine net.Conn) {
	var ends []net.Conn
	for _, descriptor := range lo.Must(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)) {
		file := os.NewFile(uintptr(descriptor), "socket")
		ends = append(ends, lo.Must(net.FileConn(file)))
		require.NoError(t, file.Close())
	}
	connection := lo.Must(Start(ends[0].(*net.UnixConn)))
	t.Cleanup(func() {
		_, _ = connection.Close(), ends[1].Close()
		connection.Kill()
	})
	return connection, ends[1]
}

func TestRelayPassesInputAndOutputWithTheirEnds(t *testing.T) {
	connection, engine := startRelay(t)
	lo.Must(io.WriteString(connection, "input"))
	require.NoError(t, connection.CloseWrite())
	require.Equal(t, "input", string(lo.Must(io.ReadAll(engine))))
	lo.Must(io.WriteString(engine, "output"))
	require.NoError(t, engine.Close())
	require.Equal(t, "output", string(lo.Must(io.ReadAll(connection))))
}

func TestRelayKeepsTheConnectionOpenWithoutTheAgent(t *testing.T) {
	connection, engine := startRelay(t)
	require.NoError(t, connection.Close())
	// This exceeds all buffers, so it succeeds only if the relay holds the socket and reads.
	_, err := engine.Write(make([]byte, 4<<20))
	require.NoError(t, err)
	require.NoError(t, engine.Close())
	<-connection.exited
	require.NoError(t, connection.exitError)
}

func TestDeathOfTheRelayIsAnErrorAndLeavesTheInputOpen(t *testing.T) {
	connection, _ := startRelay(t)
	connection.Kill()
	_, err := io.ReadAll(connection)
	require.ErrorContains(t, err, "exec-relay: signal: killed")
	_, err = io.WriteString(connection, "input")
	require.NoError(t, err)
}
