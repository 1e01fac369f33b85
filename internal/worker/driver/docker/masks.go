package docker

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/client"

	"github.com/quorate/quorate/api"
)

// runtimeDirectories hold the sockets of the host's services, which create them again at each restart, and the secrets
// of all tasks.
var runtimeDirectories = []string{"/run", "/dev/shm"}

// boundSocketPattern matches a line of /proc/net/unix that has an absolute path.
var boundSocketPattern = regexp.MustCompile(`(?m)^(?:\S+ +){7}(/.*)$`)

// hideSockets hides the runtime directories and the bound sockets below the read-only bind mounts among mounts. The
// kernel lets a process connect to a socket on a read-only mount.
func (d *Driver) hideSockets(ctx context.Context, mounts []*api.Mount, options *client.ContainerCreateOptions) error {
	directories, sockets, err := listHiddenTargets(mounts)
	host := options.HostConfig
	for _, target := range directories {
		host.Mounts = append(host.Mounts, mount.Mount{Type: mount.TypeTmpfs, Target: target, ReadOnly: true})
	}
	if err != nil || len(sockets) == 0 || host.Privileged {
		return err
	}
	// Unlike a mount, a masked path may be gone when the container starts.
	defaults, err := d.readDefaultMaskedPaths(ctx, options.Config.Image)
	host.MaskedPaths = slices.Concat(defaults, sockets)
	return err
}

// listHiddenTargets returns the paths in the container that hideSockets hides.
func listHiddenTargets(mounts []*api.Mount) (directories, sockets []string, _ error) {
	for _, parent := range mounts {
		if parent.Type != api.MountType_MOUNT_TYPE_BIND || !parent.ReadOnly || parent.NamesSockets() {
			continue
		}
		source := resolveSource(filepath.Clean(parent.Source))
		if isSocket(source) {
			return nil, nil, fmt.Errorf("%s is a socket, which no mount makes read-only; mount it writable", parent.Source)
		}
		boundSockets, err := listBoundSockets()
		if err != nil {
			return nil, nil, err
		}
		for _, hiddenPath := range slices.Concat(runtimeDirectories, boundSockets) {
			target := filepath.Join(parent.Target, strings.TrimPrefix(hiddenPath, source))
			coversTarget := func(otherTarget string) bool { return covers(otherTarget, parent.Target, target) }
			isCovered := slices.ContainsFunc(directories, coversTarget) || slices.Contains(sockets, target) ||
				slices.ContainsFunc(mounts, func(other *api.Mount) bool { return coversTarget(other.Target) })
			switch {
			case !isBelow(hiddenPath, source) || isCovered || isHidden(hiddenPath):
			case slices.Contains(runtimeDirectories, hiddenPath):
				directories = append(directories, target)
			default:
				sockets = append(sockets, target)
			}
		}
	}
	return directories, sockets, nil
}

// readDefaultMaskedPaths returns the engine's own list, which any other replaces. Only a container shows that list, so it
// creates one of image that never starts.
func (d *Driver) readDefaultMaskedPaths(ctx context.Context, image string) ([]string, error) {
	engine := d.getEngine()
	created, err := engine.ContainerCreate(ctx, client.ContainerCreateOptions{Config: &container.Config{Image: image, Cmd: []string{"none"}}})
	if err != nil {
		return nil, fmt.Errorf("read the engine's masked paths: %w", err)
	}
	inspected, inspectErr := engine.ContainerInspect(ctx, created.ID, client.ContainerInspectOptions{})
	_, removeErr := engine.ContainerRemove(ctx, created.ID, client.ContainerRemoveOptions{RemoveVolumes: true})
	err = errors.Join(inspectErr, removeErr)
	if err != nil {
		return nil, fmt.Errorf("read the engine's masked paths: %w", err)
	}
	if len(inspected.Container.HostConfig.MaskedPaths) == 0 {
		return nil, errors.New("the engine shows no masked paths, so the sockets in a read-only mount cannot be hidden")
	}
	return inspected.Container.HostConfig.MaskedPaths, nil
}

// listBoundSockets returns the resolved paths of the Unix sockets of this network namespace.
func listBoundSockets() (paths []string, _ error) {
	// One pass can skip a socket if another closes between two of its reads.
	var table []byte
	for range 2 {
		content, err := os.ReadFile("/proc/net/unix")
		if err != nil {
			return nil, fmt.Errorf("list the sockets of the host: %w", err)
		}
		table = append(table, content...)
	}
	for _, match := range boundSocketPattern.FindAllStringSubmatch(string(table), -1) {
		if resolved := resolveSource(match[1]); isSocket(resolved) {
			paths = append(paths, resolved)
		}
	}
	return paths, nil
}

func isSocket(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Type() == fs.ModeSocket
}
