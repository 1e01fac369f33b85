package process

import (
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/require"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestTaskIsStoppedAndFailsWhenItsProbeFails(t *testing.T) {
	for kind, createProbe := range map[string]func(*testing.T) (probe *api.HealthCheck, breakProbe func(), cause string){
		"command": func(t *testing.T) (*api.HealthCheck, func(), string) {
			marker := filepath.Join(t.TempDir(), "broken")
			probe := &api.HealthCheck{Command: []string{"sh", "-c", `[ "$MODE" = test -a ! -e ` + marker + " ]"}}
			return probe, func() { require.NoError(t, os.WriteFile(marker, nil, 0o600)) }, "exited with code 1"
		},
		"HTTP": func(t *testing.T) (*api.HealthCheck, func(), string) {
			var isBroken atomic.Bool
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if isBroken.Load() || request.RequestURI != "/health?full=1" {
					writer.WriteHeader(http.StatusServiceUnavailable)
					return
				}
				// The probe passes only if it does not follow this.
				http.Redirect(writer, request, "/elsewhere", http.StatusFound)
			}))
			t.Cleanup(server.Close)
			probe := &api.HealthCheck{HttpPort: uint32(server.Listener.Addr().(*net.TCPAddr).Port), HttpPath: "health?full=1"}
			return probe, func() { isBroken.Store(true) }, "HTTP status 503"
		},
		"TCP": func(t *testing.T) (*api.HealthCheck, func(), string) {
			server := httptest.NewServer(http.NotFoundHandler())
			t.Cleanup(server.Close)
			return &api.HealthCheck{TcpPort: uint32(server.Listener.Addr().(*net.TCPAddr).Port)}, server.Close, "dial tcp"
		},
	} {
		t.Run(kind, func(t *testing.T) {
			probe, breakProbe, cause := createProbe(t)
			probe.IntervalMs, probe.Retries = 20, 2
			// The task exits with code 0 when it is stopped, and must fail all the same.
			spec := createScriptSpec(`trap "exit 0" TERM; echo ready; while :; do sleep 0.05; done`)
			spec.Env, spec.HealthCheck = []string{"MODE=test"}, probe
			f := openFixture(t, Config{AllowCommands: true})
			if f.startTask(1, spec).Healthy {
				t.Fatal("the task is healthy before its first probe")
			}
			f.waitForLine(1)
			waitUntil(t, "the task is healthy", func() bool { return f.getStatus(1).Healthy })
			// The probes go on after a restart.
			f = f.reopen()
			breakProbe()
			f.expectExit(1, driver.ExitCodeUnknown, cause)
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
