package execrelay

import (
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/prerequisite"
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

func TestGuardStopsTheProcessBeforeItsInputEnds(t *testing.T) {
	for _, closeOrder := range [][]int{{0, 1}, {1, 0}, nil} {
		command := exec.CommandContext(t.Context(), prerequisite.RequireProgram(t, "sleep"), "1000")
		command.Dir, command.SysProcAttr = t.TempDir(), &syscall.SysProcAttr{Setsid: true}
		if os.Getenv(unprivilegedVariable) != "" {
			command.SysProcAttr.Credential = &syscall.Credential{Uid: 1, NoSetGroups: true}
		}
		require.NoError(t, command.Start())
		connection, engine := startRelay(t)
		guard := lo.Must(connection.GuardInput(command.Process.Pid))
		require.NoError(t, connection.Close())
		connection.Kill()
		// The death of the agent closes the sockets in either order.
		for _, index := range closeOrder {
			require.NoError(t, syscall.Close(guard.sockets[index]))
		}
		if closeOrder == nil {
			guard.Release()
		}
		lo.Must(io.ReadAll(engine))
		// A process takes SIGSTOP before this signal, whose number is higher and which otherwise ends it.
		require.NoError(t, command.Process.Signal(syscall.SIGXCPU))
		var status syscall.WaitStatus
		lo.Must(syscall.Wait4(command.Process.Pid, &status, syscall.WUNTRACED, nil))
		require.Equal(t, closeOrder != nil, status.Stopped(), "the order %v gives the status %#x", closeOrder, status)
		_, _ = command.Process.Kill(), command.Wait()
	}
}

// unprivilegedVariable is set in a test process that has the user and the capabilities of the packaged agent.
const unprivilegedVariable = "QUORATE_TEST_UNPRIVILEGED"

func TestGuardOfThePackagedAgentStopsAProcessOfAnotherUser(t *testing.T) {
	if os.Geteuid() != 0 {
		prerequisite.SkipMissing(t, "a change of the user needs root")
	}
	require.Regexp(t, `(?m)^AmbientCapabilities=.*CAP_SETUID`, string(lo.Must(os.ReadFile("../../../../../packaging/systemd/docker.conf"))))
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^TestGuardStopsTheProcessBeforeItsInputEnds$", "-test.v")
	command.Env, command.SysProcAttr = append(os.Environ(), unprivilegedVariable+"=1"), &syscall.SysProcAttr{
		Credential: &syscall.Credential{Uid: 65534}, AmbientCaps: []uintptr{unix.CAP_KILL, unix.CAP_SETUID, unix.CAP_DAC_OVERRIDE},
	}
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS")
}

// This is what a reader sees that has left the process group of its command, which InputGuard does not stop.
func TestKillOfTheAgentAndTheRelayLeavesTheInputOpen(t *testing.T) {
	connection, engine := startRelay(t)
	lo.Must(io.WriteString(connection, "partial"))
	require.NoError(t, connection.Close())
	connection.Kill()
	var violation error
	if _, err := io.ReadAll(engine); err == nil {
		violation = errors.New("the engine reads a normal end of the input without CloseWrite")
	}
	knownissue.ExpectFailure(t, "LOSS-105", violation)
}
