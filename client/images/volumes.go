package images

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/remote"

	"github.com/quorate/quorate/api"
)

// optionalReadTimeout bounds the wait for a registry that a deploy by digest must not depend on.
const optionalReadTimeout = 3 * time.Second

// ErrAmbiguousVolume matches the refusal of a deploy that does not say whether a generated volume's data is still needed.
var ErrAmbiguousVolume = errors.New("ambiguous volume")

// ProtectVolumes mounts a named volume for each slot at each VOLUME path of the image of service that has no other
// mount. The engine would give each task an empty one, and managers cannot see those paths. It needs feature level 3,
// and follows PinImage. current is the service's spec until now, or nil.
//
// It asks the registry only if the image has changed or a mount was removed or made anonymous,
// so it never restarts an unchanged task.
// It returns a notice for each volume that current lacks. An error is ErrAmbiguousVolume, or that of the registry.
func (p *Pinner) ProtectVolumes(ctx context.Context, service, current *api.ServiceSpec) (notices []string, _ error) {
	if service.Job {
		return nil, nil
	}
	for _, target := range listGeneratedTargets(current) {
		if !p.EditsCurrentSpec || findMount(service, target) != nil {
			if err := keepGeneratedVolume(service, current, target); err != nil {
				return nil, err
			}
		}
	}
	if p.Policy == ResolveNever || !service.Task.HasImageDigest() || !mayHaveNewVolumes(service, current) {
		return nil, nil
	}
	_, needsRegistry := p.resolvers.Load(trimDigest(service.Task.Image))
	targets, err := p.readVolumesOnce(ctx, service.Task.Image, needsRegistry)
	if err != nil && !needsRegistry {
		return []string{fmt.Sprintf("%v; data at a VOLUME path without a mount is lost with its task", err)}, nil
	}
	if err == nil {
		err = checkGeneratedMounts(service, current, targets)
	}
	if err != nil {
		return nil, err
	}
	for _, target := range targets {
		if !api.IsTemporaryPath(target) && addVolume(service, target) {
			notices = append(notices, fmt.Sprintf("each replica keeps %q in the volume %s, and stays on its worker; "+
				"if that data may be lost, mount the path with the scope disposable", target, api.FormatImageVolumeName(service.Name, target)))
		}
	}
	return notices, nil
}

// ReuseWorkingVolumes precedes ProtectVolumes. If the update to the spec of current has failed, that spec may state a wrong driver
// for a generated volume. The mount in service then gets the volume if it has the driver and options that last worked for it.
// current is nil, or has its revisions.
func ReuseWorkingVolumes(service *api.ServiceSpec, current *api.ServiceInfo) {
	if service.Job || current.GetRolloutState() != api.RolloutState_ROLLOUT_STATE_PAUSED || current.UpdatedTasks > 0 {
		return
	}
	for _, target := range listGeneratedTargets(current.Spec) {
		var workingMount *api.Mount
		for _, revision := range current.Revisions {
			if revision.Outcome == api.RevisionOutcome_REVISION_OUTCOME_SUCCEEDED && slices.Contains(listGeneratedTargets(revision.Spec), target) {
				workingMount = findMount(revision.Spec, target)
			}
		}
		if mount := findMount(service, target); mount != nil && workingMount != nil && checkVolumeDriver(mount, workingMount) == nil {
			addVolume(service, target)
		}
	}
}

// keepGeneratedVolume gives service the generated volume that current has at target, unless service names other data there
// or declares it disposable. It fails if the mount of service has settings that this volume cannot get.
func keepGeneratedVolume(service, current *api.ServiceSpec, target string) error {
	isAdded := addVolume(service, target)
	mount, currentMount := findMount(service, target), findMount(current, target)
	if isAdded {
		return checkVolumeDriver(mount, currentMount)
	}
	if mount.Type != api.MountType_MOUNT_TYPE_VOLUME || mount.Source != "" || mount.Scope == api.MountScope_MOUNT_SCOPE_DISPOSABLE {
		return nil
	}
	return fmt.Errorf("%w: the data at %q is in %s, which an anonymous mount does not get if it is read-only, shared or has the option device; "+
		"to keep the data, omit that setting, or name this volume in a read-only mount; to run without it, give the new volume a name "+
		"or the scope disposable", ErrAmbiguousVolume, target, currentMount.Source)
}

