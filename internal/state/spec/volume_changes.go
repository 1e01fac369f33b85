package spec

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

// CheckVolumeChanges holds the rules of feature level 4 for the volumes of next. previous is the service's spec until now,
// or nil. isEdit is set if the deploy names the version or revision of previous, as `service update` does.
func CheckVolumeChanges(previous, next *api.ServiceSpec, isEdit bool) error {
	if !next.GetTask().IsContainer() {
		return nil
	}
	if err := CheckVolumeNames(previous, next); err != nil {
		return err
	}
	mounts := next.Task.GetContainer().GetMounts()
	previousTag, _, _ := strings.Cut(previous.GetTask().GetImage(), "@")
	if nextTag, _, _ := strings.Cut(next.Task.Image, "@"); nextTag != previousTag || next.Job {
		return nil
	}
	// An edit lacks only the mounts that it has removed, and a new digest may lack the VOLUME path.
	if isEdit && next.Task.HasImageDigest() && next.Task.Image != previous.GetTask().GetImage() {
		return nil
	}
	// A client of 0.3.0 omits the mounts that a later one has generated.
	for _, generated := range previous.GetTask().GetContainer().GetMounts() {
		isReplacement := func(mount *api.Mount) bool {
			isPlainAnonymous := mount.EqualVT(&api.Mount{Target: mount.Target})
			return path.Clean(mount.Target) == path.Clean(generated.Target) && !isPlainAnonymous
		}
		if generated.Scope == api.MountScope_MOUNT_SCOPE_AUTO && generated.Source == api.FormatImageVolumeName(next.Name, generated.Target) &&
			!slices.ContainsFunc(mounts, isReplacement) {
			return fmt.Errorf("the spec lacks the volume with the data at %s; upgrade this client, or mount the path with the scope disposable",
				Quote(generated.Target))
		}
	}
	return nil
}

// CheckVolumeNames rejects the names of volumes that the engine refuses, or that leave the scope open. previous may be nil.
func CheckVolumeNames(previous, next *api.ServiceSpec) error {
	if !next.GetTask().IsContainer() {
		return nil
	}
	for _, mount := range next.Task.GetContainer().GetMounts() {
		if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && len(mount.Source) == 1 && !mount.External && !mount.UsesPlugin() {
			return fmt.Errorf("volume name %s has 1 character, and the engine needs at least 2", Quote(mount.Source))
		}
		// An existing service stays editable.
		if !next.Global && !next.Job && IsSharedPerWorker(mount) && !slices.ContainsFunc(previous.GetTask().GetContainer().GetMounts(), mount.EqualVT) {
			return fmt.Errorf("the network volume %s is another one on each worker; state the scope local to keep each replica "+
				"with its data, or shared to let it move without", Quote(mount.Source))
		}
	}
	return nil
}

// IsSharedPerWorker reports whether mount is shared by default, although the worker's name selects its data.
func IsSharedPerWorker(mount *api.Mount) bool {
	hasDevice := slices.ContainsFunc(mount.VolumeOptions, func(option *api.Label) bool { return option.GetKey() == "device" })
	return mount.Type == api.MountType_MOUNT_TYPE_VOLUME && mount.Scope == api.MountScope_MOUNT_SCOPE_AUTO && !mount.ReadOnly && !hasDevice &&
		mount.ResolveScope() == api.MountScope_MOUNT_SCOPE_SHARED && (strings.Contains(mount.Source, ".Node.Hostname") || strings.Contains(mount.Source, ".Node.ID"))
}
