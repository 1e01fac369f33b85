package process

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

func readBootID() (string, error) {
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(content)), err
}

// processStat holds fields 1, 4, 6, 22 and 52 of /proc/PID/stat.
type processStat struct {
	pid, parentID, sessionID int
	startTicks               uint64
	// exitStatus is meaningful for a zombie.
	exitStatus syscall.WaitStatus
}

func readProcessStat(pid int) (processStat, error) {
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return processStat{}, err
	}
	// Field 2 is the program's name in parentheses, which may hold spaces and parentheses.
	const firstField = 3
	fields := strings.Fields(string(content[bytes.LastIndexByte(content, ')')+1:]))
	if len(fields) <= 52-firstField {
		return processStat{}, fmt.Errorf("/proc/%d/stat has %d fields, expected at least 52", pid, len(fields)+firstField-1)
	}
	parentID, parentError := strconv.Atoi(fields[4-firstField])
	sessionID, sessionError := strconv.Atoi(fields[6-firstField])
	startTicks, startError := strconv.ParseUint(fields[22-firstField], 10, 64)
	exitStatus, exitError := strconv.Atoi(fields[52-firstField])
	stat := processStat{pid: pid, parentID: parentID, sessionID: sessionID, startTicks: startTicks, exitStatus: syscall.WaitStatus(exitStatus)}
	return stat, errors.Join(parentError, sessionError, startError, exitError)
}

// listProcesses returns the processes for which isSelected holds, oldest first.
func listProcesses(isSelected func(pid int) bool) (processes []processStat, err error) {
	directories, err := os.ReadDir("/proc")
	for _, directory := range directories {
		if pid, err := strconv.Atoi(directory.Name()); err == nil && isSelected(pid) {
			// The process may have exited.
			if stat, err := readProcessStat(pid); err == nil {
				processes = append(processes, stat)
			}
		}
	}
	slices.SortFunc(processes, func(a, b processStat) int {
		return cmp.Or(cmp.Compare(a.startTicks, b.startTicks), cmp.Compare(a.pid, b.pid))
	})
	return processes, err
}

// listProcessesWithTokens returns the processes that have one of tokens in their environment.
func listProcessesWithTokens(tokens map[string]bool) ([]processStat, error) {
	// The start times are read first, so that none is that of a later owner of the PID.
	processes, err := listProcesses(func(int) bool { return true })
	return slices.DeleteFunc(processes, func(stat processStat) bool {
		// The environment of a process that has exited, or is another user's, cannot be read.
		environment, _ := os.ReadFile(fmt.Sprintf("/proc/%d/environ", stat.pid))
		for variable := range bytes.SplitSeq(environment, []byte{0}) {
			if token, found := bytes.CutPrefix(variable, []byte(tokenVariable+"=")); found && tokens[string(token)] {
				return false
			}
		}
		return true
	}), err
}
