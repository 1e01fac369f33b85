package docker

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"

	"github.com/quorate/quorate/internal/worker/network/gate"
)

// A gate works only if the engine sees the router's directory, and the agent sees the gate's process.

// checkNamespaces fails only if the agent's namespaces are known to prevent that. It needs d.router.
func (d *Driver) checkNamespaces(ctx context.Context) error {
	connection, err := d.dialEngine(ctx)
	if err != nil {
		return nil //nolint:nilerr // The namespaces of an unavailable engine are unknown.
	}
	defer connection.Close()
	if _, err := gate.GetPeerProcessID(connection.(*net.UnixConn)); err != nil {
		return errors.New("networks and ingress ports need a worker that shares the machine's PID namespace")
	}
	// The socket's process may be a proxy in a container, so PID 1 must lack the directory too.
	if d.lacksRouterDirectory(strconv.Itoa(findEngineProcessID(connection))) && d.lacksRouterDirectory("1") {
		return errors.New("networks and ingress ports need a worker that shares the machine's mount namespace")
	}
	return nil
}

// lacksRouterDirectory reports whether the process with pid is known not to see the mount that holds the gates. Its
// namespace's ID would not tell, because mounts can propagate to another namespace.
func (d *Driver) lacksRouterDirectory(pid string) bool {
	root, directory := filepath.Join(d.config.procDirectory, pid, "root"), filepath.Dir(d.router.GetGatesDirectory())
	actual, err := os.Stat(filepath.Join(root, directory))
	if errors.Is(err, fs.ErrNotExist) {
		// The process may have exited.
		_, err = os.Stat(root)
		return err == nil
	}
	expected, expectedErr := os.Stat(directory)
	return err == nil && expectedErr == nil && !os.SameFile(expected, actual)
}
