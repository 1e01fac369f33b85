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

// processStat holds fields 1, 5, 22 and 52 of /proc/PID/stat.
type processStat struct {
	pid, groupID int
	startTicks   uint64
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
	groupID, groupError := strconv.Atoi(fields[5-firstField])
	startTicks, startError := strconv.ParseUint(fields[22-firstField], 10, 64)
	exitStatus, exitError := strconv.Atoi(fields[52-firstField])
	stat := processStat{pid: pid, groupID: groupID, startTicks: startTicks, exitStatus: syscall.WaitStatus(exitStatus)}
	return stat, errors.Join(groupError, startError, exitError)
}

// listProcessesByToken returns the processes that have a task token in their environment, oldest first.
func listProcessesByToken() (map[string][]processStat, error) {
	directories, err := os.ReadDir("/proc")
	if err != nil {
		return nil, err
	}
	processesByToken := map[string][]processStat{}
	for _, directory := range directories {
		pid, err := strconv.Atoi(directory.Name())
		if err != nil {
			continue
		}
		// The start time is read first, so that it is never that of a later owner of the PID.
		stat, statError := readProcessStat(pid)
		environment, environmentError := os.ReadFile(fmt.Sprintf("/proc/%d/environ", pid))
		if statError != nil || environmentError != nil {
			// The process has exited, or is another user's.
			continue
		}
		for variable := range bytes.SplitSeq(environment, []byte{0}) {
			if token, found := bytes.CutPrefix(variable, []byte(tokenVariable+"=")); found {
				processesByToken[string(token)] = append(processesByToken[string(token)], stat)
			}
		}
	}
	for _, processes := range processesByToken {
		slices.SortFunc(processes, func(a, b processStat) int {
			return cmp.Or(cmp.Compare(a.startTicks, b.startTicks), cmp.Compare(a.pid, b.pid))
		})
	}
	return processesByToken, nil
}
