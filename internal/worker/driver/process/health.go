package process

import (
	"context"
	"errors"
	"syscall"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

// runHealthCheck is driver.RunHealthCheck for the task of e. Network probes go to loopback.
func runHealthCheck(ctx context.Context, e entry, spec *api.TaskSpec, environment []string, onHealthy func()) error {
	check := spec.HealthCheck
	return driver.RunHealthCheck(ctx, check, func(ctx context.Context) error {
		switch {
		case len(check.Command) > 0:
			return probeCommand(ctx, spec, environment)
		case e.Healthy:
			// The task has its port, and finding the owner takes a scan of all processes.
			return driver.ProbeNetwork(ctx, check, probeAddress.String())
		}
		return probeOwnListener(ctx, check, e.PID)
	}, e.Healthy, func() {
		e.Healthy = true
		onHealthy()
	})
}

func probeCommand(ctx context.Context, spec *api.TaskSpec, environment []string) error {
	probe, err := resolveCommand(spec.HealthCheck.Command, environment, spec.WorkingDirectory)
	if err != nil {
		return err
	}
	pid, err := probe.Start(0, nil, nil, nil)
	if err != nil {
		return err
	}
	exits := make(chan exit, 1)
	started := children.watchChild(pid, func(outcome exit) { exits <- outcome })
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
