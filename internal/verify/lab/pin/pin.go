// Package pin starts the lab's processes on disjoint sets of cores.
package pin

import (
	"os/exec"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
)

// Each manager is pinned to coresPerManager cores, if at least minOtherCores remain for the other processes.
const (
	coresPerManager = 4
	minOtherCores   = 4
)

// StartCommand forks from a thread that is pinned to cores, so that the child's runtime starts with that affinity.
// A nil cores keeps the affinity of this process. preparations change what else the child inherits from that thread.
func StartCommand(command *exec.Cmd, cores *unix.CPUSet, preparations ...func() error) error {
	if cores != nil {
		preparations = append(preparations, func() error { return unix.SchedSetaffinity(0, cores) })
	}
	if len(preparations) == 0 {
		return command.Start()
	}
	result := make(chan error)
	go func() {
		// The thread stays locked, so the runtime discards it with the goroutine.
		runtime.LockOSThread()
		for _, prepare := range preparations {
			if err := prepare(); err != nil {
				result <- err
				return
			}
		}
		result <- command.Start()
	}()
	return <-result
}

// DivideCores returns the cores of each manager index, followed by those of all other parts.
// All are nil if this process may use too few cores.
func DivideCores() (sets [certificate.ManagerCount + 1]*unix.CPUSet) {
	var available unix.CPUSet
	if unix.SchedGetaffinity(0, &available) != nil || available.Count() < certificate.ManagerCount*coresPerManager+minOtherCores {
		return sets
	}
	for i := range sets {
		sets[i] = &unix.CPUSet{}
	}
	for core, count := 0, 0; count < available.Count(); core++ {
		if available.IsSet(core) {
			sets[min(count/coresPerManager, certificate.ManagerCount)].Set(core)
			count++
		}
	}
	return sets
}
