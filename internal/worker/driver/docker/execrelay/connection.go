package execrelay

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// Connection is the agent's connection to the engine. It writes to the engine directly, and reads through the relay. The input of the
// exec process therefore ends only by CloseWrite or, without an InputKeeper, when both the agent and the relay have exited.
type Connection struct {
	net.Conn
	engine  *net.UnixConn
	command *exec.Cmd
	control io.Writer
	output  *os.File
	// exitError is valid once exited is closed.
	exited    chan struct{}
	exitError error
}

// Start starts the relay of engine, on which nothing has been sent. The result owns engine.
func Start(engine *net.UnixConn) (*Connection, error) {
	shared, err := duplicateSocket(engine)
	if err != nil {
		return nil, err
	}
	defer shared.Close()
	output, outputWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer outputWriter.Close()
	var message strings.Builder
	c := &Connection{Conn: engine, engine: engine, output: output, exited: make(chan struct{}), command: &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{programName, strconv.FormatInt(readMonotonicNs(), 10)}, Env: []string{}, Dir: "/",
		Stderr: &message, ExtraFiles: []*os.File{shared, outputWriter}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}}
	if c.control, err = c.command.StdinPipe(); err == nil {
		err = c.command.Start()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start %s: %w", programName, err), output.Close())
	}
	go func() {
		defer close(c.exited)
		if err := c.command.Wait(); err != nil {
			c.exitError = errors.New(cmp.Or(message.String(), programName+": "+err.Error()))
		}
	}()
	return c, nil
}

// duplicateSocket differs from the method File in that passing the result to a process leaves socket in non-blocking mode.
func duplicateSocket(socket *net.UnixConn) (*os.File, error) {
	raw, err := socket.SyscallConn()
	if err != nil {
		return nil, err
	}
	var duplicate int
	controlErr := raw.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err = cmp.Or(controlErr, err); err != nil {
		return nil, fmt.Errorf("duplicate the connection to the engine: %w", err)
	}
	return os.NewFile(uintptr(duplicate), "engine"), nil
}

// WatchProcess names the exec process, at whose exit the relay reads the rest of the output.
func (c *Connection) WatchProcess(pid int) {
	// The relay may have exited, which Read reports.
	_, _ = fmt.Fprintln(c.control, pid)
}

// Read returns io.EOF only after output that is known to be complete.
func (c *Connection) Read(buffer []byte) (int, error) {
	count, err := c.output.Read(buffer)
	if errors.Is(err, io.EOF) {
		<-c.exited
		err = cmp.Or(c.exitError, err)
	}
	return count, err
}

// CloseWrite ends the input of the exec process.
func (c *Connection) CloseWrite() error { return c.engine.CloseWrite() }

// Close ends the other calls. As after a crash of the agent, the relay stays until the exec process has exited.
func (c *Connection) Close() error { return errors.Join(c.Conn.Close(), c.output.Close()) }

// Kill ends the relay of an exec process that has exited or has never started.
func (c *Connection) Kill() {
	// The relay has usually exited.
	_ = c.command.Process.Kill()
	<-c.exited
}
