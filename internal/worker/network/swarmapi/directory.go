package swarmapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/net/netutil"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/helper"
)

const programName = "quorate-swarm-api-v1"

func init() { helper.RunIfSelected(programName, serveSocket) }

// Consumer is whatever serves views to a worker's tasks.
type Consumer interface {
	// MaintainSwarmSockets repairs the sockets of the tasks that have one, and returns those tasks. Without hasLease it keeps the views
	// of exited tasks, which may be restarted offline.
	MaintainSwarmSockets(ctx context.Context, hasLease bool) (taskIDs []uint64)
	// GetSwarmTaskSignal returns a channel that receives when a task has got a socket.
	GetSwarmTaskSignal() <-chan struct{}
	// ApplySwarmView stores Update.View, which was current at readAt.
	ApplySwarmView(taskID uint64, view []byte, readAt time.Time) error
	// GetSwarmViewAge returns the age of the oldest view. found is false if no task has a socket.
	GetSwarmViewAge() (age time.Duration, found bool)
}

// Directory is the path of a directory in memory with the view and the socket of one task. Its removal ends the server.
type Directory string

// GetMountSource returns the directory that the container has at api.SwarmAPIDirectory. A mount of the socket itself would not
// outlast the server.
func (d Directory) GetMountSource() string { return filepath.Join(string(d), "mount") }

// The modification time of the view's file is when the view was last known to be current.
func (d Directory) getViewPath() string { return filepath.Join(string(d), "view") }

func (d Directory) getProcess() helper.Process {
	return helper.Process{Name: programName, Directory: string(d)}
}

// StoreView stores an encoded workerpb.SwarmView. With a nil view, it only records that the stored one was current at readAt.
func (d Directory) StoreView(view []byte, readAt time.Time) error {
	path := d.getViewPath()
	if view == nil {
		return os.Chtimes(path, readAt, readAt)
	}
	return storage.WriteUnsyncedFile(path, view, readAt)
}

// LoadView returns the stored view.
func (d Directory) LoadView() (*workerpb.SwarmView, error) {
	encoded, err := os.ReadFile(d.getViewPath())
	if err != nil {
		return nil, err
	}
	view := &workerpb.SwarmView{}
	return view, view.UnmarshalVT(encoded)
}

// GetViewAge returns the time since the view was current or, before the first view, since the socket was created.
func (d Directory) GetViewAge() time.Duration {
	for _, path := range []string{d.getViewPath(), d.GetMountSource()} {
		if info, err := os.Stat(path); err == nil {
			return max(0, time.Since(info.ModTime()))
		}
	}
	return 0
}

// EnsureServer creates the directory, and starts its server unless that runs. The socket accepts connections after the call.
func (d Directory) EnsureServer() error {
	if d.getProcess().IsRunning() {
		return nil
	}
	// The container may have any user. Others cannot pass through the directory's parents.
	if err := errors.Join(os.MkdirAll(d.GetMountSource(), 0o700), os.Chmod(d.GetMountSource(), 0o755)); err != nil {
		return err
	}
	socket, err := d.openSocket()
	if err != nil {
		return fmt.Errorf("open the socket of the Swarm API: %w", err)
	}
	defer socket.Close()
	return d.getProcess().Start(socket)
}

func (d Directory) openSocket() (*os.File, error) {
	parent, err := os.Open(d.GetMountSource())
	if err != nil {
		return nil, err
	}
	defer parent.Close()
	// The address of a socket has at most 107 bytes, which the directory's own path can exceed.
	path := fmt.Sprintf("/proc/self/fd/%d/%s", parent.Fd(), api.SwarmAPISocketName)
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	if err := os.Chmod(path, 0o666); err != nil {
		return nil, err
	}
	return listener.File()
}

// ReplaceOutdatedServer replaces a running server of another release, and keeps its socket open meanwhile.
func (d Directory) ReplaceOutdatedServer(ctx context.Context) error {
	return d.getProcess().ReplaceIfOutdated(ctx, []helper.FileSelector{func(descriptor int) bool {
		// The call fails for a file that is no socket.
		isListening, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_ACCEPTCONN)
		return isListening > 0
	}})
}

func serveSocket(directory string) error {
	listener, err := net.FileListener(os.NewFile(helper.FirstDescriptor, "socket"))
	if err != nil {
		return err
	}
	return serveListener(listener, Directory(directory))
}

// serveListener applies the limits of the server, including those of its process.
func serveListener(listener net.Listener, directory Directory) error {
	runtime.GOMAXPROCS(maxProcessors)
	server := &http.Server{
		Handler: NewHandler(directory), MaxHeaderBytes: maxHeaderBytes,
		ReadTimeout: requestTimeout, WriteTimeout: requestTimeout, IdleTimeout: idleTimeout,
	}
	return server.Serve(netutil.LimitListener(listener, maxConnections))
}
