package containers

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/moby/moby/client"
	"github.com/prometheus/procfs"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// startScript runs script in the task web.1, and returns once it has started.
func (f *fixture) startScript(script string) (_ *exec.Cmd, input io.Writer, output io.Reader) {
	command := f.newShellCommand("exec quorate task exec -i web.1 sh -c 'echo started; " + script + "'")
	command.Stderr = f.t.Output()
	input, reader := lo.Must(command.StdinPipe()), bufio.NewReader(lo.Must(command.StdoutPipe()))
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() { _ = command.Wait() })
	require.Equal(f.t, "started\n", lo.Must(reader.ReadString('\n')))
	return command, input, reader
}

func TestCrashOfTheAgentDoesNotEndTheInputOfACommand(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name web REGISTRY/busybox nc -ll -p 9000", "")
	command, input, output := f.startScript("cat && echo > /tmp/accepted")
	lo.Must(io.WriteString(input, "partial"))
	lo.Must(io.ReadFull(output, make([]byte, len("partial"))))
	f.signalNode("worker1", syscall.SIGKILL)
	_ = command.Wait()
	require.Equal(t, 125, command.ProcessState.ExitCode())
	require.Never(t, func() bool { return !f.hasProcess("accepted") }, 2*time.Second, 100*time.Millisecond, "the command has ended without an agent")
	f.waitUntil("the restart of the agent", func() bool { return len(lo.Must(f.RestartExited())) > 0 })
	f.waitUntil("the end of the command", func() bool { return !f.hasProcess("accepted") })
	f.waitUntil("access to the task", func() bool { return f.newShellCommand("quorate task exec web.1 id").Run() == nil })
	f.expectExitCode("quorate task exec web.1 cat /tmp/accepted", 1, "No such file")
}

func TestKillOfTheAgentAndItsRelayDoesNotEndTheInputOfACommand(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name web REGISTRY/busybox nc -ll -p 9000 -e cat", "")
	t.Run("a killed port-forward resets its connections", f.checkKillOfPortForward)
	f.checkKillOfAgentAndRelay("cat && echo > /tmp/accepted")
}

// readerInOwnSession runs as under su, whose command leaves the session and the process group.
const readerInOwnSession = `busybox setsid sh -c "cat && echo > /tmp/accepted"; exit`

func TestKillOfTheAgentAndItsRelayDoesNotEndTheInputOfAReaderInAnotherSession(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name web --stop-grace-period 1s REGISTRY/busybox nc -ll -p 9000", "")
	f.checkKillOfAgentAndRelay(readerInOwnSession)
	f.expectSuccess("service rm web", "")
	f.waitUntil("the removal of the container", func() bool { return len(f.listContainerIDs()) == 0 })
}

func TestLossOfTheClientDoesNotEndTheInputOfAReaderInAnotherSession(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name web REGISTRY/busybox nc -ll -p 9000", "")
	command, input, output := f.startScript(readerInOwnSession)
	lo.Must(io.WriteString(input, "partial"))
	lo.Must(io.ReadFull(output, make([]byte, len("partial"))))
	require.NoError(t, command.Process.Kill())
	f.waitUntil("the end of the command", func() bool { return !f.hasProcess("accepted") })
	f.expectExitCode("quorate task exec web.1 cat /tmp/accepted", 1, "No such file")
}

// checkKillOfAgentAndRelay runs script, which copies its input to its output and then creates /tmp/accepted.
func (f *fixture) checkKillOfAgentAndRelay(script string) {
	t := f.t
	command, input, output := f.startScript(script)
	lo.Must(io.WriteString(input, "partial"))
	lo.Must(io.ReadFull(output, make([]byte, len("partial"))))
	agentPID := strings.TrimSpace(string(lo.Must(os.ReadFile(filepath.Join(f.directory, "worker1", "pid")))))
	relayCount := 0
	for _, process := range lo.Must(procfs.AllProcs()) {
		stat, err := process.Stat()
		if arguments, _ := process.CmdLine(); err == nil && strconv.Itoa(stat.PPID) == agentPID && slices.Contains(arguments, "exec-relay") {
			// A stopped agent does not notice the death of the relay.
			f.signalNode("worker1", syscall.SIGSTOP)
			require.NoError(t, syscall.Kill(process.PID, syscall.SIGKILL))
			relayCount++
		}
	}
	f.signalNode("worker1", syscall.SIGKILL)
	require.Equal(t, 1, relayCount)
	_ = command.Wait()
	require.Never(t, func() bool { return !f.hasProcess("accepted") }, 2*time.Second, 100*time.Millisecond, "the command has ended without an agent")
	f.waitUntil("the restart of the agent", func() bool { return len(lo.Must(f.RestartExited())) > 0 })
	f.waitUntil("the end of the command", func() bool { return !f.hasProcess("accepted") })
	f.waitUntil("access to the task", func() bool { return f.newShellCommand("quorate task exec web.1 id").Run() == nil })
	f.expectExitCode("quorate task exec web.1 cat /tmp/accepted", 1, "No such file")
}

