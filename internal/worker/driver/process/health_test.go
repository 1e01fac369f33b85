package process

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

const serverPortVariable = "QUORATE_TEST_SERVER_PORT"

// serveProbes is a task that listens with SO_REUSEPORT and exits with 0 at SIGTERM. It responds with status 503 once its
// working directory has a file named "failing", and closes its listener once it has one named "closed".
func serveProbes(port string) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1) })
	}}
	ctx, _ := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	listener := lo.Must(config.Listen(ctx, "tcp", "127.0.0.1:"+port))
	go http.Serve(listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { //nolint:errcheck // It ends with the listener.
		if _, err := os.Stat("failing"); err == nil || request.RequestURI != "/health?full=1" {
			writer.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		// The probe passes only if it does not follow this.
		http.Redirect(writer, request, "/elsewhere", http.StatusFound)
	}))
	for fmt.Println("ready"); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if _, err := os.Stat("closed"); err == nil {
			listener.Close()
		}
	}
	syscall.Exit(0)
}

// reservePort returns a loopback port on which only sockets with SO_REUSEPORT can listen until the test ends.
func reservePort(t *testing.T) uint32 {
	socket := lo.Must(unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0))
	t.Cleanup(func() { require.NoError(t, unix.Close(socket)) })
	require.NoError(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	require.NoError(t, unix.Bind(socket, &unix.SockaddrInet4{Addr: probeAddress.As4()}))
	return uint32(lo.Must(unix.Getsockname(socket)).(*unix.SockaddrInet4).Port)
}

func createServerSpec(t *testing.T, port uint32, probe *api.HealthCheck) *api.TaskSpec {
	probe.HttpPath, probe.IntervalMs, probe.Retries, probe.StartPeriodMs = "health?full=1", 20, 2, uint32(testTimeout.Milliseconds())
	return &api.TaskSpec{
		Command: []string{lo.Must(os.Executable())}, WorkingDirectory: t.TempDir(), HealthCheck: probe,
		Env: []string{"MODE=test", serverPortVariable + "=" + strconv.Itoa(int(port))},
	}
}

func TestOldTaskDoesNotRespondToTheProbeOfANewOne(t *testing.T) {
	f, port := openFixture(t, Config{AllowCommands: true}), reservePort(t)
	for taskID := range uint64(2) {
		f.startTask(taskID+1, createServerSpec(t, port, &api.HealthCheck{HttpPort: port}))
		waitUntil(t, "the task is healthy", func() bool { return f.getStatus(taskID + 1).Healthy })
	}
	for index, probe := range []*api.HealthCheck{{TcpPort: port}, {HttpPort: port}} {
		spec := createServerSpec(t, port, probe)
		spec.Command, probe.StartPeriodMs = sleepCommand, 0
		f.startTask(uint64(3+index), spec)
		f.expectExit(uint64(3+index), 143, "does not belong to this task")
	}

	failing := createServerSpec(t, port, &api.HealthCheck{HttpPort: port})
	require.NoError(t, os.WriteFile(filepath.Join(failing.WorkingDirectory, "failing"), nil, 0o600))
	f.startTask(5, failing)
	f.waitForLine(5)
	for range 5 {
		if err := probeOwnListener(t.Context(), failing.HealthCheck, f.getEntry(5).PID); err == nil || f.getStatus(5).Healthy {
			t.Fatal("a task that shares its port and responds with status 503 has passed a probe")
		}
	}
}

func TestTaskIsStoppedAndFailsWhenItsProbeFails(t *testing.T) {
	port := reservePort(t)
	for kind, test := range map[string]struct {
		probe         *api.HealthCheck
		marker, cause string
	}{
		"command": {&api.HealthCheck{Command: []string{"sh", "-c", `[ "$MODE" = test -a ! -e failing ]`}}, "failing", "exited with code 1"},
		"HTTP":    {&api.HealthCheck{HttpPort: port}, "failing", "HTTP status 503"},
		"TCP":     {&api.HealthCheck{TcpPort: port}, "closed", "dial tcp"},
	} {
		t.Run(kind, func(t *testing.T) {
			// The task exits with code 0 when it is stopped, and must fail all the same.
			spec := createServerSpec(t, port, test.probe)
			f := openFixture(t, Config{AllowCommands: true})
			if f.startTask(1, spec).Healthy {
				t.Fatal("the task is healthy before its first probe")
			}
			f.waitForLine(1)
			waitUntil(t, "the task is healthy", func() bool { return f.getStatus(1).Healthy })
			// The probes go on after a restart.
			f = f.reopen()
			require.NoError(t, os.WriteFile(filepath.Join(spec.WorkingDirectory, test.marker), nil, 0o600))
			f.expectExit(1, driver.ExitCodeUnknown, test.cause)
		})
	}
}

func TestProbeThatHangsFailsAtItsTimeout(t *testing.T) {
	f := openFixture(t, Config{AllowCommands: true})
	probe := &api.HealthCheck{Command: []string{"sleep", "1000"}, IntervalMs: 10, TimeoutMs: 20}
	f.startTask(1, &api.TaskSpec{Command: sleepCommand, HealthCheck: probe})
	f.expectExit(1, 143, "unhealthy: 3 consecutive health checks failed, the last with: no result within 20ms")
}

func TestEarlyFailuresDoNotCount(t *testing.T) {
	hour := uint32(time.Hour.Milliseconds())
	for name, probe := range map[string]*api.HealthCheck{
		"in the start period":       {IntervalMs: 5, StartPeriodMs: hour, Retries: 1},
		"before the first interval": {IntervalMs: hour, Retries: 1},
	} {
		t.Run(name, func(t *testing.T) {
			// The probe passes at its fourth run.
			probe.Command = []string{"sh", "-c", "echo >> runs; [ $(wc -l < runs) -ge 4 ]"}
			spec := &api.TaskSpec{Command: sleepCommand, HealthCheck: probe, WorkingDirectory: t.TempDir()}
			f := openFixture(t, Config{AllowCommands: true})
			f.startTask(1, spec)
			waitUntil(t, "the probes decide", func() bool { return f.getStatus(1).Healthy || f.getStatus(1).Exited })
			if status := f.getStatus(1); status.Exited {
				t.Errorf("the status is %+v", status)
			}
		})
	}
}

func TestDaemonOfAProbeEndsWithItsTask(t *testing.T) {
	f, spec := openFixture(t, Config{AllowCommands: true}), &api.TaskSpec{Command: sleepCommand, WorkingDirectory: t.TempDir()}
	spec.HealthCheck = &api.HealthCheck{Command: []string{
		"sh", "-c", `setsid sh -c 'echo $$ >pid; exec sleep 1000' & until [ -s pid ]; do sleep 0.01; done`,
	}}
	f.startTask(1, spec)
	waitUntil(t, "the task is healthy", func() bool { return f.getStatus(1).Healthy })
	pid := strings.TrimSpace(string(lo.Must(os.ReadFile(filepath.Join(spec.WorkingDirectory, "pid")))))
	waitUntil(t, "the daemon runs", func() bool { return isRunning(pid) })
	f.Stop(1)
	waitUntil(t, "the daemon exits", func() bool { return !isRunning(pid) })
}
