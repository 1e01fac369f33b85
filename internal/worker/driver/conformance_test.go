package driver_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

func runOnDriver(t *testing.T, name string, newDriverFixture func(*testing.T) *fixture, test func(*testing.T, *fixture)) {
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		test(t, newDriverFixture(t))
	})
}

// runOnExecutingDrivers runs test on the drivers whose tasks are programs.
func runOnExecutingDrivers(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	runOnDriver(t, "process", newProcessFixture, test)
	runOnDriver(t, "docker", newDockerFixture, test)
}

func runOnAllDrivers(t *testing.T, test func(*testing.T, *fixture)) {
	runOnExecutingDrivers(t, test)
	runOnDriver(t, "memory", newMemoryFixture, test)
}

func TestTaskRunsUntilItIsStopped(t *testing.T) {
	runOnAllDrivers(t, func(t *testing.T, f *fixture) {
		if status := f.launchTask(1, f.createSpec("wait")); !status.Started || !status.Healthy || status.Exited {
			t.Fatalf("the status is %+v, expected a started and healthy task", status)
		}
		f.Remove(1)
		f.Stop(2)
		f.Remove(2)
		if records := f.restartAgent(); len(records) != 1 || records[1].Status.Exited {
			t.Fatalf("the records are %+v, expected one running task", records)
		}
		f.Stop(1)
		f.Stop(1)
		f.waitForExit(1)
	})
}

func TestNextAgentAdoptsTasksWithTheirIdentity(t *testing.T) {
	runOnAllDrivers(t, func(t *testing.T, f *fixture) {
		spec := f.createSpec("wait")
		spec.StopDelayMs = new(uint32(1500))
		f.launchTask(1<<60, spec)
		record := f.restartAgent()[1<<60]
		if record.Identity != createTask(1<<60, spec).Identity || record.StopDelay != 1500*time.Millisecond || !record.Status.Healthy {
			t.Errorf("the record is %+v", record)
		}
	})
}

func TestTaskIDRunsOnceUntilItIsRemoved(t *testing.T) {
	runOnAllDrivers(t, func(t *testing.T, f *fixture) {
		f.launchTask(1, f.createSpec("wait"))
		f.Stop(1)
		f.waitForExit(1)
		f.restartAgent()
		task := createTask(1, f.createSpec("wait"))
		for _, isRemoved := range []bool{false, true} {
			require.NoError(t, f.Prepare(t.Context(), task))
			if status := f.Start(task); status.Exited == isRemoved {
				t.Errorf("with isRemoved=%t, the status is %+v", isRemoved, status)
			}
			f.Remove(1)
		}
	})
}

func TestPreparedTaskIsDiscardedWithoutRunning(t *testing.T) {
	runOnAllDrivers(t, func(t *testing.T, f *fixture) {
		spec := f.createSpec("print=ran", "wait")
		spec.Secrets = []*api.SecretReference{{Name: "key"}}
		require.NoError(t, f.Prepare(t.Context(), createTask(1, spec, "value")))
		require.NoError(t, f.Prepare(t.Context(), createTask(2, spec, "value")))
		f.Remove(1)
		if records := f.restartAgent(); len(records) != 0 || f.readOutput(1)+f.readOutput(2) != "" {
			t.Errorf("the records are %+v, or a task has run", records)
		}
		if status := f.launchTask(2, spec, "value"); !status.Started {
			t.Errorf("the status is %+v, expected a start", status)
		}
	})
}

func TestTasksStartAndStopConcurrently(t *testing.T) {
	runOnAllDrivers(t, func(t *testing.T, f *fixture) {
		const taskCount = 12
		var group sync.WaitGroup
		for taskID := range uint64(taskCount) {
			group.Go(func() {
				if status := f.launchTask(taskID+1, f.createSpec("wait")); !status.Started || status.Exited {
					t.Errorf("the status is %+v, expected a running task", status)
				}
				f.Stop(taskID + 1)
			})
		}
		group.Wait()
		for taskID := range uint64(taskCount) {
			f.waitForExit(taskID + 1)
		}
	})
}

func TestExitCodeIsReportedAndOutlastsTheAgent(t *testing.T) {
	runOnExecutingDrivers(t, func(_ *testing.T, f *fixture) {
		f.launchTask(1, f.createSpec("exit=0"))
		f.launchTask(2, f.createSpec("exit=7"))
		for range 2 {
			f.expectExit(1, 0, "")
			f.expectExit(2, 7, "7")
			f.restartAgent()
		}
	})
}

func TestMissingExecutableFailsTheTask(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		spec := f.createSpec()
		spec.Command, spec.EntrypointLength = []string{"/missing"}, new(uint32(1))
		if status := f.launchTask(1, spec); status.Healthy {
			t.Errorf("the status is %+v", status)
		}
		for range 2 {
			f.expectExit(1, anyFailure, "/missing")
			f.restartAgent()
		}
	})
}

