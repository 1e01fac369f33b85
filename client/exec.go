package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/taskexec"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// maxExecCommandBytes leaves room in a request for the receipt of the grant.
const maxExecCommandBytes = taskexec.MaxRequestBytes / 2

// TerminalSize is in characters.
type TerminalSize = struct{ Rows, Columns uint16 }

// ExecOptions describes a process for Exec. Only Command is required.
type ExecOptions struct {
	// Command starts with the program. The cluster's event records the program and User. Only the worker learns the rest.
	Command []string
	// Environment holds KEY=VALUE entries that add to those of the task.
	Environment            []string
	User, WorkingDirectory string
	// Stdin is read until its end. A read that blocks can outlast Exec.
	Stdin io.Reader
	// Stdout and Stderr receive whatever the process writes, control characters included.
	Stdout, Stderr io.Writer
	// Terminal, if set, gives the process a terminal of that size. All output then goes to Stdout, and the process does not
	// see the end of Stdin.
	Terminal *TerminalSize
	// Resizes delivers later sizes of the terminal.
	Resizes <-chan TerminalSize
	// Manager names the only manager that may relay the session. The default is the one that connects first.
	Manager string
}

// Exec runs a process in a running container, and returns its exit code. The relaying manager can end the session, but can neither
// read nor change it. After an error the process may have started, and the worker kills it. That also happens when ctx ends.
func (c *Client) Exec(ctx context.Context, task *api.TaskReference, options ExecOptions) (exitCode int, _ error) {
	if err := options.validate(); err != nil {
		return 0, err
	}
	access, err := c.requestExecAccess(ctx, &api.GrantExecAccess{Task: task, Program: options.Command[0], User: options.User}, options.Manager)
	if err != nil {
		return 0, err
	}
	defer access.cancel(nil)
	request := &workerpb.ExecRequest{
		Arguments: options.Command[1:], Environment: options.Environment, WorkingDirectory: options.WorkingDirectory, HasInput: options.Stdin != nil,
	}
	if options.Terminal != nil {
		request.Terminal = taskexec.EncodeTerminalSize(*options.Terminal)
	}
	return access.runSession(request, taskexec.Streams{Input: options.Stdin, Stdout: options.Stdout, Stderr: options.Stderr, Resizes: options.Resizes})
}

func (o *ExecOptions) validate() error {
	if len(o.Command) == 0 || o.Command[0] == "" {
		return errors.New("the command has no program")
	}
	for _, entry := range o.Environment {
		if strings.Index(entry, "=") < 1 {
			return fmt.Errorf("environment entry is %.64q, expected KEY=VALUE", entry)
		}
	}
	if o.WorkingDirectory != "" && o.WorkingDirectory[0] != '/' {
		return fmt.Errorf("working directory is %.128q, expected an absolute path", o.WorkingDirectory)
	}
	byteCount := 0
	for _, text := range slices.Concat(o.Command, o.Environment, []string{o.User, o.WorkingDirectory}) {
		// The engine's API would replace such bytes.
		if byteCount += len(text) + 4; !utf8.ValidString(text) || strings.Contains(text, "\x00") {
			return fmt.Errorf("%.64q is not UTF-8, or has a NUL character", text)
		}
	}
	if byteCount > maxExecCommandBytes {
		return fmt.Errorf("the command and its environment have %d bytes, limit %d", byteCount, maxExecCommandBytes)
	}
	return nil
}

// ForwardOptions configures ForwardPort.
type ForwardOptions struct {
	// Manager is as in ExecOptions.
	Manager string
	// OnReady, unless nil, is called once the cluster has granted the access.
	OnReady func()
	// OnError, unless nil, is called with the failure of each connection. Calls may overlap.
	OnError func(error)
}

// ForwardPort connects each connection of listener to a TCP port on the loopback interface of a running container. It returns when
// ctx ends, listener fails or the cluster ends the access, and closes listener. Whoever can connect to listener reaches that port.
func (c *Client) ForwardPort(ctx context.Context, task *api.TaskReference, port uint16, listener *net.TCPListener, options ForwardOptions) error {
	defer listener.Close()
	access, err := c.requestExecAccess(ctx, &api.GrantExecAccess{Task: task, Port: uint32(port)}, options.Manager)
	if err != nil {
		return err
	}
	var connections sync.WaitGroup
	defer connections.Wait()
	if err := access.waitForGrant(access.ctx); err != nil {
		return err
	}
	if options.OnReady != nil {
		options.OnReady()
	}
	context.AfterFunc(access.ctx, func() { _ = listener.Close() })
	for {
		connection, err := listener.AcceptTCP()
		if err != nil {
			access.cancel(err)
			return context.Cause(access.ctx)
		}
		connections.Go(func() {
			if err := access.forwardConnection(connection); err != nil && access.ctx.Err() == nil && options.OnError != nil {
				options.OnError(err)
			}
		})
	}
}

// forwardConnection resets connection after a failure, so that its peer does not take that for the end of the data.
func (a *execAccess) forwardConnection(connection *net.TCPConn) error {
	defer connection.Close()
	// The kernel then resets it too if this process is killed.
	_ = connection.SetLinger(0)
	resetConnection := func() {
		_ = connection.SetLinger(0)
		_ = connection.Close()
	}
	// A write can be blocked on a peer that does not read.
	defer context.AfterFunc(a.ctx, resetConnection)()
	_, err := a.runSession(&workerpb.ExecRequest{}, taskexec.Streams{
		Input: connection, Stdout: connection, OnOutputEnd: func() {
			// The output is complete, so Close must deliver the rest of it.
			_ = connection.SetLinger(-1)
			_ = connection.CloseWrite()
		},
	})
	if err != nil {
		resetConnection()
	}
	return err
}