func (f *fixture) checkKillOfPortForward(t *testing.T) {
	command := f.newShellCommand("exec quorate task port-forward web.1 0:9000 2>&1")
	output := bufio.NewReader(lo.Must(command.StdoutPipe()))
	require.NoError(t, command.Start())
	defer func() { _, _ = command.Process.Kill(), command.Wait() }()
	connection := lo.Must((&net.Dialer{}).DialContext(t.Context(), "tcp", strings.Fields(lo.Must(output.ReadString('\n')))[1]))
	defer connection.Close()
	lo.Must(io.WriteString(connection, "partial"))
	lo.Must(io.ReadFull(connection, make([]byte, len("partial"))))
	require.NoError(t, command.Process.Kill())
	_, err := io.ReadAll(connection)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestPauseOfTheAgentLeavesTheOutputOfACommandComplete(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name web REGISTRY/busybox nc -ll -p 9000", "")
	// Each process exits during the pause if the buffers before the agent hold its output, which is true up to about 1.4 MB.
	var refreshes, checks []func()
	for size := int64(1100 << 10); size < 1500<<10; size += 64 << 10 {
		command, input, output := f.startScript(fmt.Sprintf("read line; echo; until [ -e /tmp/paused ]; do sleep 0.1; done; busybox head -c %d /dev/zero", size))
		refreshes = append(refreshes, func() {
			lo.Must(io.WriteString(input, "\n"))
			lo.Must(io.ReadFull(output, make([]byte, 1)))
		})
		checks = append(checks, func() {
			require.Equal(t, size, lo.Must(io.Copy(io.Discard, output)), "bytes of output")
			require.NoError(t, command.Wait())
		})
	}
	state := lo.Must(engine.ContainerInspect(t.Context(), f.listContainerIDs()[0], client.ContainerInspectOptions{})).Container.State
	// A manager ends a session's stream after 6 s without data, and an idle one would have used half of that.
	for _, refresh := range refreshes {
		refresh()
	}
	f.signalNode("worker1", syscall.SIGSTOP)
	err := os.WriteFile(fmt.Sprintf("/proc/%d/root/tmp/paused", state.Pid), nil, 0o600)
	// This exceeds the engine's 2 s, and is half of the lease.
	time.Sleep(3 * time.Second)
	f.signalNode("worker1", syscall.SIGCONT)
	require.NoError(t, err)
	for _, check := range checks {
		check()
	}
}

func TestInterruptedCopyToATaskKeepsTheEarlierFiles(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	f.expectSuccess("service create --name web --update-monitor 100ms REGISTRY/busybox nc -ll -p 9000", "")
	const name = `tree/"-it's a"`
	f.expectExitCode("mkdir tree && echo old >"+name+" && echo old >tree/large && quorate task cp tree web.1:/tmp", 0, "^$")
	f.expectExitCode("echo new >"+name+" && truncate -s 1G tree/large", 0, "^$")
	command := f.newShellCommand("exec quorate task cp tree web.1:/tmp")
	require.NoError(t, command.Start())
	f.waitUntil("the start of the large file", func() bool {
		return f.newShellCommand(`quorate task exec web.1 sh -c 'ls -lR /tmp/tree /tmp/tree/.q*' | grep -Eq ' [0-9]{6,} .*large'`).Run() == nil
	})
	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.Error(t, command.Wait())
	const inspection = `quorate task exec web.1 sh -c 'cd /tmp/tree && ls -A && cat ./-* && sha256sum large'`
	f.expectExitCode(inspection, 0, "^-it's a\nlarge\nold\n01d09d19c2139a46")
	f.expectExitCode("echo old >tree/large && quorate task cp tree web.1:/tmp && "+inspection, 0, "^-it's a\nlarge\nnew\n01d09d19c2139a46")
}

func TestCommandGetsItsInputBeforeAndAfterALiveRestore(t *testing.T) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	n.engineArguments = []string{"--live-restore"}
	m := n.addMachines(1, executablePath)[0]
	m.pushBusybox()
	m.expectSuccess("service create --name web --update-monitor 100ms REGISTRY/busybox nc -ll -p 9000", "")
	m.expectExitCode("echo before | quorate task exec -i web.1 cat", 0, "^before\n$")
	require.NoError(t, m.engine.Stop())
	require.NoError(t, m.engine.Start())
	m.expectExitCode("echo after | quorate task exec -i web.1 cat", 0, "^after\n$")
}
