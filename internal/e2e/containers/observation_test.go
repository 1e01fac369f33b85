package containers

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/moby/client"
	"github.com/prometheus/procfs"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestLogDriversAndStatisticsBesideAManagerThatForgesStatus(t *testing.T) {
	_, m := startMachineBesideFaultyManager(t, byzantine.ForgeStatus)
	m.pushImage("web:1", "1")
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	defer syslog.Close()
	create := "service create --name web --limit-memory 64M --limit-cpu 0.1 --update-monitor 100ms --log-driver syslog --log-opt syslog-address=unixgram://" + socketPath +
		" REGISTRY/web:1 print=hello spin"
	m.expectFailure(create, "grant add web log-driver:syslog")
	m.expectSuccess("grant add web log-driver:syslog", "")
	m.expectSuccess(create, "")
	m.waitForOutput("service logs web", "hello")
	message := make([]byte, 1024)
	length, _, err := syslog.ReadFrom(message)
	require.NoError(t, err)
	require.Contains(t, string(message[:length]), "hello")

	m.waitForOutput("service stats --no-stream web", `web\.1 +\S+ +([1-9]|0\.[1-9])[\d.]*% +[1-9][\d.]*[KM]iB / 64MiB +\S+B / \S+B +[1-9]`)

	m.expectFailure("service update web --log-driver none", "service logs")
	m.expectSuccess("service update web --log-opt max-size=1m --log-driver json-file --args print=second --restart-delay 1h --detach", "")
	m.waitForOutput("service logs web", "second")
}

func TestOutputOfATaskThatExitsWhileItsLogServerIsDownIsKept(t *testing.T) {
	checkExitWithoutLogServer(t, "")
}

// A task with this mode has no collector.
func TestAgentReadsTheEngineCacheWhileTheLogServerIsDown(t *testing.T) {
	checkExitWithoutLogServer(t, " --log-opt mode=non-blocking")
}

func checkExitWithoutLogServer(t *testing.T, flags string) {
	f := newFixture(t, 1)
	f.pushBusybox()
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	go func() { _, _ = io.Copy(io.Discard, syslog.(*net.UnixConn)) }()
	f.expectSuccess("grant add report log-driver:syslog", "")
	// The second line has several parts in the engine's cache.
	f.expectExitCode("quorate service create --name report --update-monitor 100ms --restart-condition none --log-driver syslog --log-opt syslog-address=unixgram://"+socketPath+
		flags+` REGISTRY/busybox sh -c 'echo first; printf "%040000d\n" 7; echo error >&2; until [ -e /tmp/exit ]; do sleep 0.1; done; exit 3'`, 0, "")
	require.NoError(t, syslog.Close())
	_ = f.newShellCommand("quorate task exec report.1 sh -c ': >/tmp/exit'").Run()
	f.waitForOutput("service ps report", "exit status 3")
	f.expectExitCode("quorate service logs --raw report | tr -s 0 | sort", 0, "^07\nerror\nfirst\n$")
	f.expectExitCode("quorate service logs --raw report | wc -c", 0, "^40013\n$")
}

func TestOutputThatATaskWritesWhileItsLogServerIsDownIsKept(t *testing.T) {
	f := newFixture(t, 1)
	f.pushBusybox()
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	f.expectSuccess("grant add report log-driver:syslog", "")
	f.expectExitCode("quorate service create --name report --update-monitor 100ms --restart-condition none --log-driver syslog --log-opt syslog-address=unixgram://"+socketPath+
		` REGISTRY/busybox sh -c 'echo first; until [ -e /tmp/exit ]; do sleep 0.1; done; echo last; exit 3'`, 0, "")
	f.waitForOutput("service logs --raw report", "first")
	require.NoError(t, syslog.Close())
	_ = f.newShellCommand("quorate task exec report.1 sh -c ': >/tmp/exit'").Run()
	f.waitForOutput("service ps report", "exit status 3")
	f.expectExitCode("quorate service logs --raw report", 0, "^first\nlast\n$")
}

// startNumberedLog starts a task with a log server. printNumbers returns once it has printed 300 numbers from first.
func startNumberedLog(t *testing.T, flags string) (_ *machine, printNumbers func(first int), readNumbers func() string, server io.Closer) {
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	n.engineArguments = []string{"--live-restore"}
	m := n.addMachines(1, executablePath)[0]
	m.pushBusybox()
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	t.Cleanup(func() { _ = syslog.Close() })
	go func() { _, _ = io.Copy(io.Discard, syslog.(*net.UnixConn)) }()
	m.expectSuccess("grant add report log-driver:syslog", "")
	m.expectExitCode("quorate service create --name report --update-monitor 100ms "+flags+" --log-driver syslog --log-opt syslog-address=unixgram://"+socketPath+
		` REGISTRY/busybox sh -c 'while sleep 0.05; do [ -s /tmp/first ] && read n </tmp/first && busybox seq $n $((n+299)) && busybox rm /tmp/first; done'`, 0, "")
	pid := lo.Must(m.engine.ContainerInspect(t.Context(), m.listContainers("report")[0].ID, client.ContainerInspectOptions{})).Container.State.Pid
	printNumbers = func(first int) {
		path := fmt.Sprintf("/proc/%d/root/tmp/first", pid)
		require.NoError(t, os.WriteFile(path, fmt.Appendln(nil, first), 0o600))
		m.waitUntil("the output", func() bool { _, err := os.Stat(path); return err != nil })
	}
	return m, printNumbers, func() string {
		output, _ := m.newShellCommand("quorate service logs --raw report 2>/dev/null").Output()
		return strings.ReplaceAll(string(output), "\r", "")
	}, syslog
}

