package process

import (
	"context"
	"errors"
	"syscall"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

// runHealthCheck is driver.RunHealthCheck for a process. Network probes go to loopback.
func runHealthCheck(ctx context.Context, spec *api.TaskSpec, environment []string, isHealthy bool, onHealthy func()) error {
	check := spec.HealthCheck
	return driver.RunHealthCheck(ctx, check, func(ctx context.Context) error {
		if len(check.Command) == 0 {
			return driver.ProbeNetwork(ctx, check, "127.0.0.1")
		}
		return probeCommand(ctx, command{arguments: check.Command, environment: environment, workingDirectory: spec.WorkingDirectory})
	}, isHealthy, onHealthy)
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
