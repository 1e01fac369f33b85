package devcluster

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
)

// The files that the cluster keeps in the directory of each manager and worker.
const (
	logFile = "output.log"
	pidFile = "pid"
)

// createLauncher returns a launcher that reports each unexpected exit, and calls abort once the start cannot succeed.
func (c *Cluster) createLauncher(abort func(error)) *launcher.Launcher {
	return launcher.New(launcher.Config{
		Directory: c.config.Directory, Executable: c.config.Executable, LogFile: logFile,
		StopTimeout: stopTimeout, ParentDeathSignal: syscall.SIGTERM,
		OnUnexpectedExit: func(process *child.Process) {
			c.removePIDFile(process.Name())
			c.config.Notify(fmt.Sprintf("%s exited (%v); its log is %s", process.Name(), process.WaitForState(), process.LogPath()))
			if !slices.Contains(listManagerNames(), process.Name()) {
				abort(fmt.Errorf("%s exited", process.Name()))
			} else if c.managerExitCount.Add(1) > certificate.ManagerCount-certificate.Quorum {
				abort(errors.New("two managers exited"))
			}
		},
	})
}

func listManagerNames() (names []string) {
	for index := range certificate.ManagerCount {
		names = append(names, bootstrap.GetLocalManagerName(index))
	}
	return names
}

// startNode calls start, which starts the node name, and writes its PID file.
func (c *Cluster) startNode(name string, start func() error) error {
	c.pidFileMutex.Lock()
	defer c.pidFileMutex.Unlock()
	if err := start(); err != nil {
		return err
	}
	if !slices.Contains(c.nodeNames, name) {
		c.nodeNames = append(c.nodeNames, name)
	}
	return renameio.WriteFile(c.nodes.GetPath(name, pidFile), fmt.Appendln(nil, c.nodes.GetProcess(name).PID()), 0o600)
}

// removePIDFile keeps the file of a node that has been started again.
func (c *Cluster) removePIDFile(name string) {
	c.pidFileMutex.Lock()
	defer c.pidFileMutex.Unlock()
	if !c.nodes.GetProcess(name).IsRunning() {
		_ = os.Remove(c.nodes.GetPath(name, pidFile))
	}
}

// RestartExited starts each manager and worker that has exited, and returns their names.
func (c *Cluster) RestartExited() (names []string, err error) {
	for _, name := range c.nodeNames {
		if c.nodes.GetProcess(name).IsRunning() {
			continue
		}
		if err := c.startNode(name, func() error { return c.nodes.RestartNode(name, c.config.Executable) }); err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

func (c *Cluster) stopNodes() {
	_ = c.nodes.StopAll() // A node that fails while it stops has said why in its log.
	for _, name := range c.nodeNames {
		c.removePIDFile(name)
	}
}
