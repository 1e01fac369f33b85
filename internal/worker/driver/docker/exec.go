package docker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/moby/moby/api/pkg/stdcopy"
	"github.com/moby/moby/client"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver/docker/execrelay"
	"github.com/quorate/quorate/internal/worker/network/namespace"
)

const (
	// execStartPollInterval is the time between the requests for the PID of a process that is starting.
	execStartPollInterval = 2 * time.Millisecond
	// execKillPollInterval is the time between the passes that kill the processes of a session.
	execKillPollInterval = 20 * time.Millisecond
	// The engine cannot turn off the keys that detach a terminal from its process, so execDetachKeys is a sequence that nobody types.
	execDetachKeys = `ctrl-^,ctrl-_,ctrl-],ctrl-^,ctrl-\,ctrl-_,ctrl-],ctrl-^`
)

var _ taskexec.Runtime = (*Driver)(nil)

// findEnterableTask returns a running task and its main process, which the agent can see.
func (d *Driver) findEnterableTask(ctx context.Context, taskID uint64) (_ *task, pid int, _ error) {
	d.mutex.Lock()
	t := d.tasks[taskID]
	isStarted := t != nil && t.status.Started && !t.status.Exited
	d.mutex.Unlock()
	if !isStarted {
		return nil, 0, fmt.Errorf("task %d is not running", taskID)
	}
	state, err := d.inspectState(ctx, t)
	switch {
	case err != nil:
		return nil, 0, err
	case !isRunning(state):
		return nil, 0, fmt.Errorf("task %d is not running", taskID)
	case !d.isOfContainer(t, state.Pid):
		return nil, 0, errors.New("access to tasks needs a worker that shares the machine's PID namespace and sees its processes")
	}
	return t, state.Pid, nil
}

// DialLoopback implements taskexec.Runtime.
func (d *Driver) DialLoopback(ctx context.Context, taskID uint64, port uint16) (*net.TCPConn, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	t, pid, err := d.findEnterableTask(ctx, taskID)
	if err != nil {
		return nil, err
	}
	opened, err := namespace.Open(filepath.Join(d.config.procDirectory, strconv.Itoa(pid), "ns/net"))
	if err != nil {
		return nil, fmt.Errorf("open the task's network, which needs CAP_SYS_PTRACE: %w", err)
	}
	defer opened.Close()
	// The PID may have passed to another process before the namespace was opened.
	if !d.isOfContainer(t, pid) {
		return nil, fmt.Errorf("task %d is not running", taskID)
	}
	var connection *net.TCPConn
	err = opened.Run(func() (err error) {
		dial := func(address netip.Addr) (*net.TCPConn, error) {
			return (&net.Dialer{}).DialTCP(ctx, "tcp", netip.AddrPort{}, netip.AddrPortFrom(address, port))
		}
		if connection, err = dial(netip.AddrFrom4([4]byte{127, 0, 0, 1})); err != nil {
			// A server that listens on "localhost" may have only the IPv6 address.
			if connection, _ = dial(netip.IPv6Loopback()); connection != nil {
				return nil
			}
		}
		return err
	})
	return connection, err
}

// execProcess is a process that an operator has started in a container.
type execProcess struct {
	driver      *Driver
	task        *task
	execID      string
	hasTerminal bool
	// attached uses relay as its connection.
	attached client.HijackedResponse
	relay    *execrelay.Connection
	// releaseInput is nil unless an InputKeeper has the connection. The input of a terminal does not end with its connection.
	releaseInput func()
	// pid is 0 until the process is known to have started. With it, a kill needs no engine.
	pid       int
	hasExited atomic.Bool
}

