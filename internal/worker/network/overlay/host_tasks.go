package overlay

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/procfs"
)

// HostTask is a task without an Attachment, whose sockets may be listeners of the machine.
type HostTask struct {
	Service string
	// ContainerID is a part of the path of the task's control groups.
	ContainerID string
	// EnginePorts are those on which the engine listens for a task on its default bridge.
	EnginePorts []HostPort
}

// AddHostTask must precede the start of a task on the host's network. RemoveTask reverses it.
func (r *Router) AddHostTask(taskID uint64, task HostTask) { r.site.hostTasks.addTask(taskID, task) }

// hostTasks is safe for concurrent use.
type hostTasks struct {
	mutex sync.Mutex
	byID  map[uint64]HostTask
}

func (h *hostTasks) addTask(taskID uint64, task HostTask) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.byID == nil {
		h.byID = map[uint64]HostTask{}
	}
	h.byID[taskID] = task
}

func (h *hostTasks) removeTask(taskID uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.byID, taskID)
}

// isEnginePort reports whether port is among the EnginePorts of a task.
func (h *hostTasks) isEnginePort(port Port) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, task := range h.byID {
		if slices.ContainsFunc(task.EnginePorts, func(published HostPort) bool { return published.Port == port }) {
			return true
		}
	}
	return false
}

// findSocketServices returns the service of each socket that a task has open, by inode. It omits the processes that it
// cannot read, whose sockets then count as the machine's.
func (h *hostTasks) findSocketServices(procDirectory string) map[uint32]string {
	h.mutex.Lock()
	tasks := maps.Clone(h.byID)
	h.mutex.Unlock()
	proc, err := procfs.NewFS(procDirectory)
	if len(tasks) == 0 || err != nil {
		return nil
	}
	services := map[uint32]string{}
	processes, _ := proc.AllProcs()
	for _, process := range processes {
		groups, _ := process.Cgroups()
		for _, task := range tasks {
			if slices.ContainsFunc(groups, func(group procfs.Cgroup) bool { return strings.Contains(group.Path, task.ContainerID) }) {
				for _, inode := range listSocketInodes(process) {
					services[inode] = task.Service
				}
			}
		}
	}
	return services
}

func listSocketInodes(process procfs.Proc) (inodes []uint32) {
	targets, _ := process.FileDescriptorTargets()
	for _, target := range targets {
		var inode uint32
		if _, err := fmt.Sscanf(target, "socket:[%d]", &inode); err == nil {
			inodes = append(inodes, inode)
		}
	}
	return inodes
}
