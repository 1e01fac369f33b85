package taskexec

import (
	"context"
	"io"
	"net"
	"sync"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Runtime is implemented by a task driver whose tasks can be entered. Its calls may overlap with any other.
type Runtime interface {
	// StartProcess returns once command runs in a running task. After an error, it does not run.
	StartProcess(ctx context.Context, taskID uint64, command Command) (Process, error)
	// DialLoopback connects to a TCP port on the loopback interface of a running task.
	DialLoopback(ctx context.Context, taskID uint64, port uint16) (*net.TCPConn, error)
}

// Command describes a process. Its empty fields select the values of the task.
type Command struct {
	// Arguments starts with the program.
	Arguments, Environment []string
	User, WorkingDirectory string
	HasInput               bool
	// Terminal is nil for a process without one.
	Terminal *workerpb.TerminalSize
}

// Process is a process in a task. CopyOutput and Close may overlap with any call.
type Process interface {
	// Write passes input to the process.
	io.Writer
	// CloseWrite ends the input.
	CloseWrite() error
	// Resize sets the size of the terminal, if there is one.
	Resize(ctx context.Context, size *workerpb.TerminalSize)
	// CopyOutput returns at the end of the output.
	CopyOutput(stdout, stderr io.Writer) error
	// Wait follows CopyOutput, and returns the exit code.
	Wait(ctx context.Context) (int, error)
	// Close kills the process unless Wait has succeeded, and then ends the other calls. The process must not see the end of its
	// input first.
	Close() error
}

// portConnection is a Process that exits with 0 once both directions of a connection have ended.
type portConnection struct {
	*net.TCPConn
	inputEnded chan struct{}
	endInput   func()
}

func newPortConnection(connection *net.TCPConn) *portConnection {
	inputEnded := make(chan struct{})
	// Close then resets the connection, so that the task does not take a lost session for the end of the input.
	_ = connection.SetLinger(0)
	return &portConnection{connection, inputEnded, sync.OnceFunc(func() { close(inputEnded) })}
}

func (p *portConnection) Write(data []byte) (int, error) {
	count, err := p.TCPConn.Write(data)
	if err != nil {
		p.endInput()
	}
	return count, err
}

func (p *portConnection) CloseWrite() error {
	defer p.endInput()
	// The input is complete, so Close must deliver the rest of it.
	_ = p.SetLinger(-1)
	return p.TCPConn.CloseWrite()
}

func (p *portConnection) Resize(context.Context, *workerpb.TerminalSize) {}

func (p *portConnection) CopyOutput(stdout, _ io.Writer) error {
	_, err := io.Copy(stdout, p.TCPConn)
	return err
}

func (p *portConnection) Wait(ctx context.Context) (int, error) {
	select {
	case <-p.inputEnded:
		return 0, nil
	case <-ctx.Done():
		return 0, context.Cause(ctx)
	}
}
