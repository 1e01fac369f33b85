package docker

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/moby/moby/api/types/system"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/internal/worker/network/gate"
)

const (
	defaultContainerdRoot    = "/var/lib/containerd"
	defaultContainerdAddress = "/run/containerd/containerd.sock"
	// containerdDatabasePath is below containerd's root directory, and is open while containerd runs.
	containerdDatabasePath = "/io.containerd.metadata.v1.bolt/meta.db"
)

// engineSetup holds the settings of the engine that the driver depends on. It is zero if they are unknown.
type engineSetup struct {
	// directories hold the engine's images and containers. The first is its data root, and the last has the images.
	directories []string
	// accessError, if set, is why containers cannot use the agent's files: gates, name files, secrets and configs.
	accessError error
}

func (s engineSetup) getImageDirectory() string { return s.directories[len(s.directories)-1] }

func (d *Driver) inspectSetup(ctx context.Context) (setup engineSetup, _ error) {
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil {
		return setup, err
	}
	setup = engineSetup{directories: []string{engine.Info.DockerRootDir}, accessError: d.checkFileAccess(&engine.Info)}
	if hasContainerdStore(&engine.Info) {
		root := d.findContainerdRoot(ctx, &engine.Info)
		if _, err := os.Stat(root); err == nil {
			setup.directories = append(setup.directories, root)
		}
	}
	return setup, nil
}

// hasContainerdStore reports whether containerd keeps the images and the containers' files, in a directory of its own.
func hasContainerdStore(info *system.Info) bool {
	return slices.Contains(info.DriverStatus, [2]string{"driver-type", "io.containerd.snapshotter.v1"})
}

// findContainerdRoot reads the root directory from the open files of containerd, since the engine does not know it. It returns
// the default if the agent may not inspect that process.
func (d *Driver) findContainerdRoot(ctx context.Context, info *system.Info) string {
	address := defaultContainerdAddress
	if info.Containerd != nil {
		address = info.Containerd.Address
	}
	connection, err := (&net.Dialer{}).DialContext(ctx, "unix", address)
	if err != nil {
		return defaultContainerdRoot
	}
	defer connection.Close()
	pid, _ := gate.GetPeerProcessID(connection.(*net.UnixConn))
	directory := filepath.Join(d.config.procDirectory, strconv.Itoa(pid), "fd")
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		target, _ := os.Readlink(filepath.Join(directory, entry.Name()))
		if root, isDatabase := strings.CutSuffix(target, containerdDatabasePath); isDatabase {
			return root
		}
	}
	return defaultContainerdRoot
}

// checkFileAccess returns engineSetup.accessError.
func (d *Driver) checkFileAccess(info *system.Info) error {
	if enforcement, _ := os.ReadFile(d.config.selinuxEnforcementPath); slices.Contains(info.SecurityOptions, "name=selinux") && string(enforcement) == "1" {
		return errors.New("networks, ingress ports, secrets and configs need a dockerd without --selinux-enabled")
	}
	socket, err := os.Stat(strings.TrimPrefix(d.config.Host, "unix://"))
	if slices.Contains(info.SecurityOptions, "name=rootless") && err == nil && int(socket.Sys().(*syscall.Stat_t).Uid) != os.Geteuid() {
		return errors.New("a rootless engine needs a worker of its own user for secrets and configs, and has no networks or ingress ports")
	}
	return nil
}

// restrictToAccessibleFiles makes the driver run containers without the agent's files, if the engine cannot use those.
func (d *Driver) restrictToAccessibleFiles(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, slowRequestTimeout)
	defer cancel()
	// findProblem covers an engine that does not respond now.
	if setup, _ := d.inspectSetup(ctx); setup.accessError != nil {
		d.routerError, d.lacksFileAccess = setup.accessError, true
		d.disableGates("the engine's containers cannot use the worker's files")
	}
}