// checkVolumeDriver fails if mount, to which addVolume has given the source of currentMount, has another driver or other
// options. A worker would refuse the existing volume, possibly after the old task has stopped.
func checkVolumeDriver(mount, currentMount *api.Mount) error {
	driver, options := normalizeVolumeDriver(mount)
	currentDriver, currentOptions := normalizeVolumeDriver(currentMount)
	// An external mount does not state the driver of its volume.
	if mount.External || currentMount.External || driver == currentDriver && maps.Equal(options, currentOptions) {
		return nil
	}
	return fmt.Errorf("%w: the data at %q is in %s, whose driver and options cannot change; to keep the data, mount the path with "+
		"the current driver and options, or, if the current ones are wrong, with this volume's name as the source; "+
		"to start empty, give the new volume another name", ErrAmbiguousVolume, mount.Target, mount.Source)
}

// normalizeVolumeDriver returns the driver and the options of mount in the form that a worker compares.
func normalizeVolumeDriver(mount *api.Mount) (driver string, options map[string]string) {
	driver, options = strings.TrimSuffix(cmp.Or(mount.VolumeDriver, "local"), ":latest"), map[string]string{}
	for _, option := range mount.VolumeOptions {
		options[option.Key] = option.Value
	}
	if driver == "local" && options["size"] == "0" {
		delete(options, "size")
	}
	return driver, options
}

// checkGeneratedMounts compares the generated mounts of current with imageTargets, the VOLUME paths of the image of
// service. At a path that a new image lacks, keeping the mount could hide that image's files, and dropping it the data.
func checkGeneratedMounts(service, current *api.ServiceSpec, imageTargets []string) error {
	for _, target := range listGeneratedTargets(current) {
		mount, isDeclared := findMount(service, target), slices.Contains(imageTargets, target)
		if mount == nil && isDeclared {
			return fmt.Errorf("%w: the image declares VOLUME %q, so the path needs a mount; if its data may be lost, "+
				"mount it with the scope disposable", ErrAmbiguousVolume, target)
		}
		isImplicit := mount.GetSource() == api.FormatImageVolumeName(service.Name, target) && mount.Scope == api.MountScope_MOUNT_SCOPE_AUTO
		if isImplicit && !isDeclared && service.Task.Image != current.Task.Image {
			return fmt.Errorf("%w: the new image does not declare VOLUME %q, whose data is in %s; to keep the data, mount the path "+
				"with the scope local; to run without it, use `service update --mount-rm PATH --image IMAGE`", ErrAmbiguousVolume, target, mount.Source)
		}
	}
	return nil
}

// CheckRename returns ErrAmbiguousVolume if created may be removed under a new name, and would start without the data in
// a generated volume of removed. It follows ProtectVolumes for created.
func CheckRename(removed, created *api.ServiceSpec) error {
	for _, target := range listGeneratedTargets(removed) {
		source := findMount(created, target).GetSource()
		// A deploy without the registry generates no mount.
		isUnprotected := source == "" && !created.Job && trimDigest(created.GetTask().GetImage()) == trimDigest(removed.Task.Image)
		if isUnprotected || source == api.FormatImageVolumeName(created.Name, target) {
			return fmt.Errorf("%w: the new service %q would start without the data that %q has at %q; to keep the data, mount the volume "+
				"with the name %s there; to start empty, remove %[3]q first", ErrAmbiguousVolume, created.Name, removed.Name, target,
				api.FormatImageVolumeName(removed.Name, target))
		}
	}
	return nil
}

func trimDigest(image string) string {
	tag, _, _ := strings.Cut(image, "@")
	return tag
}

func listMounts(service *api.ServiceSpec) []*api.Mount {
	return service.GetTask().GetContainer().GetMounts()
}

func findMount(service *api.ServiceSpec, target string) *api.Mount {
	for _, mount := range listMounts(service) {
		if path.Clean(mount.Target) == path.Clean(target) {
			return mount
		}
	}
	return nil
}

