package supervisor

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/packetnet"
)

// componentProcess is a running component. It ends when its standard input closes, so it cannot outlive the supervisor.
type componentProcess struct {
	*child.Process
	// conditions queues the encoded lines for the standard input.
	conditions chan []byte
}

type componentConfig struct {
	name      string
	arguments []string
	// host is nil if the component shares the network of this process.
	host *packetnet.Host
	// cores is nil if the component is not pinned.
	cores          *unix.CPUSet
	onNotification func(component.Notification)
	// onExit is called after an exit that the supervisor has not requested. By default, that exit aborts the run.
	onExit func(error)
}

// startComponent starts a component with the flags that all components share.
func (s *supervisor) startComponent(config componentConfig) (*componentProcess, error) {
	command := exec.Command(cmp.Or(s.OtherExecutable, s.Executable), append(config.arguments,
		"--supervised", "--plan", s.plan.Directory, "--output-directory", s.OutputDirectory,
		"--log-level", s.LogLevel.String(), "--profile="+strconv.FormatBool(s.Profile))...)
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if config.onExit == nil {
		config.onExit = func(err error) { s.abort(cmp.Or(err, fmt.Errorf("%s exited before the end of the run", config.name))) }
	}
	processConfig := child.Config{
		Name: config.name, LogPath: filepath.Join(s.OutputDirectory, config.name+".log"), LogMode: 0o644,
		StopTimeout: stopTimeout, Cores: config.cores,
		ReadOutput:       func(output io.Reader) { readNotifications(output, config.onNotification) },
		OnUnexpectedExit: func(process *child.Process) { config.onExit(process.Wait()) },
	}
	if config.host != nil {
		processConfig.PrepareThread = config.host.Enter
	}
	process, err := child.Start(command, processConfig)
	if err != nil {
		return nil, err
	}
	c := &componentProcess{Process: process, conditions: make(chan []byte, maxQueuedConditions)}
	go c.writeConditions(input)
	return c, nil
}

func readNotifications(output io.Reader, onNotification func(component.Notification)) {
	for decoder := json.NewDecoder(output); ; {
		var notification component.Notification
		if decoder.Decode(&notification) != nil {
			return
		}
		onNotification(notification)
	}
}

func (c *componentProcess) writeConditions(input io.Writer) {
	for {
		select {
		case line := <-c.conditions:
			_, _ = input.Write(line) // It fails only after the exit, which onExit reports.
		case <-c.Exited():
			return
		}
	}
}

func (c *componentProcess) sendConditions(line []byte) {
	select {
	case c.conditions <- line:
	default:
		// Only a paused component falls this far behind, and each line supersedes the earlier ones.
		select {
		case <-c.conditions:
		default:
		}
		c.conditions <- line
	}
}

func (c *componentProcess) setPaused(isPaused bool) {
	if isPaused {
		c.Signal(syscall.SIGSTOP)
	} else {
		c.Signal(syscall.SIGCONT)
	}
}
