package containers

import (
	"io"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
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
	f := newFixture(t, 1)
	f.pushBusybox()
	socketPath := filepath.Join(t.TempDir(), "s")
	syslog := lo.Must(net.ListenPacket("unixgram", socketPath))
	go func() { _, _ = io.Copy(io.Discard, syslog.(*net.UnixConn)) }()
	f.expectSuccess("grant add report log-driver:syslog", "")
	// The second line has several parts in the engine's cache.
	f.expectExitCode("quorate service create --name report --update-monitor 100ms --restart-condition none --log-driver syslog --log-opt syslog-address=unixgram://"+socketPath+
		` REGISTRY/busybox sh -c 'echo first; printf "%040000d\n" 7; echo error >&2; until [ -e /tmp/exit ]; do sleep 0.1; done; exit 3'`, 0, "")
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
	output, err := f.runCommand("service logs --raw report")
	require.NoError(t, err)
	knownissue.ExpectFailure(t, "LOSS-125", lo.Validate(strings.Contains(output, "last"), "the log is %q, expected the line of the outage too", output))
}
