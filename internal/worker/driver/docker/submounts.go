package docker

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/moby/api/types/container"
	"github.com/moby/moby/api/types/mount"
	"github.com/moby/moby/client"
	"github.com/moby/sys/mountinfo"

	"github.com/quorate/quorate/internal/worker/network/overlay"
)

// skippedFileSystems are those of namespace files and of automount triggers, which hold no files of their own.
var skippedFileSystems = []string{"nsfs", "autofs"}

// completeReadOnlyBinds adds to host the masks and the submounts of its read-only bind mounts.
func (d *Driver) completeReadOnlyBinds(ctx context.Context, host *container.HostConfig) error {
	if !slices.ContainsFunc(host.Mounts, isReadOnlyBind) {
		return nil
	}
	if err := checkReadOnlyBinds(host.Mounts); err != nil {
		return err
	}
	engine, err := d.getEngine().Info(ctx, client.InfoOptions{})
	if err != nil {
		return err
	}
	host.Mounts = append(host.Mounts, d.listMasks(host.Mounts)...)
	submounts, err := listSubmounts(host.Mounts, engine.Info.DockerRootDir)
	if err != nil {
		return err
	}
	host.Mounts = append(host.Mounts, submounts...)
	return d.keepBindsPrivate(host.Mounts, engine.Info.DockerRootDir)
}

// listSubmounts returns a read-only bind mount for each mount point below the read-only bind mounts among mounts.
// One recursive bind mount would leave them writable before Engine API 1.44 or Linux 5.12.
func listSubmounts(mounts []mount.Mount, engineDirectory string) ([]mount.Mount, error) {
	hostMounts, err := mountinfo.GetMounts(mountinfo.FilterFunc(func(info *mountinfo.Info) (skip, stop bool) {
		// The mounts of other containers may be gone when this one starts.
		isOfContainer := isBelow(info.Mountpoint, engineDirectory) || isBelow(info.Mountpoint, overlay.RuntimeDirectory)
		return isOfContainer || slices.Contains(skippedFileSystems, info.FSType), false
	}))
	if err != nil {
		return nil, fmt.Errorf("list the mounts of the host: %w", err)
	}
	var submounts []mount.Mount
	for _, parent := range mounts {
		if !isReadOnlyBind(parent) {
			continue
		}
		source := resolveSource(parent.Source)
		for _, hostMount := range hostMounts {
			if !isBelow(hostMount.Mountpoint, source) || isHidden(hostMount.Mountpoint) {
				continue
			}
			target := filepath.Join(parent.Target, strings.TrimPrefix(hostMount.Mountpoint, source))
			coversTarget := func(other mount.Mount) bool { return covers(other.Target, parent.Target, target) }
			hasTarget := func(other mount.Mount) bool { return other.Target == target }
			if slices.ContainsFunc(mounts, coversTarget) || slices.ContainsFunc(submounts, hasTarget) {
				continue
			}
			submounts = append(submounts, mount.Mount{
				Type: mount.TypeBind, Source: hostMount.Mountpoint, Target: target, ReadOnly: true,
				BindOptions: &mount.BindOptions{NonRecursive: true},
			})
		}
	}
	return submounts, nil
}

// resolveSource returns source without symbolic links, or unchanged if that fails. The engine reports a missing source,
// and may have access to one that the agent cannot search.
func resolveSource(source string) string {
	resolved, err := filepath.EvalSymlinks(source)
	if err != nil {
		return source
	}
	return resolved
}

// covers reports whether a mount at otherTarget replaces what the mount at parentTarget has at target.
func covers(otherTarget, parentTarget, target string) bool {
	return filepath.Clean(otherTarget) == target || (isBelow(otherTarget, parentTarget) && isBelow(target, otherTarget))
}

func isReadOnlyBind(m mount.Mount) bool { return m.Type == mount.TypeBind && m.ReadOnly }

// isBelow reports whether path is a descendant of directory.
func isBelow(path, directory string) bool {
	relativePath, err := filepath.Rel(directory, path)
	return err == nil && relativePath != "." && filepath.IsLocal(relativePath)
}

// isHidden reports whether a later mount covers mountPoint. Its path is then missing, or may lead elsewhere through a
// symbolic link.
func isHidden(mountPoint string) bool {
	resolved, err := filepath.EvalSymlinks(mountPoint)
	return err != nil || resolved != mountPoint
}
