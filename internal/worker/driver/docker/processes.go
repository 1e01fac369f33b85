package docker

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

// An engine that restarts during a start can lose the container's process, and then says that the container does not
// run. The control groups show the truth, and need no engine.

// hasProcess reports whether a live process with pid is in the container's control group.
func (d *Driver) hasProcess(t *task, pid int) (bool, error) {
	controlGroups, err := os.ReadFile(filepath.Join(d.config.procDirectory, strconv.Itoa(pid), "cgroup"))
	if err != nil || !bytes.Contains(controlGroups, []byte(t.containerID)) {
		return false, ignoreInvisibleProcess(err)
	}
	stat, err := d.readProcessStat(pid)
	// The leader of a thread group is a zombie while its other threads still run.
	return err == nil && (stat.State != "Z" || stat.NumThreads > 1), ignoreInvisibleProcess(err)
}

func (d *Driver) readProcessStat(pid int) (procfs.ProcStat, error) {
	proc, err := procfs.NewFS(d.config.procDirectory)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	process, err := proc.Proc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

const initProgramName = "docker-init"

// isChildOfInit reports whether the process with pid is known to run below docker-init, which an engine may add by default.
func isChildOfInit(pid int) bool {
	readStat := func(pid int) (stat procfs.ProcStat) {
		if process, err := procfs.NewProc(pid); err == nil {
			stat, _ = process.Stat()
		}
		return stat
	}
	return readStat(readStat(pid).PPID).Comm == initProgramName
}

// ignoreInvisibleProcess drops the errors for a process that has exited, or that the option hidepid hides.
func ignoreInvisibleProcess(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return err
}

// isOfContainer is hasProcess, with false for an error.
func (d *Driver) isOfContainer(t *task, pid int) bool {
	found, _ := d.hasProcess(t, pid)
	return found
}

// identifyProcess qualifies pid with the boot ID and the agent's PID namespace. It returns "" if pid or the namespace is unknown.
func (d *Driver) identifyProcess(pid int) string {
	namespace, err := os.Readlink(filepath.Join(d.config.procDirectory, "self/ns/pid"))
	if err != nil || pid <= 0 {
		return ""
	}
	return d.bootID + "/" + namespace + "/" + strconv.Itoa(pid)
}

// parseProcessID returns the pid in a result of identifyProcess, or 0.
func parseProcessID(identity string) int {
	pid, _ := strconv.Atoi(filepath.Base(identity))
	return pid
}

// hasMainProcessExited judges pid, which the engine or the record names as the main process of t, and which is not in its control group. That alone
// proves no exit: pid may be of another PID namespace or hidden by hidepid, or the runtime may name its control groups differently.
func (d *Driver) hasMainProcessExited(t *task, pid int, engineInstance string) bool {
	if pid <= 0 {
		return false
	}
	// A driver has found pid in the control group, in this boot and PID namespace.
	wasSeen := t.MainProcess != "" && t.MainProcess == d.identifyProcess(pid)
	// hidepid does not affect signal 0.
	isUnused := errors.Is(syscall.Kill(pid, 0), syscall.ESRCH)
	if !d.seesEngine(engineInstance) {
		return wasSeen && isUnused
	}
	// An agent that sees the engine also sees the processes of its containers.
	return (wasSeen || isUnused) && !d.mayHaveProcesses(t)
}

// seesEngine reports whether instance, a result of identifyEngine, is dockerd itself and not a proxy.
func (d *Driver) seesEngine(instance string) bool {
	stat, err := d.readProcessStat(parseEngineProcessID(instance))
	return err == nil && stat.Comm == "dockerd"
}

// parseEngineProcessID returns the PID in a result of identifyEngine, or 0.
func parseEngineProcessID(instance string) int {
	text, _, _ := strings.Cut(instance, "/")
	pid, _ := strconv.Atoi(text)
	return pid
}

// listProcesses returns the live processes in the container's control group that the agent can see.
func (d *Driver) listProcesses(t *task) (pids []int, _ error) {
	entries, err := os.ReadDir(d.config.procDirectory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		found, err := d.hasProcess(t, pid)
		if err != nil {
			return nil, err
		}
		if found {
			pids = append(pids, pid)
		}
	}
	return pids, nil
}

// mayHaveProcesses is false only if the container is known to have no process.
func (d *Driver) mayHaveProcesses(t *task) bool {
	pids, err := d.listProcesses(t)
	return err != nil || len(pids) > 0
}

// killProcesses sends SIGKILL to the processes of a container that the engine no longer runs. It does not wait for
// their exits.
func (d *Driver) killProcesses(t *task) (hasFound bool, _ error) {
	pids, err := d.listProcesses(t)
	for _, pid := range pids {
		// FindProcess never fails on Linux. It opens a pidfd, so the PID cannot be reused after the second check.
		process, _ := os.FindProcess(pid)
		if d.isOfContainer(t, pid) {
			if killErr := process.Kill(); !errors.Is(killErr, os.ErrProcessDone) {
				err = errors.Join(err, killErr)
			}
		}
		_ = process.Release()
	}
	return len(pids) > 0, err
}
