package process

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/worker/driver"
	"github.com/quorate/quorate/internal/worker/driver/logstore"
)

var errProcessGone = errors.New("the process no longer exists")

// adoptTasks finds the process or the outcome of each entry that has not exited, and the tasks that entries lacks.
func (d *Driver) adoptTasks(entries map[uint64]entry) error {
	if err := d.addUnrecordedEntries(entries); err != nil {
		return err
	}
	var identities []driver.Identity
	for _, stored := range entries {
		identities = append(identities, stored.getRecord().Identity)
	}
	var err error
	if d.logs, err = logstore.Open(filepath.Join(d.config.Directory, "logs"), identities); err != nil {
		return err
	}
	probeTokens, orphanTokens := map[string]bool{}, map[string]bool{}
	for id, stored := range entries {
		t := &task{entry: stored, spec: &api.TaskSpec{}, exited: make(chan struct{})}
		if err := t.spec.UnmarshalVT(stored.Spec); err != nil {
			return fmt.Errorf("stored spec of task %d: %w", id, err)
		}
		if d.tasks[id] = t; len(t.spec.GetHealthCheck().GetCommand()) > 0 {
			probeTokens[t.getProbeToken()] = true
		}
	}
	// The health probes of an earlier agent are killed before the first new one starts.
	if err := killProcessesWithTokens(probeTokens); err != nil {
		return err
	}
	for _, t := range d.tasks {
		if t.Exited {
			continue
		}
		outcome := exit{code: driver.ExitCodeUnknown, message: "the worker's machine has restarted"}
		if t.BootID == d.bootID {
			if err := d.adoptProcess(t); err == nil {
				continue
			} else if !errors.Is(err, errProcessGone) {
				return err
			}
			outcome.message, orphanTokens[t.Token] = "exited while the agent was not running", true
		}
		if recorded, found := d.findRecordedExit(t.Token); found {
			outcome = recorded
		}
		// Only the first entry of a task is synced, so one that records no failed start may have had a process.
		t.Started = true
		d.finishTask(t, outcome)
	}
	return killProcessesWithTokens(orphanTokens)
}

// addUnrecordedEntries adds the running tasks whose process the ledger does not name: the agent died before it could
// store the PID, or the ledger was truncated, deleted or replaced by an older copy.
func (d *Driver) addUnrecordedEntries(entries map[uint64]entry) error {
	if d.config.SkipsScanIfEmpty && len(entries) == 0 {
		return nil
	}
	running, err := d.listRunningEntries()
	for _, found := range running {
		if stored := entries[found.ID]; stored.Token != found.Token || stored.PID == 0 && !stored.Exited {
			d.config.Logger.Warn("adopting a running task that the ledger lacks", "task", found.ID, "service", found.Service)
			entries[found.ID] = found
			d.saveEntry(&found)
		}
	}
	return err
}

func killProcessesWithTokens(tokens map[string]bool) error {
	if len(tokens) == 0 {
		return nil
	}
	processes, err := listProcessesWithTokens(tokens)
	for _, stat := range processes {
		if leftover, err := openProcess(stat.PID, stat.Starttime); err == nil {
			_ = leftover.sendSignal(syscall.SIGKILL, 0)
			leftover.release()
		}
	}
	return err
}

func (d *Driver) adoptProcess(t *task) error {
	process, err := openProcess(t.PID, t.StartTicks)
	if err != nil {
		return fmt.Errorf("adopt process %d of task %d: %w", t.PID, t.ID, err)
	}
	t.setProcess(process)
	d.monitorTask(t)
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
	if err = process.checkStartTime(); err == nil {
		process.descriptor, err = process.file.SyscallConn()
	}
	if err != nil {
		process.release()
		return nil, err
	}
	return process, nil
}

// checkStartTime returns errProcessGone if no process has the PID, or a later one has.
func (p *adoptedProcess) checkStartTime() error {
	stat, err := readProcessStat(p.pid)
	if errors.Is(err, os.ErrNotExist) || errors.Is(err, unix.ESRCH) || err == nil && stat.Starttime != p.startTicks {
		return errProcessGone
	}
	return err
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
	// The start time is checked afterwards, so that the status is not that of a later owner of the PID.
	status, statusError := readExitStatus(p.pid)
	if statusError == nil && p.checkStartTime() == nil {
		return describeExit(status), nil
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
