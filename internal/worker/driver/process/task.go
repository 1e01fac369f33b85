package process

import (
	"cmp"
	"context"
	"syscall"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret/memlock"
	"github.com/quorate/quorate/internal/worker/driver"
)

// task is a ledger entry and, until it exits, its process.
type task struct {
	entry
	spec    *api.TaskSpec
	process processGroup
	// stopMonitoring ends the task's goroutines. It is nil if there are none.
	stopMonitoring context.CancelFunc
	// killTimer is set once the stop signal has been sent.
	killTimer     *time.Timer
	lockedSecrets memlock.Files
	// exited is closed at the exit.
	exited chan struct{}
}

// processGroup is a task's main process together with its descendants.
type processGroup interface {
	// signal does nothing after the main process has exited, so it never reaches a process that has reused the PID.
	signal(syscall.Signal)
	// release stops watching the process and leaves it running.
	release()
}

// monitorTask marks t as started, and starts its health check.
func (d *Driver) monitorTask(t *task) {
	if t.SecretsPath != "" && memlock.CanSwap() {
		var err error
		if t.lockedSecrets, err = memlock.LockDirectory(t.SecretsPath); err != nil {
			d.config.Logger.Warn("cannot lock the secrets of a task in memory, so they can reach swap", "task", t.ID, "error", err)
		}
	}
	if t.Failure != "" {
		// An earlier agent was stopping the task.
		d.stopTask(t, t.Failure)
	}
	// A sleeping process is not the program that the health check was written for.
	check := t.spec.HealthCheck
	isProbed := t.RunsCommand && d.config.AllowCommands && check != nil && !check.Disabled && !check.ImageCommand
	t.Started, t.Healthy = true, t.Healthy || !isProbed
	if !t.RunsCommand {
		return
	}
	var ctx context.Context
	ctx, t.stopMonitoring = context.WithCancel(context.Background())
	if !t.IsSupervised {
		d.background.Go(func() { d.trimLogPeriodically(ctx, d.getLogPath(t.Service, t.ID)) })
	}
	if isProbed {
		probed, environment := t.entry, d.createEnvironment(t, t.getProbeToken())
		d.background.Go(func() {
			err := runHealthCheck(ctx, probed, t.spec, environment, func() { d.markHealthy(t) })
			if err != nil {
				d.mutex.Lock()
				defer d.mutex.Unlock()
				d.stopTask(t, "unhealthy: "+err.Error())
			}
		})
	}
}

func (d *Driver) markHealthy(t *task) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if t.process != nil {
		t.Healthy = true
		d.publishStatus(t)
	}
}

func (d *Driver) stopTask(t *task, failure string) {
	if t.process == nil || t.killTimer != nil {
		return
	}
	// startProcess has validated the signal.
	stopSignal, _ := getStopSignal(t.spec)
	gracePeriod := driver.GetStopGracePeriod(t.spec)
	process := t.process
	if t.Failure = failure; failure != "" {
		d.publishStatus(t)
	}
	process.signal(stopSignal)
	t.killTimer = time.AfterFunc(gracePeriod, func() { process.signal(syscall.SIGKILL) })
}

// receiveExit is called when the process of t has exited with outcome.
func (d *Driver) receiveExit(t *task, outcome exit) {
	if t.IsSupervised {
		// A supervisor that was killed has recorded nothing, and has left the descendants of the main process.
		if recorded, found := d.findRecordedExit(t.Token); found {
			outcome = recorded
		} else if err := killProcessesWithTokens(map[string]bool{t.Token: true}); err != nil {
			d.config.Logger.Error("cannot find the remaining processes of a task", "task", t.ID, "error", err)
		}
	}
	d.recordExit(t, outcome)
}

// recordExit finishes t, unless that has happened.
func (d *Driver) recordExit(t *task, outcome exit) {
	d.mutex.Lock()
	hasRunProbes := t.RunsCommand && len(t.spec.GetHealthCheck().GetCommand()) > 0 && !d.isClosed
	if !d.isClosed && !t.Exited {
		d.finishTask(t, outcome)
	}
	d.mutex.Unlock()
	if hasRunProbes {
		// Probes are children of the agent, so the supervisor does not kill the daemons that they have started.
		if err := killProcessesWithTokens(map[string]bool{t.getProbeToken(): true}); err != nil {
			d.config.Logger.Error("cannot find the remaining processes of a task's probes", "task", t.ID, "error", err)
		}
	}
}

func (d *Driver) finishTask(t *task, outcome exit) {
	t.releaseProcess()
	if t.Failure != "" {
		outcome = exit{code: cmp.Or(outcome.code, driver.ExitCodeUnknown), message: t.Failure}
	}
	if err := removeSecrets(t.SecretsPath); err != nil {
		d.config.Logger.Error("cannot remove the secrets of a task", "task", t.ID, "error", err)
	}
	if t.RunsCommand && !t.IsSupervised {
		d.trimLog(d.getLogPath(t.Service, t.ID))
	}
	t.Exited, t.ExitCode, t.Completed, t.Message, t.Spec = true, outcome.code, outcome.isCompleted, outcome.message, nil
	d.publishStatus(t)
	close(t.exited)
}

func (t *task) releaseProcess() {
	t.lockedSecrets.Unlock()
	if t.process != nil {
		t.process.release()
		t.process = nil
	}
	if t.stopMonitoring != nil {
		t.stopMonitoring()
	}
	if t.killTimer != nil {
		t.killTimer.Stop()
	}
}

func (d *Driver) publishStatus(t *task) {
	d.saveEntry(&t.entry)
	if d.report != nil {
		d.report(t.getStatus())
	}
}
