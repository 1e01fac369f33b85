package process

import (
	"errors"
	"os"
	"strconv"

	"golang.org/x/sys/unix"
)

// These equal quorate-lab's values.
const (
	serverCount    = 4
	coresPerServer = 4
	minOtherCores  = 4
)

// Cores lists core numbers.
type Cores []int

// Layout assigns cores to roles.
type Layout struct {
	All     Cores
	Servers [serverCount]Cores
	// Others is for agents and clients.
	Others Cores
}

// GetLayout divides the cores that this process may use.
func GetLayout() (Layout, error) {
	var set unix.CPUSet
	err := unix.SchedGetaffinity(0, &set)
	var all Cores
	for core := 0; len(all) < set.Count(); core++ {
		if set.IsSet(core) {
			all = append(all, core)
		}
	}
	return divideCores(all), err
}

// divideCores gives every role all cores if there are too few.
func divideCores(all Cores) Layout {
	layout := Layout{All: all, Servers: [serverCount]Cores{all, all, all, all}, Others: all}
	if len(all) >= serverCount*coresPerServer+minOtherCores {
		for index := range layout.Servers {
			layout.Servers[index] = all[index*coresPerServer:][:coresPerServer]
		}
		layout.Others = all[serverCount*coresPerServer:]
	}
	return layout
}

// PinProcess pins all threads of this process.
func (c Cores) PinProcess() error {
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if err := c.pinThread(id); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return err
}

func (c Cores) pinThread(id int) error {
	var set unix.CPUSet
	for _, core := range c {
		set.Set(core)
	}
	return unix.SchedSetaffinity(id, &set)
}
