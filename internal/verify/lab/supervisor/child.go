package supervisor

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/packetnet"
	"github.com/quorate/quorate/internal/verify/lab/pin"
)

// child is a running part. It ends when its standard input closes, so it cannot outlive the supervisor.
type child struct {
	name    string
	process *os.Process
	// conditions holds the encoded lines that await the child's standard input.
	conditions chan []byte
	// isStopping is set if the supervisor has caused the exit.
	isStopping atomic.Bool
	exited     chan struct{}
	// exitError is valid once exited is closed.
	exitError error
}

type childConfig struct {
	name      string
	arguments []string
	// host is nil if the child shares the network of this process.
	host *packetnet.Host
	// cores is nil if the child is not pinned.
	cores          *unix.CPUSet
	onNotification func(component.Notification)
	// onExit is called if the child exits by itself.
	onExit func(error)
}

func startChild(executable, logDirectory string, config childConfig) (*child, error) {
	logPath := filepath.Join(logDirectory, config.name+".log")
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command(executable, config.arguments...)
	command.Stderr = logFile
	// Its own process group keeps a terminal's interrupt from the child, so that the parts stop in order.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError); err != nil {
		return nil, err
	}
	var preparations []func() error
	if config.host != nil {
		preparations = append(preparations, config.host.Enter)
	}
	if err := pin.StartCommand(command, config.cores, preparations...); err != nil {
		return nil, fmt.Errorf("starting %s: %w", config.name, err)
	}
	c := &child{name: config.name, process: command.Process, conditions: make(chan []byte, maxQueuedConditions), exited: make(chan struct{})}
	go func() {
		for {
			select {
			case line := <-c.conditions:
				_, _ = input.Write(line) // The child has exited, which Wait reports.
			case <-c.exited:
				return
			}
		}
	}()
	go func() {
		decoder := json.NewDecoder(output)
		for notification := (component.Notification{}); decoder.Decode(&notification) == nil; notification = (component.Notification{}) {
			config.onNotification(notification)
		}
		if err := command.Wait(); err != nil {
			log, _ := os.ReadFile(logPath)
			c.exitError = fmt.Errorf("%s: %w; its log ends with %q", config.name, err, log[max(len(log)-logTailBytes, 0):])
		}
		close(c.exited)
		if !c.isStopping.Load() {
			config.onExit(c.exitError)
		}
	}()
	return c, nil
}

func (c *child) sendConditions(line []byte) {
	select {
	case c.conditions <- line:
	default:
		// Only a child that is paused falls this far behind, and each line supersedes the earlier ones.
		select {
		case <-c.conditions:
		default:
		}
		c.conditions <- line
	}
}

// signal ignores the error of a child that has exited.
func (c *child) signal(signal syscall.Signal) { _ = c.process.Signal(signal) }

func (c *child) setPaused(isPaused bool) {
	if isPaused {
		c.signal(syscall.SIGSTOP)
	} else {
		c.signal(syscall.SIGCONT)
	}
}

func (c *child) kill() {
	c.isStopping.Store(true)
	c.signal(syscall.SIGKILL)
	<-c.exited
}

// stop ends the child with SIGTERM, and returns an error unless it exits cleanly or had exited already.
func (c *child) stop() error {
	select {
	case <-c.exited:
		return nil
	default:
	}
	c.isStopping.Store(true)
	c.signal(syscall.SIGTERM)
	c.signal(syscall.SIGCONT)
	select {
	case <-c.exited:
		if exit, ok := errors.AsType[*exec.ExitError](c.exitError); ok && exit.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
			return nil // The signal arrived before the child had installed its handler.
		}
		return c.exitError
	case <-time.After(stopTimeout):
		c.kill()
		return fmt.Errorf("%s did not exit within %v of SIGTERM", c.name, stopTimeout)
	}
}
