package process

import (
	"context"
	"errors"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

func (d *Driver) monitorDisk(ctx context.Context) {
	for wait.Sleep(ctx, diskCheckInterval) == nil {
		d.recordDelayedExits()
		d.startHold.SetLacksEngine(d.writes.blockedCount.Load() > 0)
		if d.ledger.hasFailed.Load() {
			// Without new tasks, nothing else would show that the disk has recovered. No task has the ID 0.
			d.saveEntry(&entry{Removed: true})
		}
		d.problem.Store(d.findProblem())
	}
}

// recordDelayedExits finishes the tasks whose command has exited, and whose supervisor still waits for the disk.
func (d *Driver) recordDelayedExits() {
	supervisorPIDs := map[*task]int{}
	d.forEachRunning(func(t *task) {
		if t.IsSupervised {
			supervisorPIDs[t] = t.PID
		}
	})
	for t, pid := range supervisorPIDs {
		if record, isValid := readProcessRecord(pid); isValid && record.Entry.Token == t.Token && record.exitStatus != nil {
			d.recordExit(t, describeExit(*record.exitStatus))
		}
	}
}

// findProblem returns the fault that would fail new tasks, or nil. It writes nothing, so it does not block on a frozen disk.
func (d *Driver) findProblem() *api.WorkerProblem {
	var problem *api.WorkerProblem
	switch {
	case d.startHold.LacksEngine.Load():
		problem = &api.WorkerProblem{BlocksStandIns: true, Message: "the disk of the data directory blocks writes"}
	case driver.LacksSpace(d.config.Directory, minFreeDiskBytes, minFreeInodes):
		problem = &api.WorkerProblem{BlocksStandIns: true, Message: "the disk of the data directory is full"}
	case d.ledger.hasFailed.Load() || errors.Is(unix.Access(d.config.Directory, unix.W_OK), unix.EROFS):
		problem = &api.WorkerProblem{BlocksStandIns: true, Message: "the disk of the data directory is read-only or has failed"}
	}
	return driver.AddSecretsProblem(problem, d.config.SecretsDirectory)
}
