package process

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
)

var errProcessGone = errors.New("the process no longer exists")

// adoptTasks finds the process of each entry that has not exited. A task whose process is gone has failed.
func (d *Driver) adoptTasks(entries map[uint64]entry) error {
	// All tasks are known before the first write, because a write may compact the ledger.
	for id, stored := range entries {
		t := &task{entry: stored, spec: &api.TaskSpec{}, exited: make(chan struct{})}
		if err := t.spec.UnmarshalVT(stored.Spec); err != nil {
			return fmt.Errorf("stored spec of task %d: %w", id, err)
		}
		d.tasks[id] = t
	}
	if err := d.killLeftoverProbes(); err != nil {
		return err
	}
	var orphaned []*task
	for _, t := range d.tasks {
		if t.Exited {
			continue
		}
		if t.BootID != d.bootID {
			d.finishTask(t, exit{code: driver.ExitCodeUnknown, message: "the worker's machine has restarted"})
		} else if err := d.adoptProcess(t, t.PID, t.StartTicks); errors.Is(err, errProcessGone) {
			orphaned = append(orphaned, t)
		} else if err != nil {
			return err
		}
	}
	if len(orphaned) == 0 {
		return nil
	}
	processesByToken, err := listProcessesByToken()
	if err != nil {
		return err
	}
	for _, t := range orphaned {
		if err := d.recoverTask(t, processesByToken[t.Token]); err != nil {
			return err
		}
	}
	return nil
}

// recoverTask handles a task whose stored PID names no process of it. If the agent died before it could store the PID,
// the oldest of processes is the main one. Otherwise they are descendants that have outlived it.
func (d *Driver) recoverTask(t *task, processes []processStat) error {
	if t.PID == 0 && len(processes) > 0 && processes[0].groupID == processes[0].pid {
		err := d.adoptProcess(t, processes[0].pid, processes[0].startTicks)
		if err == nil {
			d.saveEntry(&t.entry)
		}
		if !errors.Is(err, errProcessGone) {
			return err
		}
	}
	killProcesses(processes)
	d.finishTask(t, exit{code: driver.ExitCodeUnknown, message: "exited while the agent was not running"})
	return nil
}

// killLeftoverProbes kills the health probes of an earlier agent. It must precede the first new probe.
func (d *Driver) killLeftoverProbes() (err error) {
	var processesByToken map[string][]processStat
	for _, t := range d.tasks {
		if len(t.spec.GetHealthCheck().GetCommand()) == 0 {
			continue
		}
		if processesByToken == nil {
			if processesByToken, err = listProcessesByToken(); err != nil {
				return err
			}
		}
		killProcesses(processesByToken[t.getProbeToken()])
	}
	return nil
}

func killProcesses(processes []processStat) {
	for _, stat := range processes {
		if leftover, err := openProcess(stat.pid, stat.startTicks); err == nil {
			_ = leftover.sendSignal(syscall.SIGKILL, 0)
			leftover.release()
		}
	}
}

func (d *Driver) adoptProcess(t *task, pid int, startTicks uint64) error {
	process, err := openProcess(pid, startTicks)
	if err != nil {
		return fmt.Errorf("adopt process %d of task %d: %w", pid, t.ID, err)
	}
	t.process, t.PID, t.StartTicks = process, pid, startTicks
	d.superviseTask(t)
	d.background.Go(func() {
		if outcome, err := process.waitForExit(); err == nil {
			d.receiveExit(t, outcome)
		}
	})
	return nil
}

// adoptedProcess is a process that need not be a child. Its pidfd is in the runtime's poller, so waiting takes no thread.
type adoptedProcess struct {
	pid        int
	startTicks uint64
	file       *os.File
	descriptor syscall.RawConn
}

// openProcess returns errProcessGone unless pid still names the process that started at startTicks.
func openProcess(pid int, startTicks uint64) (*adoptedProcess, error) {
	descriptor, err := unix.PidfdOpen(pid, unix.PIDFD_NONBLOCK)
	// The last two are the errors for PID 0 and for a PID that now names a thread.
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOENT) {
		return nil, errProcessGone
	}
	if err != nil {
		return nil, os.NewSyscallError("pidfd_open", err)
	}
	process := &adoptedProcess{pid: pid, startTicks: startTicks, file: os.NewFile(uintptr(descriptor), "pidfd")}
	// The start time is compared after the pidfd is open, so the pidfd cannot name a later owner of the PID.
	if _, err = process.readStat(); err == nil {
		process.descriptor, err = process.file.SyscallConn()
	}
	if err != nil {
		process.release()
		return nil, err
	}
	return process, nil
}

func (p *adoptedProcess) readStat() (processStat, error) {
	stat, err := readProcessStat(p.pid)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) || err == nil && stat.startTicks != p.startTicks {
		return processStat{}, errProcessGone
	}
	return stat, err
}

func (p *adoptedProcess) sendSignal(signal syscall.Signal, flags int) (err error) {
	controlError := p.descriptor.Control(func(fd uintptr) { err = unix.PidfdSendSignal(int(fd), signal, nil, flags) })
	return errors.Join(controlError, err)
}

func (p *adoptedProcess) signal(signal syscall.Signal) {
	if err := p.sendSignal(signal, unix.PIDFD_SIGNAL_PROCESS_GROUP); !errors.Is(err, unix.EINVAL) {
		return
	}
	// Before Linux 6.9 a group has to be named by number, which is safe while its leader still exists.
	if p.sendSignal(0, 0) == nil {
		_ = syscall.Kill(-p.pid, signal)
	}
}

func (p *adoptedProcess) release() { p.file.Close() }

// waitForExit kills what the process leaves behind in its group. It returns an error after release.
func (p *adoptedProcess) waitForExit() (exit, error) {
	err := p.descriptor.Read(func(fd uintptr) bool {
		for {
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
			if !errors.Is(err, unix.EINTR) {
				return readyCount > 0
			}
		}
	})
	if err != nil {
		return exit{}, err
	}
	p.signal(syscall.SIGKILL)
	// The status is in /proc until the new parent reaps the process and, since Linux 6.15, in the pidfd afterwards.
	if stat, err := p.readStat(); err == nil {
		return describeExit(stat.exitStatus), nil
	}
	outcome := exit{code: driver.ExitCodeUnknown, message: "exited with an unknown status after the agent restarted"}
	err = p.descriptor.Control(func(fd uintptr) {
		info := unix.PidfdInfo{Mask: unix.PIDFD_INFO_EXIT}
		if unix.IoctlPidfdInfo(int(fd), &info) == nil && info.Mask&unix.PIDFD_INFO_EXIT != 0 {
			outcome = describeExit(syscall.WaitStatus(info.Exit_code))
		}
	})
	return outcome, err
}
