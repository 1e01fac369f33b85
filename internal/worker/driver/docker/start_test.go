package docker

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/moby/moby/api/types/container"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/network/gate"
)

func TestGateIsReleasedOnlyAfterTheEngineHasConfirmedTheStart(t *testing.T) {
	for _, expectedErr := range []error{nil, errors.New("the engine has exited"), errStartHeld} {
		mayStart, startErr := true, expectedErr
		if errors.Is(expectedErr, errStartHeld) {
			startErr = nil
		}
		directory, connected, command := t.TempDir(), make(chan struct{}), make(chan string, 1)
		requestStart := func() error {
			connection := lo.Must(net.Dial("unixpacket", filepath.Join(directory, "socket")))
			go func() {
				run, path := serveFakeGate(connection.(*net.UnixConn))
				_ = run.Close()
				command <- path
			}()
			<-connected
			mayStart = !errors.Is(expectedErr, errStartHeld)
			return startErr
		}
		recordPath := filepath.Join(directory, "record")
		require.NoError(t, gate.CreateRecord(recordPath))
		connect := func(context.Context, int) error {
			close(connected)
			return nil
		}
		result := startBehindGate(t.Context(), directory, gate.Command{Name: "/app", RecordPath: recordPath}, requestStart, func() bool { return mayStart }, connect)
		require.Equal(t, expectedErr, result.err)
		require.Equal(t, expectedErr == nil, result.mayHaveRun)
		require.Equal(t, lo.Ternary(expectedErr == nil, "/app\x00", ""), <-command)
		require.Equal(t, expectedErr == nil, lo.Must(gate.ReadRecord(recordPath)).HasStarted)
	}
}

func TestExitIsReportedOnlyAfterAProcessThatTheEngineHasLost(t *testing.T) {
	for name, loseProcess := range map[string]func(e *fakeEngine){
		"the engine exits during the start": func(e *fakeEngine) {
			e.interceptRequests("/start", func(*http.Request) { panic(http.ErrAbortHandler) })
			e.recordStatus(e.Start(createTask(1)))
		},
		"the engine refuses the start": func(e *fakeEngine) {
			e.configure(func() {
				e.routes["POST /containers/{id}/start"] = func(*http.Request) (int, any) { return http.StatusInternalServerError, "transport is closing" }
			})
			e.recordStatus(e.Start(createTask(1)))
		},
		"the agent exits too": func(e *fakeEngine) { e.restartAgent() },
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			process := e.startProcess(e.prepareTask(createTask(1)))
			loseProcess(e)
			status := e.waitForExit(1)
			require.False(t, isAlive(process))
			require.True(t, status.Started)
			require.NotZero(t, status.ExitCode)
		})
	}
}

func TestTaskThatNeverRanIsPreparedAgain(t *testing.T) {
	for name, interrupt := range map[string]func(*fakeEngine, *fakeContainer){
		"the engine is down": func(e *fakeEngine, _ *fakeContainer) {
			e.interceptRequests("", func(*http.Request) { panic(http.ErrAbortHandler) })
		},
		"the engine has restarted": func(e *fakeEngine, _ *fakeContainer) { e.setStartTime(2) },
		"the container was pruned": func(e *fakeEngine, c *fakeContainer) { e.configure(func() { delete(e.containers, c.id) }) },
	} {
		t.Run(name, func(t *testing.T) {
			e := newFakeEngine(t)
			interrupt(e, e.prepareTask(createTask(1)))
			require.Equal(t, driver.Status{TaskID: 1}, e.Start(createTask(1)))
			e.interceptRequests("", func(*http.Request) {})
			e.Remove(1)
			e.launchTask(createTask(1))
			require.Equal(t, driver.Status{Started: true, Healthy: true}, e.getStatus(1))
		})
	}
}

func TestUngatedStartIsNotSentToAHungRuntime(t *testing.T) {
	e := newFakeEngine(t)
	e.interceptRequests("/version", func(request *http.Request) { <-request.Context().Done() })
	e.config.runtimeCheckTimeout = 100 * time.Millisecond
	e.restartAgent()
	prepared := e.prepareTask(createTask(1))
	require.Equal(t, driver.Status{TaskID: 1}, e.Start(createTask(1)))
	e.configure(func() { require.False(t, prepared.state.Running) })
}

func TestPendingUngatedStartDefersTheReportOfAMissingEngine(t *testing.T) {
	e, reports := newFakeEngine(t), make(chan bool, 1)
	e.interceptRequests("/start", func(*http.Request) {
		e.reportEngineState(true, context.DeadlineExceeded)
		reports <- e.GetTraits().LacksEngine.Load()
	})
	e.launchTask(createTask(1))
	require.True(t, e.getStatus(1).Started)
	require.False(t, <-reports)
}

func TestPrepareOutlastsARestartOfTheEngine(t *testing.T) {
	e := newFakeEngine(t)
	var hasRestarted atomic.Bool
	e.interceptRequests("/containers/create", func(*http.Request) {
		if !hasRestarted.Swap(true) {
			e.setStartTime(2)
			panic(http.ErrAbortHandler)
		}
	})
	e.launchTask(createTask(1))
	require.True(t, e.getStatus(1).Healthy)
}

