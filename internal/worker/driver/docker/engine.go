package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/moby/moby/api/types/system"
	"github.com/moby/moby/client"
	"golang.org/x/sync/semaphore"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/gate"
)

func (d *Driver) getEngine() *client.Client { return d.engine.Load() }

// connectEngine creates a client, which negotiates the API version with its first request and then keeps it.
func (d *Driver) connectEngine() error {
	connected, err := client.New(client.WithHost(d.config.Host))
	if err != nil {
		return err
	}
	if previous := d.engine.Swap(connected); previous != nil {
		return previous.Close()
	}
	return nil
}

// monitorEngine measures an outage from its first failed ping, so that a pause of the agent is none.
func (d *Driver) monitorEngine(endEngineContext context.CancelFunc) {
	var firstFailureAt, runtimeCheckedAt time.Time
	var apiVersion string
	var setup engineSetup
	for wait.Sleep(d.ctx, pingInterval) == nil {
		d.clock.measureSetback()
		ctx, cancel := context.WithTimeout(d.ctx, d.config.EngineTimeout/3)
		response, err := d.getEngine().Ping(ctx, client.PingOptions{})
		// An upgraded engine may refuse the version that its predecessor has agreed to.
		if err == nil && response.APIVersion != apiVersion {
			apiVersion, setup, err = response.APIVersion, engineSetup{}, d.connectEngine()
		}
		// An engine that was unavailable may have other settings. The next ping repeats a failed request.
		if err == nil && (setup.directories == nil || !firstFailureAt.IsZero()) {
			setup, _ = d.inspectSetup(ctx)
		}
		d.problem.Store(d.findProblem(setup))
		if cancel(); err == nil && time.Since(runtimeCheckedAt) >= runtimeCheckInterval {
			if err = d.checkRuntime(d.ctx); err == nil {
				runtimeCheckedAt = time.Now()
			}
		}
		if err == nil {
			firstFailureAt = time.Time{}
		} else if firstFailureAt.IsZero() {
			firstFailureAt = time.Now()
		}
		if err != nil && time.Since(firstFailureAt) >= d.config.EngineTimeout {
			endEngineContext()
		} else if err == nil && d.hasEngineTimedOut() {
			endEngineContext = d.renewEngineContext()
		}
		d.reportEngineState(err != nil && time.Since(firstFailureAt) >= d.config.EngineTimeout/3, err)
	}
}

// reportEngineState defers the report of an outage during a start without a gate, whose task would move and run twice.
func (d *Driver) reportEngineState(lacksEngine bool, cause error) {
	if lacksEngine && d.ungatedStartCount.Load() > 0 {
		return
	}
	if !d.startHold.SetLacksEngine(lacksEngine) && lacksEngine {
		d.config.Logger.Error("the engine does not respond; this worker gets no tasks until it does", "error", cause)
	}
}

// checkRuntime fails if containerd hangs or has stopped. The engine then still responds to pings, but waits for containerd's
// version or omits it. Docker Engine lists it whenever it has it, unlike other engines with its API.
func (d *Driver) checkRuntime(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(d.config.runtimeCheckTimeout, runtimeCheckTimeout))
	defer cancel()
	version, err := d.getEngine().ServerVersion(ctx, client.ServerVersionOptions{})
	hasComponent := func(name string) bool {
		return slices.ContainsFunc(version.Components, func(component system.ComponentVersion) bool { return component.Name == name })
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return fmt.Errorf("read the version of the engine's runtime: %w", err)
	case hasComponent("Engine") && !hasComponent("containerd"):
		return errors.New("the engine has no connection to containerd")
	}
	return nil
}

// renewEngineContext replaces d.engineContext, and returns the function that ends the new one.
func (d *Driver) renewEngineContext() context.CancelFunc {
	ctx, cancel := context.WithCancel(d.ctx)
	d.engineContext.Store(&ctx)
	return cancel
}

