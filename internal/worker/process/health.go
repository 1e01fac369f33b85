package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"syscall"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wait"
)

// runHealthCheck probes a task until ctx ends, and then returns nil, or until the task is unhealthy, and then returns
// why. It calls onHealthy at the first success, unless isHealthy is set already.
//
// Failures count as in Docker: one per interval, and none in the start period before the first success. Unlike Docker,
// it also probes between those, until the first success, so that a rollout does not wait a whole interval per task.
func runHealthCheck(ctx context.Context, spec *api.TaskSpec, environment []string, isHealthy bool, onHealthy func()) error {
	check := spec.HealthCheck
	interval := cmp.Or(time.Duration(check.IntervalMs)*time.Millisecond, defaultProbeInterval)
	timeout := cmp.Or(time.Duration(check.TimeoutMs)*time.Millisecond, defaultProbeTimeout)
	startPeriodEnd := time.Now().Add(time.Duration(check.StartPeriodMs) * time.Millisecond)
	nextCountedAt, startupInterval, failureCount := time.Now().Add(interval), minStartupProbeInterval, uint32(0)
	for {
		delay := time.Until(nextCountedAt)
		isCounted := isHealthy || delay <= startupInterval
		if !isCounted {
			delay, startupInterval = startupInterval, min(2*startupInterval, maxStartupProbeInterval)
		}
		if wait.Sleep(ctx, delay) != nil {
			return nil
		}
		isInStartPeriod := !isHealthy && time.Now().Before(startPeriodEnd)
		err := probeTask(ctx, spec, environment, timeout)
		if ctx.Err() != nil {
			return nil
		}
		if err == nil || isCounted {
			nextCountedAt = time.Now().Add(interval)
		}
		switch {
		case err == nil:
			if failureCount = 0; !isHealthy {
				isHealthy = true
				onHealthy()
			}
		case isCounted && !isInStartPeriod:
			if failureCount++; failureCount >= cmp.Or(check.Retries, defaultProbeRetries) {
				return fmt.Errorf("%d consecutive health checks failed, the last with: %w", failureCount, err)
			}
		}
	}
}

func probeTask(ctx context.Context, spec *api.TaskSpec, environment []string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	switch check := spec.HealthCheck; {
	case len(check.Command) > 0:
		err = probeCommand(ctx, command{arguments: check.Command, environment: environment, workingDirectory: spec.WorkingDirectory})
	case check.HttpPort != 0:
		err = probeHTTP(ctx, check.HttpPort, check.HttpPath)
	default:
		err = probeTCP(ctx, check.TcpPort)
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("no result within %v", timeout)
	}
	return err
}

func probeCommand(ctx context.Context, probe command) error {
	exits := make(chan exit, 1)
	started, err := probe.start(true, func(outcome exit) { exits <- outcome })
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		started.signal(syscall.SIGKILL)
		return ctx.Err()
	case outcome := <-exits:
		if outcome.code != 0 {
			return errors.New(outcome.message)
		}
		return nil
	}
}

// probeTransport uses no proxy and follows no redirect, so a probe never leaves the loopback interface.
var probeTransport = &http.Transport{DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10}

func probeHTTP(ctx context.Context, port uint32, path string) error {
	url := fmt.Sprintf("http://127.0.0.1:%d/%s", port, strings.TrimPrefix(path, "/"))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := probeTransport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode < http.StatusOK || response.StatusCode >= http.StatusBadRequest {
		return fmt.Errorf("HTTP status %d from %s", response.StatusCode, url)
	}
	return nil
}

func probeTCP(ctx context.Context, port uint32) error {
	connection, err := (&net.Dialer{}).DialContext(ctx, "tcp", fmt.Sprintf("127.0.0.1:%d", port))
	if err != nil {
		return err
	}
	return connection.Close()
}