func TestBlockedCreationsDoNotBlockAnother(t *testing.T) {
	t.Parallel()
	e, unblocked := newFakeEngine(t), make(chan struct{})
	var requestCount atomic.Int32
	e.interceptRequests("/containers/create", func(*http.Request) {
		if requestCount.Add(1) <= maxConcurrentRequests {
			<-unblocked
		}
	})
	var group sync.WaitGroup
	defer group.Wait()
	defer close(unblocked)
	for taskID := range uint64(maxConcurrentRequests) {
		group.Go(func() { _ = e.Prepare(t.Context(), createTask(10+taskID)) })
	}
	e.waitUntil("all slots are in use", func() bool { return requestCount.Load() == maxConcurrentRequests })
	ctx, cancel := context.WithTimeout(t.Context(), requestTimeout/2)
	defer cancel()
	require.NoError(t, e.Prepare(ctx, createTask(1)))
}

func TestBlockedContainerDoesNotBlockTheAdoptionOfOthers(t *testing.T) {
	t.Parallel()
	e, unblocked := newFakeEngine(t), make(chan struct{})
	e.launchTask(createTask(1))
	blocked := e.prepareTask(createTask(2))
	e.interceptRequests(blocked.id+"/json", func(request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		select {
		case <-unblocked:
		case <-request.Context().Done():
		}
	})
	require.Len(t, e.restartAgent(), 2)
	require.True(t, e.getStatus(1).Healthy)
	require.Equal(t, driver.Status{Started: true}, e.getStatus(2))

	e.configure(func() { blocked.state = container.State{Status: container.StateRunning, Running: true} })
	close(unblocked)
	e.waitUntil("the completed start", func() bool { return e.getStatus(2).Healthy })
}

func TestUngatedStartThatOutlastsItsTimeoutIsNoFailure(t *testing.T) {
	t.Parallel()
	e, unblocked := newFakeEngine(t), make(chan struct{})
	request, cancelled := createTask(1), make(chan struct{})
	request.Cancelled = cancelled
	// The cancellation ends the same context as the timeout does.
	e.interceptRequests("/start", func(*http.Request) {
		close(cancelled)
		<-unblocked
	})
	c := e.launchTask(request)
	status := e.getStatus(1)
	close(unblocked)
	require.Equal(t, driver.Status{Started: true}, status)
	e.waitUntil("the completed start", func() bool { return e.getStatus(1).Healthy })
	e.configure(func() { e.exitContainer(c, 0) })
	require.Zero(t, e.waitForExit(1).ExitCode)
}

func TestLostResponseToAnUngatedStartIsNoFailure(t *testing.T) {
	e := newFakeEngine(t)
	c := e.prepareTask(createTask(1))
	e.interceptRequests("/start", func(*http.Request) {
		e.configure(func() { c.state = container.State{Status: container.StateExited} })
		panic(http.ErrAbortHandler)
	})
	e.recordStatus(e.Start(createTask(1)))
	require.Equal(t, "exit status 0", e.waitForExit(1).Message)
}

func TestGateThatCannotExecuteItsCommandHasNotRun(t *testing.T) {
	directory := t.TempDir()
	command := gate.Command{Name: "/app", RecordPath: filepath.Join(directory, "record")}
	require.NoError(t, gate.CreateRecord(command.RecordPath))
	requestStart := func() error {
		connection := lo.Must(net.Dial("unixpacket", filepath.Join(directory, "socket")))
		t.Cleanup(func() { _ = connection.Close() })
		return binary.Write(connection, binary.NativeEndian, -int64(syscall.ENOENT))
	}
	result := startBehindGate(t.Context(), directory, command, requestStart, new(driver.Task).MayStart, func(context.Context, int) error { return nil })
	require.ErrorIs(t, result.err, syscall.ENOENT)
	require.False(t, result.mayHaveRun)
}

func TestStartsAreRepeatedOnlyUntilAnOutageOfContainerdTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, startErr := &Driver{config: Config{EngineTimeout: time.Minute}}, errors.New("transport is closing: unavailable")
		require.True(t, d.trackRuntimeOutage(startErr))
		time.Sleep(time.Minute)
		require.False(t, d.trackRuntimeOutage(startErr))
		require.False(t, d.trackRuntimeOutage(nil))
		require.True(t, d.trackRuntimeOutage(startErr))
		time.Sleep(time.Hour)
		require.True(t, d.trackRuntimeOutage(startErr), "a second outage without a start in between")
	})
}

func TestPullIsRepeatedAfterARestartOfContainerd(t *testing.T) {
	e := newFakeEngine(t)
	e.configure(func() {
		pulledImage, requestCount := e.images[localImageName], 0
		clear(e.images)
		e.routes["POST /images/create"] = func(*http.Request) (int, any) {
			if requestCount++; requestCount == 1 {
				return http.StatusInternalServerError, "error creating temporary lease: transport is closing: unavailable"
			}
			e.images[localImageName] = pulledImage
			return http.StatusOK, nil
		}
	})
	require.NoError(t, e.Prepare(t.Context(), createTask(1)))
}

func TestTaskRunsWithoutAGateIfTheEngineDoesNotSeeIt(t *testing.T) {
	e := newFakeEngine(t)
	e.enableGates()
	e.configure(func() {
		create, requestCount := e.routes["POST /containers/create"], 0
		e.routes["POST /containers/create"] = func(request *http.Request) (int, any) {
			if requestCount++; requestCount == 1 {
				return http.StatusBadRequest, "bind source path does not exist: " + filepath.Join(e.config.Directory, "gates/1")
			}
			return create(request)
		}
	})
	require.Empty(t, e.launchTask(createTask(1)).Entrypoint)
	require.True(t, e.getStatus(1).Healthy)
}
