// Package pin divides the machine's cores among the lab's processes.
package pin

import (
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/certificate"
)

const (
	// DefaultManagerCoreCount is the number of cores of a manager in the published figures.
	DefaultManagerCoreCount = 4
	// The managers are pinned only if at least minOtherCores remain for the other processes.
	minOtherCores = 4
)

// DivideCores returns the cores of each manager index, followed by those of all other components.
// All are nil if this process may use too few cores.
func DivideCores(coresPerManager int) (sets [certificate.ManagerCount + 1]*unix.CPUSet) {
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