func TestTaskGetsItsEnvironmentDirectoryAndSecrets(t *testing.T) {
	runOnExecutingDrivers(t, func(_ *testing.T, f *fixture) {
		spec := f.createSpec("print=$COLOR $QUORATE_SERVICE $QUORATE_TASK_ID $QUORATE_TASK_SLOT", "read=ostype", "read="+f.secretsPath+"/renamed")
		spec.Env, spec.WorkingDirectory = []string{"COLOR=a=b", "QUORATE_TASK_ID=9"}, "/proc/sys/kernel"
		spec.Secrets = []*api.SecretReference{{Name: "key", Target: "renamed"}}
		f.launchTask(1, spec, "value")
		f.expectOutput(1, "a=b web 1 3", "Linux", "value")
	})
}

func TestAdoptedTaskGetsItsStopSignalAndThenIsKilled(t *testing.T) {
	runOnExecutingDrivers(t, func(_ *testing.T, f *fixture) {
		spec := f.createSpec("print=ready", "wait", "sleep=600000")
		spec.StopSignal, spec.StopGracePeriodMs = "usr1", new(uint32(1500))
		f.launchTask(1, spec)
		f.waitForOutput(1, "ready")
		f.restartAgent()
		f.Stop(1)
		f.expectExit(1, 137, "")
		f.expectOutput(1, "ready", "signal: user defined signal 1")
	})
}

// findFreePort returns a port that no other call returns, and that no outgoing connection takes.
func findFreePort() uint32 {
	listener := lo.Must(bootstrap.ListenOnLoopback())
	defer listener.Close()
	return uint32(listener.Addr().(*net.TCPAddr).Port)
}

func TestHealthCheckDecidesReadinessAndFailure(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		httpPort, tcpPort := findFreePort(), findFreePort()
		for index, test := range []struct {
			check   *api.HealthCheck
			step    string
			failure string
		}{
			{&api.HealthCheck{Command: []string{f.programPath, "exit=0"}}, "sleep=0", ""},
			{&api.HealthCheck{HttpPort: httpPort}, fmt.Sprint("serve=", httpPort), ""},
			{&api.HealthCheck{TcpPort: tcpPort}, fmt.Sprint("serve=", tcpPort), ""},
			{&api.HealthCheck{Disabled: true}, "sleep=0", ""},
			{&api.HealthCheck{Command: []string{f.programPath, "exit=5"}, IntervalMs: 100, Retries: 2}, "sleep=0", "2 consecutive"},
			{&api.HealthCheck{Command: []string{"/missing"}, IntervalMs: 100}, "sleep=0", "unhealthy"},
			{&api.HealthCheck{Command: []string{f.programPath, "sleep=600000"}, IntervalMs: 100, TimeoutMs: 300}, "sleep=0", "no result within"},
			{&api.HealthCheck{TcpPort: 1, IntervalMs: 100}, "sleep=0", "unhealthy"},
		} {
			taskID, spec := uint64(index+1), f.createSpec(test.step, "wait")
			spec.HealthCheck = test.check
			if f.launchTask(taskID, spec); test.failure == "" {
				f.waitForHealth(taskID)
			} else if f.expectExit(taskID, anyFailure, test.failure); f.getStatus(taskID).Healthy {
				t.Errorf("the check %v has passed", test.check)
			}
		}
	})
}

func TestOutputIsCompleteAndOutlastsTheTask(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		f.launchTask(1, f.createSpec("print-error=first", "wait", "print=", "print-long=40000", "print=last"))
		f.waitForOutput(1, "first")
		f.Stop(1)
		f.expectExit(1, 0, "")
		f.Remove(1)
		for range 2 {
			f.waitForOutput(1, "last")
			if actual := f.readOutput(1); actual != "first\nsignal: terminated\n\n"+strings.Repeat("x", 40000)+"\nlast\n" {
				t.Errorf("the output has %d bytes: %.100q", len(actual), actual)
			}
			f.restartAgent()
		}
		if tail, _, err := f.readLog(1, -5, 3); string(tail) != "las" {
			t.Errorf("3 of the last 5 bytes are %q, with the error %v", tail, err)
		}
		if foreign, _, _ := f.ReadLog("other", 1, 0, 100); len(foreign) > 0 {
			t.Errorf("a reader of another service gets %q", foreign)
		}
	})
}

func TestNewestOutputIsRetained(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		const lineCount = 150_000
		f.launchTask(1, f.createSpec(fmt.Sprint("print-lines=", lineCount)))
		f.expectExit(1, 0, "")
		f.waitForOutput(1, fmt.Sprintln(lineCount-1))
		output := f.readOutput(1)
		if len(output) > logstore.MaxLogBytes || len(output) < logstore.MaxLogBytes/2 {
			t.Errorf("%d bytes are retained, expected about %d", len(output), logstore.MaxLogBytes)
		}
		lines := strings.Fields(output)
		for index, line := range lines {
			if expected := fmt.Sprintf("%099d", lineCount-len(lines)+index); line != expected {
				t.Fatalf("line %d is %q, expected %q", index, line, expected)
			}
		}
	})
}
