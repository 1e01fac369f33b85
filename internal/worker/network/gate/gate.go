// Package gate holds back a container's command until the agent has given the container its network interface.
//
// The engine runs a small program, the gate, as the container's entrypoint. The gate connects to the agent, which
// thereby learns the container's process. The agent then sends the paths at which the command may be, one at a time.
// The gate replaces itself with that executable, which closes the connection, or responds with the error number. If
// the agent closes the connection instead, the gate exits, and the command never runs.
package gate

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// MountPath is where a container must have the directory of its gate.
	MountPath = "/.quorate"
	// ProgramPath is the container's entrypoint. Its arguments are the command.
	ProgramPath = MountPath + "/gate"
	socketName  = "socket"
)

// Install creates directory with the program in it. Every user may run it, since the container's user is unknown.
func Install(directory string) error {
	program, err := buildProgram()
	if err != nil {
		return err
	}
	programPath := filepath.Join(directory, path.Base(ProgramPath))
	return errors.Join(
		os.MkdirAll(directory, 0o700), os.WriteFile(programPath, program, 0o700),
		os.Chmod(directory, 0o755), os.Chmod(programPath, 0o755))
}

// Listener waits for the gate of one container.
type Listener struct {
	// HasShellFallback makes Release pass an executable of an unknown format to /bin/sh, as execvp does.
	HasShellFallback bool

	listener *net.UnixListener
}

// Listen must precede the start of the container with the gate in directory.
func Listen(directory string) (*Listener, error) {
	socketPath := filepath.Join(directory, socketName)
	listener, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: socketPath})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(socketPath, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &Listener{listener: listener}, nil
}

// Release waits for the gate, calls prepare with its process ID, and makes it execute name, which it finds as a shell
// with searchPath as $PATH would. It closes l, so no later process of the container can reach the agent.
func (l *Listener) Release(ctx context.Context, name, searchPath string, prepare func(pid int) error) error {
	defer context.AfterFunc(ctx, func() { _ = l.listener.Close() })()
	connection, err := l.listener.AcceptUnix()
	_ = l.listener.Close()
	if err != nil {
		return fmt.Errorf("wait for the container's first process: %w", errors.Join(ctx.Err(), err))
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	pid, err := GetPeerProcessID(connection)
	if err == nil {
		err = prepare(pid)
	}
	if err != nil {
		return err
	}
	return l.executeCommand(connection, name, searchPath)
}

// GetPeerProcessID returns the process at the other end of connection.
func GetPeerProcessID(connection *net.UnixConn) (int, error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return 0, err
	}
	var credentials *unix.Ucred
	controlErr := raw.Control(func(descriptor uintptr) {
		credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return 0, err
	}
	if credentials.Pid == 0 {
		return 0, errors.New("the process is outside the worker's PID namespace")
	}
	return int(credentials.Pid), nil
}

func (l *Listener) executeCommand(connection net.Conn, name, searchPath string) error {
	if strings.Contains(name, "/") {
		if err := l.tryExecutable(connection, name); err != nil {
			return fmt.Errorf("exec: %q: %w", name, err)
		}
		return nil
	}
	cause := errors.New("executable file not found in $PATH")
	for _, directory := range filepath.SplitList(searchPath) {
		err := l.tryExecutable(connection, path.Join(directory, name))
		switch {
		case err == nil:
			return nil
		case errors.Is(err, syscall.EACCES):
			cause = err
		case !errors.Is(err, syscall.ENOENT) && !errors.Is(err, syscall.ENOTDIR):
			return fmt.Errorf("exec: %q: %w", name, err)
		}
	}
	return fmt.Errorf("exec: %q: %w", name, cause)
}

func (l *Listener) tryExecutable(connection net.Conn, executablePath string) error {
	if executablePath == "" || executablePath[0] == shellMessagePrefix[0] {
		return syscall.ENOENT
	}
	err := requestExecution(connection, executablePath)
	if l.HasShellFallback && errors.Is(err, syscall.ENOEXEC) {
		if shellErr := requestExecution(connection, shellMessagePrefix+executablePath); !errors.Is(shellErr, syscall.ENOENT) {
			return shellErr
		}
	}
	return err
}

func requestExecution(connection net.Conn, message string) error {
	if len(message) >= maxPathBytes {
		return syscall.ENAMETOOLONG
	}
	if _, err := connection.Write(append([]byte(message), 0)); err != nil {
		return err
	}
	var result int64
	err := binary.Read(connection, binary.NativeEndian, &result)
	switch {
	case errors.Is(err, io.EOF):
		return nil
	case err != nil:
		return err
	}
	return syscall.Errno(-result)
}