// StartProcess implements taskexec.Runtime.
func (d *Driver) StartProcess(ctx context.Context, taskID uint64, command taskexec.Command) (taskexec.Process, error) {
	// A start that has been requested is followed to its end, because only then can the process be killed.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), requestTimeout)
	defer cancel()
	t, _, err := d.findEnterableTask(ctx, taskID)
	if err != nil {
		return nil, err
	}
	if !hasCapability(unix.CAP_KILL) {
		return nil, errors.New("the worker needs root or CAP_KILL, without which it could not end the process")
	}
	p := &execProcess{driver: d, task: t, hasTerminal: command.Terminal != nil}
	var keeper *execrelay.InputKeeper
	if command.HasInput && !p.hasTerminal {
		if keeper, err = d.ensureInputKeeper(ctx, t); err != nil {
			return nil, err
		}
	}
	size := client.ConsoleSize{Height: uint(command.Terminal.GetRows()), Width: uint(command.Terminal.GetColumns())}
	created, err := d.getEngine().ExecCreate(ctx, t.containerID, client.ExecCreateOptions{
		Cmd: command.Arguments, Env: command.Environment, User: command.User, WorkingDir: command.WorkingDirectory,
		TTY: p.hasTerminal, ConsoleSize: size, DetachKeys: execDetachKeys, AttachStdin: command.HasInput, AttachStdout: true, AttachStderr: true,
	})
	if err != nil {
		return nil, err
	}
	p.execID = created.ID
	if err := p.saveMarker(); err != nil {
		return nil, err
	}
	if err = p.attachThroughRelay(ctx, size, keeper); err == nil {
		err = p.waitForStart(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	p.relay.WatchProcess(p.pid)
	// Engines before release 23.0 ignore ConsoleSize.
	p.Resize(ctx, command.Terminal)
	return p, nil
}

// attachThroughRelay requests the start of the process, on a connection that its relay and keeper, which may be nil, already hold.
func (p *execProcess) attachThroughRelay(ctx context.Context, size client.ConsoleSize, keeper *execrelay.InputKeeper) error {
	d := p.driver
	dialed, err := d.dialEngine(ctx)
	if err != nil {
		return err
	}
	if p.relay, err = execrelay.Start(dialed.(*net.UnixConn)); err != nil {
		return errors.Join(err, dialed.Close())
	}
	if keeper != nil {
		if p.releaseInput, err = keeper.Keep(p.relay); err != nil {
			return err
		}
	}
	relayed, err := d.newClientOnConnection(p.relay)
	if err != nil {
		return err
	}
	defer relayed.Close()
	attached, err := relayed.ExecAttach(ctx, p.execID, client.ExecAttachOptions{TTY: p.hasTerminal, ConsoleSize: size})
	p.attached = attached.HijackedResponse
	return err
}

// hasCapability reports whether the agent has capability, which is below 32.
func hasCapability(capability int) bool {
	var sets [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0])
	return err == nil && sets[0].Effective&(1<<capability) != 0
}

// waitForStart tells a process from the engine's failure to start one, which it reports as output and an exit code.
func (p *execProcess) waitForStart(ctx context.Context) error {
	for {
		inspected, err := p.driver.getEngine().ExecInspect(ctx, p.execID, client.ExecInspectOptions{})
		if p.pid = inspected.PID; err != nil || p.pid != 0 {
			return err
		}
		if !inspected.Running && inspected.ExitCode != 0 {
			defer context.AfterFunc(ctx, p.attached.Close)()
			var output []byte
			keepPrefix := writerFunc(func(data []byte) { output = append(output, data[:min(len(data), maxExecErrorBytes-len(output))]...) })
			_ = p.CopyOutput(keepPrefix, keepPrefix)
			return fmt.Errorf("the command did not start: %s", bytes.TrimSpace(output))
		}
		if err := wait.Sleep(ctx, execStartPollInterval); err != nil {
			return err
		}
	}
}

func (p *execProcess) Write(data []byte) (int, error) { return p.attached.Conn.Write(data) }

func (p *execProcess) CloseWrite() error {
	if p.hasTerminal {
		// A terminal's input has no end. The engine would end the output instead, and leave the process running.
		return nil
	}
	return p.attached.CloseWrite()
}

func (p *execProcess) Resize(ctx context.Context, size *workerpb.TerminalSize) {
	if p.hasTerminal {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		// The process may have exited.
		_, _ = p.driver.getEngine().ExecResize(ctx, p.execID, client.ExecResizeOptions{Height: uint(size.Rows), Width: uint(size.Columns)})
	}
}

func (p *execProcess) CopyOutput(stdout, stderr io.Writer) (err error) {
	if p.hasTerminal {
		_, err = io.Copy(stdout, p.attached.Reader)
	} else {
		_, err = stdcopy.StdCopy(stdout, stderr, p.attached.Reader)
	}
	return err
}

func (p *execProcess) Wait(ctx context.Context) (int, error) {
	inspected, err := (&prober{driver: p.driver}).waitForExec(ctx, p.execID)
	p.hasExited.Store(err == nil)
	return inspected.ExitCode, err
}

func (p *execProcess) Close() (err error) {
	if !p.hasExited.Load() {
		err = p.killSession()
	}
	if p.relay != nil {
		// The relay of a process that may still run keeps its input open.
		if _ = p.relay.Close(); err == nil {
			p.relay.Kill()
		}
	}
	if err != nil {
		p.driver.config.Logger.Warn("cannot kill the process of an exec session; retrying", "task", p.task.ID, "error", err)
		p.killInBackground()
		return err
	}
	return p.releaseProcess()
}
