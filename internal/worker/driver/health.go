package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
)

// ErrProbeUnavailable is the result of a probe that could not run through no fault of the task. It is not a failure.
var ErrProbeUnavailable = errors.New("the probe could not run")

// resourceErrors mean that the agent lacks the descriptors, memory, processes or local ports for a probe.
var resourceErrors = []error{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EAGAIN, syscall.EADDRNOTAVAIL}

// RunHealthCheck probes a task until ctx ends, and then returns nil, or until the task is unhealthy, and then returns
// why. It calls onHealthy at the first success, unless isHealthy is set already.
//
// Failures count as in Docker: one per interval, and none in the start period before the first success. Unlike Docker,
// it also probes between those, until the first success, so that a rollout does not wait a whole interval per task.
func RunHealthCheck(ctx context.Context, check *api.HealthCheck, probe func(context.Context) error, isHealthy bool, onHealthy func()) error {
	startInterval := cmp.Or(time.Duration(check.StartIntervalMs)*time.Millisecond, maxStartupProbeInterval)
	interval := cmp.Or(time.Duration(check.IntervalMs)*time.Millisecond, defaultProbeInterval)
	timeout := cmp.Or(time.Duration(check.TimeoutMs)*time.Millisecond, defaultProbeTimeout)
	startPeriodEnd := time.Now().Add(time.Duration(check.StartPeriodMs) * time.Millisecond)
	nextCountedAt, startupInterval, failureCount := time.Now().Add(interval), minStartupProbeInterval, uint32(0)
	for {
		delay := time.Until(nextCountedAt)
		isCounted := isHealthy || delay <= startupInterval
		if !isCounted {
			delay, startupInterval = startupInterval, min(2*startupInterval, max(startInterval, minStartupProbeInterval))
		}
		if wait.Sleep(ctx, delay) != nil {
			return nil
		}
		isInStartPeriod := !isHealthy && time.Now().Before(startPeriodEnd)
		err := runProbe(ctx, probe, timeout)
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
		case isCounted && !isInStartPeriod && !errors.Is(err, ErrProbeUnavailable):
			if failureCount++; failureCount >= cmp.Or(check.Retries, defaultProbeRetries) {
				return fmt.Errorf("%d consecutive health checks failed, the last with: %w", failureCount, err)
			}
		}
	}
}

func runProbe(ctx context.Context, probe func(context.Context) error, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := probe(ctx)
	if slices.ContainsFunc(resourceErrors, func(target error) bool { return errors.Is(err, target) }) {
		return fmt.Errorf("%w: %w", ErrProbeUnavailable, err)
	}
	if err != nil && ctx.Err() != nil && !errors.Is(err, ErrProbeUnavailable) {
		return fmt.Errorf("no result within %v", timeout)
	}
	return err
}

// DialFunc opens a connection, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// ProbeNetwork runs the HTTP or TCP probe of check against host.
func ProbeNetwork(ctx context.Context, check *api.HealthCheck, host string) error {
	return ProbeNetworkThrough(ctx, (&net.Dialer{}).DialContext, check, host)
}

// ProbeNetworkThrough is ProbeNetwork for a host that only dial reaches.
func ProbeNetworkThrough(ctx context.Context, dial DialFunc, check *api.HealthCheck, host string) error {
	address := net.JoinHostPort(host, fmt.Sprint(cmp.Or(check.HttpPort, check.TcpPort)))
	if check.HttpPort != 0 {
		return probeHTTP(ctx, dial, address, check.HttpPath)
	}
	return probeTCP(ctx, dial, address)
}

func probeHTTP(ctx context.Context, dial DialFunc, address, path string) error {
	// The transport uses no proxy and follows no redirect, so a probe reaches only its task. It would let a dial outlast ctx.
	probeTransport := &http.Transport{
		DisableKeepAlives: true, MaxResponseHeaderBytes: 64 << 10,
		DialContext: func(_ context.Context, network, address string) (net.Conn, error) { return dial(ctx, network, address) },
	}
	url := fmt.Sprintf("http://%s/%s", address, strings.TrimPrefix(path, "/"))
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

func probeTCP(ctx context.Context, dial DialFunc, address string) error {
	connection, err := dial(ctx, "tcp", address)
	if err != nil {
		return err
	}
	return connection.Close()
}
