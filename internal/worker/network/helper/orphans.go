package helper

import (
	"fmt"
	"os"
	"slices"

	"github.com/prometheus/procfs"
)

// killOrphans ends the instances of p that an agent has left in another mount namespace. This agent cannot see their log
// files, and they keep the earlier router and its UDP port. The caller holds the lock of the log file that it does see.
func (p Process) killOrphans() {
	// After a failure, the router reports the port that is in use.
	candidates, _ := procfs.AllProcs()
	for _, candidate := range candidates {
		if !p.isInstance(candidate) {
			continue
		}
		// FindProcess never fails on Linux. It opens a pidfd, so the PID cannot be reused after the second check.
		process, _ := os.FindProcess(candidate.PID)
		if p.isInstance(candidate) {
			_ = process.Kill()
		}
		_ = process.Release()
	}
}

// isInstance reports whether candidate has the arguments of p, and the network namespace of the caller.
func (p Process) isInstance(candidate procfs.Proc) bool {
	// Start executes /proc/self/exe. Reading the arguments of an unrelated process can block on its memory lock.
	if name, _ := candidate.Comm(); name != "exe" {
		return false
	}
	if arguments, _ := candidate.CmdLine(); !slices.Equal(arguments, []string{p.Name, p.Directory}) {
		return false
	}
	expected, expectedErr := os.Stat("/proc/thread-self/ns/net")
	actual, actualErr := os.Stat(fmt.Sprintf("/proc/%d/ns/net", candidate.PID))
	return expectedErr == nil && actualErr == nil && os.SameFile(expected, actual)
}
