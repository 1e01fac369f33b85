package launcher

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartKeepsTheArgumentsAndAppendsToTheLog(t *testing.T) {
	nodes := New(Config{Directory: t.TempDir(), Executable: "echo"})
	require.NoError(t, nodes.StartManager("manager1", "--listen", "127.0.0.1:7000"))
	require.NoError(t, nodes.GetProcess("manager1").Wait())
	require.NoError(t, nodes.RestartNode("manager1", "echo"))
	require.NoError(t, nodes.GetProcess("manager1").Wait())
	line := fmt.Sprintf("manager --key-dir %[1]s/keys --data-dir %[1]s/data --listen 127.0.0.1:7000\n", nodes.GetPath("manager1"))
	require.Equal(t, line+line, nodes.GetProcess("manager1").ReadLogTail())
}

func TestNodeHasOneProcessAtATime(t *testing.T) {
	nodes := New(Config{Directory: t.TempDir()})
	require.NoError(t, nodes.StartProgram("worker1", "sleep", "600"))
	require.EqualError(t, nodes.RestartNode("worker1", "sleep"), "worker1 is already running")
	require.NoError(t, nodes.StopAll())
	require.False(t, nodes.GetProcess("worker1").IsRunning())
}
