package docker

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/moby/moby/api/types/mount"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/spec/taskspec"
)

// A read-only mount protects only its own files. This file closes the other paths from it into other containers.

// checkReadOnlyBinds returns an error if a read-only mount among mounts can control the host although its source does not
// show that. The managers see only the text of the source, so its grant may be bind-read-only.
func checkReadOnlyBinds(mounts []mount.Mount) error {
	for _, bind := range mounts {
		if !isReadOnlyBind(bind) || taskspec.IsHostControlPath(bind.Source) {
			continue
		}
		source := resolveSource(bind.Source)
		// The engine reports a source that is missing. A regular file, such as the target of /etc/resolv.conf, can only be read.
		info, err := os.Stat(source)
		switch {
		case err != nil || info.Mode().IsRegular():
		case taskspec.IsInHostControlDirectory(source):
			return fmt.Errorf("cannot mount %s read-only: it leads to %s, which can control the host; mount that path, which needs its own grant", bind.Source, source)
		case info.Mode().Type() == fs.ModeSocket:
			return fmt.Errorf("cannot mount %s read-only: a socket stays writable; mount it without the read-only option, which needs the grant bind:%[1]s", bind.Source)
		}
	}
	return nil
}

// listMasks returns mounts that hide taskspec.HostControlDirectories and the engine's socket below the read-only bind
// mounts among mounts. A mount whose own source is one of them, and so has a grant for that path, is not changed.
func (d *Driver) listMasks(mounts []mount.Mount) (masks []mount.Mount) {
	engineSocket := resolveSource(strings.TrimPrefix(d.config.Host, "unix://"))
	for _, parent := range mounts {
		if !isReadOnlyBind(parent) {
			continue
		}
		source := resolveSource(parent.Source)
		for _, hiddenPath := range append(slices.Clip(taskspec.HostControlDirectories), engineSocket) {
			target := filepath.Join(parent.Target, strings.TrimPrefix(hiddenPath, source))
			isCovered := slices.ContainsFunc(slices.Concat(mounts, masks), func(other mount.Mount) bool { return covers(other.Target, parent.Target, target) })
			switch {
			case !isBelow(hiddenPath, source) || isCovered || isHidden(hiddenPath):
			case hiddenPath != engineSocket:
				masks = append(masks, mount.Mount{Type: mount.TypeTmpfs, Target: target, ReadOnly: true})
			case source != filepath.Dir(engineSocket) || !taskspec.IsHostControlPath(parent.Source):
				masks = append(masks, mount.Mount{Type: mount.TypeBind, Source: os.DevNull, Target: target, ReadOnly: true})
			}
		}
	}
	return masks
}

// keepBindsPrivate replaces each source of a private, read-only bind mount that overlaps engineDirectory with a
// symbolic link to it. The engine would give that path slave propagation, through which every later mount of the host
// arrives writable, the root file systems of other containers included. It does so to keep a recursive mount from
// holding those file systems, and these mounts are not recursive.
func (d *Driver) keepBindsPrivate(mounts []mount.Mount, engineDirectory string) error {
	for index, bind := range mounts {
		// The engine compares the strings, and not the components of the paths.
		overlaps := strings.HasPrefix(bind.Source, engineDirectory) || strings.HasPrefix(engineDirectory, bind.Source)
		if !isReadOnlyBind(bind) || !overlaps || bind.BindOptions == nil || !isPrivate(bind.BindOptions.Propagation) {
			continue
		}
		name := certificate.HashTagged("quorate/bind-source/v1", []byte(bind.Source)).String()
		link := filepath.Join(d.config.Directory, "bind-"+name)
		if strings.HasPrefix(link, engineDirectory) {
			return fmt.Errorf("cannot mount %s read-only: the path of the worker's data directory starts with the engine's, %s", bind.Source, engineDirectory)
		}
		if err := renameio.Symlink(bind.Source, link); err != nil {
			return err
		}
		mounts[index].Source = link
	}
	return nil
}

func isPrivate(propagation mount.Propagation) bool {
	return propagation == "" || propagation == mount.PropagationPrivate || propagation == mount.PropagationRPrivate
}