func (d *Driver) hasEngineTimedOut() bool { return (*d.engineContext.Load()).Err() != nil }

// limitToEngine returns a context for requests without a deadline, which ends when the engine has timed out.
func (d *Driver) limitToEngine(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(*d.engineContext.Load())
	stop := context.AfterFunc(parent, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

func (d *Driver) dialEngine(ctx context.Context) (net.Conn, error) {
	return (&net.Dialer{}).DialContext(ctx, "unix", strings.TrimPrefix(d.config.Host, "unix://"))
}

// newClientOnConnection returns a client for one request that takes connection over.
func (d *Driver) newClientOnConnection(connection net.Conn) (*client.Client, error) {
	return client.New(client.WithHost(d.config.Host), client.WithAPIVersion(d.getEngine().ClientVersion()),
		client.WithDialContext(func(context.Context, string, string) (net.Conn, error) { return connection, nil }))
}

// findEngineProcessID returns the process that serves connection, or 0.
func findEngineProcessID(connection net.Conn) int {
	pid, _ := gate.GetPeerProcessID(connection.(*net.UnixConn))
	// With socket activation, systemd has opened the socket.
	if text, err := os.ReadFile("/var/run/docker.pid"); err == nil && pid == 1 {
		pid, _ = strconv.Atoi(strings.TrimSpace(string(text)))
	}
	return pid
}

// identifyEngine returns a value that changes when the engine restarts, or "" if the agent cannot see its process. It
// fails for an engine that is shutting down, which still serves its open connections but no new one.
func (d *Driver) identifyEngine(ctx context.Context) (instance string, _ error) {
	var connection atomic.Pointer[net.Conn]
	unpooled, err := client.New(client.WithHost(d.config.Host), client.WithDialContext(func(ctx context.Context, _, _ string) (net.Conn, error) {
		dialed, err := d.dialEngine(ctx)
		if err == nil {
			connection.Store(&dialed)
		}
		return dialed, err
	}))
	if err != nil {
		return "", err
	}
	defer unpooled.Close()
	if _, err := unpooled.Ping(ctx, client.PingOptions{}); err != nil {
		return "", err
	}
	if stat, err := d.readProcessStat(findEngineProcessID(*connection.Load())); err == nil {
		instance = fmt.Sprint(stat.PID, "/", stat.Starttime)
	}
	return instance, nil
}

// isOtherInstance reports whether two results of identifyEngine are known to differ.
func isOtherInstance(earlier, later string) bool {
	return earlier != "" && later != "" && earlier != later
}

// checkEngineInstance fails if the engine is unavailable, or has restarted since identifyEngine returned expected.
func (d *Driver) checkEngineInstance(ctx context.Context, expected string) error {
	instance, err := d.identifyEngine(ctx)
	if isOtherInstance(expected, instance) {
		return errors.New("the engine has restarted")
	}
	return err
}

// waitForEngine repeats identifyEngine until it succeeds, or ctx or the driver ends.
func (d *Driver) waitForEngine(ctx context.Context) (instance string, _ error) {
	err := wait.Until(ctx, retryInterval, func() bool {
		var err error
		instance, err = d.identifyEngine(ctx)
		return err == nil || d.ctx.Err() != nil
	})
	return instance, cmp.Or(err, d.ctx.Err())
}

// acquireRequestSlot bounds the concurrent requests of one kind. A request gives up its slot after slowRequestTimeout,
// so that those that are blocked, as on a storage server, do not block all others.
func acquireRequestSlot(ctx context.Context, slots *semaphore.Weighted) (release func(), _ error) {
	if err := slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	timer := time.AfterFunc(slowRequestTimeout, func() { slots.Release(1) })
	return func() {
		if timer.Stop() {
			slots.Release(1)
		}
	}, nil
}

// ErrEngineUnavailable matches the error of Open if the engine does not list its containers.
var ErrEngineUnavailable = errors.New("cannot list the containers of Docker Engine")
