// Package launcher runs the managers and workers of a cluster as named processes on this machine. Each node has the
// subdirectory of its name. The development cluster, the audit and the end-to-end tests all start their nodes with it.
package launcher

import (
	"errors"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/quorate/quorate/internal/cluster/child"
)

// Config configures a Launcher. Only Directory and Executable are required.
type Config struct {
	// Directory holds the nodes' directories and logs.
	Directory string
	// Executable is the quorate program.
	Executable string
	// Environment is added to the environment of this process.
	Environment []string
	// LogFile is the name of the log inside each node's directory. By default the log is NAME.log beside that directory,
	// where it survives a wipe.
	LogFile string
	// StopTimeout and ParentDeathSignal are those of child.Config. The default signal is SIGKILL.
	StopTimeout       time.Duration
	ParentDeathSignal syscall.Signal
	// OnUnexpectedExit is that of child.Config.
	OnUnexpectedExit func(*child.Process)
}

// Launcher keeps the newest process of each node. Its methods are safe for concurrent use.
type Launcher struct {
	config Config

	mutex sync.Mutex
	nodes map[string]node
}

type node struct {
	process   *child.Process
	arguments []string
}

// New returns a Launcher without processes.
func New(config Config) *Launcher {
	if config.ParentDeathSignal == 0 {
		config.ParentDeathSignal = syscall.SIGKILL
	}
	return &Launcher{config: config, nodes: map[string]node{}}
}

// GetPath returns a path below the cluster's directory.
func (l *Launcher) GetPath(elements ...string) string {
	return filepath.Join(l.config.Directory, filepath.Join(elements...))
}

// ListDirectoryFlags returns the flags that give a manager command the directories of the manager name.
func (l *Launcher) ListDirectoryFlags(name string) []string {
	return []string{"--key-dir", l.GetPath(name, "keys"), "--data-dir", l.GetPath(name, "data")}
}

// StartManager starts `quorate manager` on the directories of name.
func (l *Launcher) StartManager(name string, flags ...string) error {
	return l.StartProgram(name, l.config.Executable, slices.Concat([]string{"manager"}, l.ListDirectoryFlags(name), flags)...)
}

// StartWorker starts `quorate worker` on the directory of name.
func (l *Launcher) StartWorker(name string, flags ...string) error {
	return l.StartProgram(name, l.config.Executable, slices.Concat([]string{"worker", "--data-dir", l.GetPath(name)}, flags)...)
}

// StartProgram starts any program as the node name, whose previous process must have exited.
func (l *Launcher) StartProgram(name, executable string, arguments ...string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous, found := l.nodes[name]; found && previous.process.IsRunning() {
		return errors.New(name + " is already running")
	}
	logPath := l.GetPath(name + ".log")
	if l.config.LogFile != "" {
		logPath = l.GetPath(name, l.config.LogFile)
	}
	command := exec.Command(executable, arguments...)
	command.Env = append(command.Environ(), l.config.Environment...)
	process, err := child.Start(command, child.Config{
		Name: name, LogPath: logPath, StopTimeout: l.config.StopTimeout, ParentDeathSignal: l.config.ParentDeathSignal,
		OnUnexpectedExit: l.config.OnUnexpectedExit,
	})
	if err == nil {
		l.nodes[name] = node{process, arguments}
	}
	return err
}

// RestartNode starts executable with the arguments of the previous process of name.
func (l *Launcher) RestartNode(name, executable string) error {
	return l.StartProgram(name, executable, l.getNode(name).arguments...)
}

// GetProcess returns the newest process of name, which may have exited, or nil before its first start.
func (l *Launcher) GetProcess(name string) *child.Process { return l.getNode(name).process }

func (l *Launcher) getNode(name string) node {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.nodes[name]
}

// ListProcesses returns the newest process of each node, sorted by name.
func (l *Launcher) ListProcesses() (processes []*child.Process) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, name := range slices.Sorted(maps.Keys(l.nodes)) {
		processes = append(processes, l.nodes[name].process)
	}
	return processes
}

// StopAll stops all nodes concurrently, and returns the errors of child.Process.Stop.
func (l *Launcher) StopAll() error {
	processes := l.ListProcesses()
	stopErrors := make([]error, len(processes))
	var group sync.WaitGroup
	for index, process := range processes {
		group.Go(func() { stopErrors[index] = process.Stop() })
	}
	group.Wait()
	return errors.Join(stopErrors...)
}