func formatNumbers(count int) string {
	return strings.Join(lo.Map(lo.Range(count), func(number, _ int) string { return fmt.Sprintln(number) }), "")
}

func TestLogOfATaskWithALogServerHasEachLineOnceAcrossRestarts(t *testing.T) {
	for name, flags := range map[string]string{"pipes": "", "terminal": "--tty"} {
		t.Run(name, func(t *testing.T) {
			m, printNumbers, readNumbers, _ := startNumberedLog(t, flags)
			expectLines := func(count int) {
				m.waitUntil(fmt.Sprint(count, " lines"), func() bool { return strings.Contains(readNumbers(), fmt.Sprintln(count-1)) })
				require.Equal(t, formatNumbers(count), readNumbers())
				m.expectSuccess("service logs report", "")
			}
			printNumbers(0)
			expectLines(300)
			m.killAgent()
			printNumbers(300)
			m.startAgent()
			expectLines(600)
			require.NoError(t, m.engine.Stop())
			printNumbers(600)
			require.NoError(t, m.engine.Start())
			printNumbers(900)
			expectLines(1200)
			m.killAgent()
			printNumbers(1200)
			m.startAgent()
			expectLines(1500)
		})
	}
}

func TestKillOfTheLogCollectorLeavesAGapAndTheLaterLines(t *testing.T) {
	m, printNumbers, readNumbers, _ := startNumberedLog(t, "")
	printNumbers(0)
	m.waitUntil("the first lines", func() bool { return readNumbers() == formatNumbers(300) })
	collectors := lo.Filter(lo.Must(procfs.AllProcs()), func(process procfs.Proc, _ int) bool {
		arguments, _ := process.CmdLine()
		log, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/4", process.PID))
		return slices.Contains(arguments, "log-collector") && strings.HasPrefix(log, m.nodes.GetPath(m.name))
	})
	require.Len(t, collectors, 1)
	require.NoError(t, syscall.Kill(collectors[0].PID, syscall.SIGKILL))
	printNumbers(300)
	m.waitUntil("the later lines", func() bool { return strings.HasSuffix(readNumbers(), formatNumbers(600)[len(formatNumbers(300)):]) })
	require.True(t, strings.HasPrefix(readNumbers(), formatNumbers(300)))
	m.expectExitCode("quorate service logs report >/dev/null", 1, "1 gaps")
}

func TestOutputOfAnOutageOfTheLogServerAfterALiveRestoreIsKept(t *testing.T) {
	m, printNumbers, readNumbers, server := startNumberedLog(t, "--stop-grace-period 1s")
	require.NoError(t, m.engine.Stop())
	require.NoError(t, m.engine.Start())
	printNumbers(0)
	m.waitUntil("the first lines", func() bool { return readNumbers() == formatNumbers(300) })
	require.NoError(t, server.Close())
	printNumbers(300)
	m.expectSuccess("service scale report=0", "")
	output := readNumbers()
	knownissue.ExpectFailure(t, "LOSS-125", lo.Validate(output == formatNumbers(600), "the log has %d of 600 lines", strings.Count(output, "\n")))
}

// The output exceeds the engine's buffer for the log driver, and the rest fits the container's pipes.
func TestLastOutputOfATaskThatExitsWhileItsLogServerHangsIsKept(t *testing.T) {
	const lineCount = 1130
	f := newFixture(t, 1)
	f.pushBusybox()
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	defer syslog.Close()
	f.expectSuccess("grant add report log-driver:syslog", "")
	// The server's queue is full before the numbered lines begin.
	f.expectExitCode("quorate service create --detach --name report --mode replicated-job --restart-condition none --log-driver syslog --log-opt syslog-address=unixgram://"+socketPath+
		fmt.Sprintf(` REGISTRY/busybox sh -c 'busybox seq 1000; sleep 1; printf "n%%0998d\n" $(busybox seq %d); exit 3'`, lineCount), 0, "")
	f.waitForOutput("service ps report", "exit status 3")
	output, err := f.newShellCommand("quorate service logs --raw report 2>/dev/null").Output()
	receivedCount := strings.Count(string(output), "n0")
	if receivedCount < lineCount {
		require.Error(t, err, "the log has %d of %d lines, and no gap", receivedCount, lineCount)
		require.NoError(t, syslog.Close())
		f.expectExitCode("quorate service logs report >/dev/null", 1, "1 gaps")
	}
	knownissue.ExpectFailure(t, "LOSS-157", lo.Validate(receivedCount == lineCount, "the log has %d of %d lines", receivedCount, lineCount))
}