// listGeneratedTargets returns the paths at which addVolume has mounted a volume in service, which may be nil.
func listGeneratedTargets(service *api.ServiceSpec) (targets []string) {
	for _, mount := range listMounts(service) {
		if mount.Source == api.FormatImageVolumeName(service.Name, mount.Target) {
			targets = append(targets, path.Clean(mount.Target))
		}
	}
	return targets
}

func mayHaveNewVolumes(service, current *api.ServiceSpec) bool {
	isRemoved := func(mount *api.Mount) bool {
		next := findMount(service, mount.Target)
		return next == nil || next.Source == "" && (mount.Source != "" || next.Type != mount.Type || next.Scope != mount.Scope || next.ReadOnly != mount.ReadOnly)
	}
	return current.GetJob() || service.Task.Image != current.GetTask().GetImage() || slices.ContainsFunc(listMounts(current), isRemoved)
}

// addVolume mounts a named volume at target and returns true, unless service already says what is there.
func addVolume(service *api.ServiceSpec, target string) bool {
	mount := findMount(service, target)
	if mount == nil {
		mount = &api.Mount{Target: target}
		service.Task.Container = cmp.Or(service.Task.Container, &api.ContainerSpec{})
		service.Task.Container.Mounts = append(service.Task.Container.Mounts, mount)
	}
	isAnonymous := mount.Type == api.MountType_MOUNT_TYPE_VOLUME && mount.Source == ""
	// With that option, the data does not depend on the volume's name.
	mountsDevice := !mount.UsesPlugin() && slices.ContainsFunc(mount.VolumeOptions, func(option *api.Label) bool { return option.Key == "device" })
	needsData := mount.Scope != api.MountScope_MOUNT_SCOPE_DISPOSABLE && (mount.Scope != api.MountScope_MOUNT_SCOPE_SHARED || mount.UsesPlugin())
	if !isAnonymous || mountsDevice || !needsData || mount.ReadOnly {
		return false
	}
	mount.Source = api.FormatImageVolumeName(service.Name, target)
	return true
}

func (p *Pinner) readVolumesOnce(ctx context.Context, image string, needsRegistry bool) ([]string, error) {
	if !needsRegistry {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, optionalReadTimeout)
		defer cancel()
	}
	read, _ := p.volumeReaders.LoadOrStore(image, sync.OnceValues(func() ([]string, error) { return readVolumes(ctx, image) }))
	targets, err := read.(func() ([]string, error))()
	if err != nil {
		return nil, fmt.Errorf("read the volumes of image %q: %w", image, err)
	}
	return targets, nil
}

// readVolumes returns the sorted VOLUME paths of image.
func readVolumes(ctx context.Context, image string) ([]string, error) {
	_, location, err := parseImage(image)
	if err != nil {
		return nil, err
	}
	descriptor, err := remote.Get(location, listRemoteOptions(ctx)...)
	if err != nil {
		return nil, err
	}
	linuxImage, err := selectLinuxImage(descriptor)
	if linuxImage == nil || err != nil {
		return nil, err
	}
	file, err := linuxImage.ConfigFile()
	if err != nil {
		return nil, err
	}
	targets := map[string]bool{}
	for target := range file.Config.Volumes {
		targets[path.Join("/", target)] = true
	}
	return slices.Sorted(maps.Keys(targets)), nil
}

// selectLinuxImage returns nil for an index without such an image. It prefers amd64, whose entry every mirror has.
func selectLinuxImage(descriptor *remote.Descriptor) (v1.Image, error) {
	image, err := descriptor.Image()
	if err == nil || !descriptor.MediaType.IsIndex() {
		return image, err
	}
	index, err := descriptor.ImageIndex()
	if err != nil {
		return nil, err
	}
	manifest, err := index.IndexManifest()
	if err != nil {
		return nil, err
	}
	for _, entry := range manifest.Manifests {
		if entry.Platform != nil && entry.Platform.OS == "linux" {
			return index.Image(entry.Digest)
		}
	}
	return nil, nil
}
