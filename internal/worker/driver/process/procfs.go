package process

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/prometheus/procfs"
)

func readProcessStat(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// readExitStatus returns the status of the zombie with pid. It is field 52 of /proc/PID/stat, which procfs omits.
func readExitStatus(pid int) (syscall.WaitStatus, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return 0, err
	}
	// Field 2 is the program's name in parentheses, which may hold spaces and parentheses.
	const firstField, exitStatusField = 3, 52
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	if len(fields) <= exitStatusField-firstField {
		return 0, fmt.Errorf("/proc/%d/stat has %d fields, expected at least %d", pid, len(fields)+firstField-1, exitStatusField)
	}
	status, err := strconv.Atoi(fields[exitStatusField-firstField])
	return syscall.WaitStatus(status), err
}

// listProcesses returns the processes for which isSelected holds, oldest first.
func listProcesses(isSelected func(pid int) bool) (processes []procfs.ProcStat, err error) {
	all, err := procfs.AllProcs()
	for _, process := range all {
		if isSelected(process.PID) {
			// The process may have exited.
			if stat, err := process.Stat(); err == nil {
				processes = append(processes, stat)
			}
		}
	}
	slices.SortFunc(processes, func(a, b procfs.ProcStat) int {
		return cmp.Or(cmp.Compare(a.Starttime, b.Starttime), cmp.Compare(a.PID, b.PID))
	})
	return processes, err
}

// listProcessesWithTokens returns the processes that have one of tokens in their environment.
func listProcessesWithTokens(tokens map[string]bool) ([]procfs.ProcStat, error) {
	// The start times are read first, so that none is that of a later owner of the PID.
	processes, err := listProcesses(func(int) bool { return true })
	return slices.DeleteFunc(processes, func(stat procfs.ProcStat) bool {
		// The environment of a process that has exited, or is another user's, cannot be read. It can exceed the 1 MiB
		// at which procfs.Proc.Environ truncates it.
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", stat.PID))
		for variable := range bytes.SplitSeq(environment, []byte{0}) {
			if token, found := bytes.CutPrefix(variable, []byte(tokenVariable+"=")); found && tokens[string(token)] {
				return false
			}
		}
		return true
	}), err
}
