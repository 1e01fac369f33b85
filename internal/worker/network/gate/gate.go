// Package gate holds back a container's command until the agent has given the container its network interface, and
// records what becomes of that command.
//
// The engine runs a small program, the gate, as the container's entrypoint. The gate connects to the agent, which
// thereby learns the container's process. The agent sends it a locked record file, in which the gate syncs the start.
// The agent then sends the paths at which the command may be, one at a time. The gate replaces itself with that
// executable, which closes the connection, or responds with the error number. If the agent closes the connection
// instead, the gate withdraws the start and exits, and the command never runs.
//
// A gate that remains as the init forks first, and its child does the above. The parent forwards signals and reaps
// orphans until the command exits. It then syncs the signals and the wait status, and exits with the command's code.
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

// Command describes what a gate runs.
type Command struct {
	// Name is found as a shell with SearchPath as $PATH would find it.
	Name, SearchPath string
	// RecordPath names a file of CreateRecord.
	RecordPath string
	// RemainsInit makes the gate the command's parent. It then forwards signals, reaps orphans, and records the exit.
	RemainsInit bool
	// HasShellFallback passes an executable of an unknown format to /bin/sh, as execvp does.
	HasShellFallback bool
}

// Listener waits for the gate of one container.
type Listener struct {
	directory *os.File
	listener  *net.UnixListener
}

// Listen must precede the start of the container with the gate in directory. Release must follow.
func Listen(directory string) (*Listener, error) {
	opened, err := os.Open(directory)
	if err != nil {
		return nil, err
	}
	// The path of directory may exceed the 108 bytes of a socket address.
	socketPath := fmt.Sprintf("/proc/self/fd/%d/%s", opened.Fd(), socketName)
	listener, err := net.ListenUnix("unixpacket", &net.UnixAddr{Name: socketPath})
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	if err := os.Chmod(socketPath, 0o666); err != nil {
		return nil, errors.Join(err, listener.Close(), opened.Close())
	}
	return &Listener{directory: opened, listener: listener}, nil
}

// Release waits for the gate, calls prepare with its process ID, and makes it run the command that prepare returns. pid is 0
// if the gate is outside the caller's PID namespace. Release closes l, so no later process of the container can reach the agent.
func (l *Listener) Release(ctx context.Context, prepare func(pid int) (Command, error)) error {
	defer context.AfterFunc(ctx, func() { _ = l.listener.Close() })()
	connection, err := l.listener.AcceptUnix()
	// The listener removes its socket through the directory's descriptor.
	_ = errors.Join(l.listener.Close(), l.directory.Close())
	if err != nil {
		return fmt.Errorf("wait for the container's first process: %w", errors.Join(ctx.Err(), err))
	}
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	pid, err := GetPeerProcessID(connection)
	if err != nil && !errors.Is(err, errInvisibleProcess) {
		return err
	}
	command, err := prepare(pid)
	if err != nil {
		return err
	}
	if err := command.sendRecord(connection); err != nil {
		return err
	}
	if err := command.execute(connection); err != nil {
		return err
	}
	// The connection also ends if the gate exits.
	if record, err := ReadRecord(command.RecordPath); err == nil && !record.HasStarted {
		return errors.New("the container's first process exited before it could run the command")
	}
	return nil
}

var errInvisibleProcess = errors.New("the process is outside the worker's PID namespace")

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
		return 0, errInvisibleProcess
	}
	return int(credentials.Pid), nil
}

func (c Command) sendRecord(connection *net.UnixConn) error {
	record, err := openLockedRecord(c.RecordPath)
	if err != nil {
		return err
	}
	defer record.Close()
	mode := byte(modeExecute)
	if c.RemainsInit {
		mode = modeInit
	}
	_, _, err = connection.WriteMsgUnix([]byte{mode}, unix.UnixRights(int(record.Fd())), nil)
	return err
}

func (c Command) execute(connection net.Conn) error {
	name := c.Name
	if strings.Contains(name, "/") {
		if err := c.tryExecutable(connection, name); err != nil {
			return fmt.Errorf("exec: %q: %w", name, err)
		}
		return nil
	}
	cause := errors.New("executable file not found in $PATH")
	for _, directory := range filepath.SplitList(c.SearchPath) {
		err := c.tryExecutable(connection, path.Join(directory, name))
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

func (c Command) tryExecutable(connection net.Conn, executablePath string) error {
	if executablePath == "" || executablePath[0] == shellMessagePrefix[0] {
		return syscall.ENOENT
	}
	err := requestExecution(connection, executablePath)
	if c.HasShellFallback && errors.Is(err, syscall.ENOEXEC) {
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
