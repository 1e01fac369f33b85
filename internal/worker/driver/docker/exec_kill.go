package docker

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/async/wait"
)

// The engine neither kills an exec process on request, nor when its client disappears. Each such process therefore has an empty
// marker file, named TASK_ID.EXEC_ID, until it is known to have ended. A driver kills those that its predecessor has left.

func (d *Driver) getExecDirectory() string { return filepath.Join(d.config.Directory, "exec") }

func (p *execProcess) getMarkerPath() string {
	return filepath.Join(p.driver.getExecDirectory(), strconv.FormatUint(p.task.ID, 10)+"."+p.execID)
}

// saveMarker needs no sync, because no process survives a power loss.
func (p *execProcess) saveMarker() error {
	return errors.Join(os.MkdirAll(p.driver.getExecDirectory(), 0o700), os.WriteFile(p.getMarkerPath(), nil, 0o600))
}

// killSession kills the process with all others of its session, of which the runtime has made it the leader. That includes the
// jobs of a shell, which have their own process groups, and the sessions that the children of members have created, as under su.
func (p *execProcess) killSession() error {
	d := p.driver
	ctx, cancel := context.WithTimeout(d.ctx, requestTimeout)
	defer cancel()
	for leaderPID := p.pid; ; {
		if leaderPID == 0 {
			inspected, err := d.getEngine().ExecInspect(ctx, p.execID, client.ExecInspectOptions{})
			if err != nil || !inspected.Running {
				return ignoreNotFound(err)
			}
			leaderPID = inspected.PID
		}
		// A process may fork between the listing and its kill, so the passes repeat until one finds nothing.
		if leaderPID != 0 {
			if hasFound, err := d.killSessionMembers(p.task, leaderPID); err != nil || !hasFound {
				return err
			}
		}
		if err := wait.Sleep(ctx, execKillPollInterval); err != nil {
			return err
		}
	}
}

// killSessionMembers stops all members before it kills one. Otherwise a reader could take the death of its writer, or of the leader, for
// the end of its input. A stopped process also cannot orphan a child.
func (d *Driver) killSessionMembers(t *task, leaderPID int) (hasFound bool, err error) {
	members, sessions := map[int]*os.Process{}, map[int]bool{leaderPID: true}
	sendSignal := func(process *os.Process, signal os.Signal) {
		if signalErr := process.Signal(signal); !errors.Is(signalErr, os.ErrProcessDone) {
			err = errors.Join(err, signalErr)
		}
	}
	for knownCount := -1; knownCount != len(members) && err == nil; {
		var pids []int
		knownCount = len(members)
		pids, err = d.listProcesses(t)
		for _, pid := range pids {
			if members[pid] != nil {
				continue
			}
			// FindProcess opens a pidfd, so the PID cannot be reused after the checks.
			process, _ := os.FindProcess(pid)
			stat, statErr := d.readProcessStat(pid)
			if statErr != nil || !sessions[stat.Session] && members[stat.PPID] == nil || !d.isOfContainer(t, pid) {
				_ = process.Release()
				continue
			}
			members[pid], sessions[stat.Session] = process, true
			sendSignal(process, syscall.SIGSTOP)
		}
	}
	hasStoppedAll := err == nil
	for _, process := range members {
		if hasStoppedAll {
			sendSignal(process, syscall.SIGKILL)
		}
		_ = process.Release()
	}
	return len(members) > 0, err
}

// releaseProcess follows the end of the process.
func (p *execProcess) releaseProcess() error {
	if p.releaseInput != nil {
		p.releaseInput()
	}
	return os.Remove(p.getMarkerPath())
}

// killInBackground repeats killSession until it succeeds or the task has exited, and then calls releaseProcess.
func (p *execProcess) killInBackground() {
	d := p.driver
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.runInBackground(func() {
		if _ = wait.UntilNil(p.task.ctx, retryInterval, p.killSession); d.ctx.Err() == nil {
			_ = p.releaseProcess()
		}
	})
}

// killAbandonedProcesses follows the adoption of the containers.
func (d *Driver) killAbandonedProcesses() {
	// The directory does not exist before the first session.
	markers, _ := os.ReadDir(d.getExecDirectory())
	for _, marker := range markers {
		text, execID, _ := strings.Cut(marker.Name(), ".")
		taskID, _ := strconv.ParseUint(text, 10, 64)
		d.mutex.Lock()
		t := d.tasks[taskID]
		d.mutex.Unlock()
		if t == nil {
			_ = os.Remove(filepath.Join(d.getExecDirectory(), marker.Name()))
		} else {
			(&execProcess{driver: d, task: t, execID: execID}).killInBackground()
		}
	}
}
