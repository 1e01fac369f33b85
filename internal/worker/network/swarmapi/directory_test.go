package swarmapi

import (
	"net"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerUsesOneProcessor(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	require.NoError(t, listener.Close())
	require.ErrorIs(t, serveListener(listener, Directory(t.TempDir())), net.ErrClosed)
	require.Equal(t, 1, runtime.GOMAXPROCS(0))
}
