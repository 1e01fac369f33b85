package docker

import (
	"cmp"
	"context"
	"strconv"
	"syscall"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/worker/network/gate"
)

// The engine's exit code 0 is no proof of a completion. Many programs exit with 0 at `docker stop` or a shutdown, and an engine
// may store 0 for an exit code that it has lost. Where the exit code decides what happens next, the gate therefore remains
// as the init, and its record is the outcome. For any other container, inferOutcome takes every doubt for a failure.

const (
	unobservedExitMessage = "the container exited while the engine was unavailable"
	externalStopMessage   = "interrupted by a stop signal, as from `docker stop` or a shutdown"
	unrecordedExitMessage = "the container's init was killed before the command had exited"
)

// readRun returns the record of the gate of t. isFound is false without a gate, or if the record is lost or unreadable.
func (d *Driver) readRun(t *task) (_ gate.Record, isFound bool) {
	run, err := gate.ReadRecord(d.getStatePath(t.containerID, runFile))
	return run, err == nil
}

// readInitRun is readRun for a gate that remains as the init.
func (d *Driver) readInitRun(t *task) (_ gate.Record, isFound bool) {
	if !t.HasInitGate {
		return gate.Record{}, false
	}
	return d.readRun(t)
}

// applyRun replaces what the engine says of t, which has no process, with what its gate has recorded.
func (d *Driver) applyRun(t *task, seen observation) observation {
	run, isFound := d.readRun(t)
	switch {
	case isFound && !run.HasStarted:
		return observation{state: &container.State{Status: container.StateCreated, Error: cmp.Or(seen.state, &container.State{}).Error}}
	case !isFound || !t.HasInitGate:
		return seen
	case !run.HasExited:
		if seen.state != nil && seen.state.ExitCode == 0 {
			seen.failure = cmp.Or(seen.failure, unrecordedExitMessage)
		}
		return seen
	}
	recorded := observation{state: &container.State{Status: container.StateExited, ExitCode: run.ExitCode, OOMKilled: seen.state != nil && seen.state.OOMKilled}}
	if run.ExitCode == 0 {
		recorded.hasStopSignal = run.SignalMask&t.getStopSignalMask() != 0
		recorded.isCompleted = !recorded.hasStopSignal
	}
	return recorded
}

// parseSignalMask returns the bit of gate.Record.SignalMask for the signal with a decimal number, or 0.
func parseSignalMask(number string) uint64 {
	signal, err := strconv.ParseUint(number, 10, 8)
	if err != nil {
		return 0
	}
	return 1 << (signal - 1)
}

// getStopSignalMask omits SIGKILL, which cannot cause the exit code 0.
func (r *record) getStopSignalMask() uint64 {
	return (parseSignalMask(r.StopSignal) | 1<<(syscall.SIGTERM-1) | 1<<(syscall.SIGINT-1)) &^ (1 << (syscall.SIGKILL - 1))
}

// inferOutcome judges a container without a record of its init. state has the exit code 0, or is nil for a removed container.
func (d *Driver) inferOutcome(ctx context.Context, t *task, state *container.State) (seen observation, _ error) {
	seen.state = cmp.Or(state, &container.State{Status: container.StateExited})
	if seen.isCompleted = d.hasStateFile(t, completedFile); seen.isCompleted {
		return seen, nil
	}
	hasZeroExitEvent, hasStopSignal := d.scanExitEvents(ctx, t)
	// This follows the other requests, so an unchanged engine has responded to all of them.
	instance, err := d.identifyEngine(ctx)
	switch {
	case err != nil:
		return observation{}, err
	case state == nil && !hasZeroExitEvent:
		return observation{}, nil
	case t.BootID != "" && t.BootID != d.bootID:
		seen.failure = "interrupted by a restart of the worker's machine"
	case hasStopSignal || d.hasStateFile(t, interruptedFile):
		seen.hasStopSignal = true
	case d.hasLevel4ExitCodeLoss(t):
		seen.failure = unobservedExitMessage
	case isOtherInstance(t.EngineInstance, instance) && !hasZeroExitEvent:
		// The previous engine may have stopped the container, or lost its exit code.
		seen.failure = "interrupted by a restart of the engine"
	case isOtherInstance(t.EngineInstance, instance):
		// Without live restore, the new engine stops the containers that it finds, and logs no signal.
		engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
		if err != nil {
			return observation{}, err
		}
		if seen.isCompleted = engine.Info.LiveRestoreEnabled; !seen.isCompleted {
			seen.failure = "interrupted by a restart of the engine"
		}
	default:
		seen.isCompleted = true
	}
	d.storeOutcome(t, &seen)
	return seen, nil
}

// storeOutcome keeps an inferred outcome for a later driver, since the engine drops its events.
func (d *Driver) storeOutcome(t *task, seen *observation) {
	d.mutex.Lock()
	isOwnStop := t.isStopping
	d.mutex.Unlock()
	if isOwnStop && seen.isCompleted {
		seen.isCompleted, seen.hasStopSignal = false, true
	}
	if seen.isCompleted {
		d.createEmptyStateFile(t, completedFile)
	} else if seen.hasStopSignal {
		d.createEmptyStateFile(t, interruptedFile)
	}
}
