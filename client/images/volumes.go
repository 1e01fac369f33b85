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

	"github.com/quorate/quorate/api"
)

// ErrAmbiguousVolume matches the refusal of a deploy that does not say whether a generated volume's data is still needed.
var ErrAmbiguousVolume = errors.New("ambiguous volume")

// ProtectVolumes mounts a named volume for each slot at each VOLUME path of the image of service that has no other
// mount. The engine would give each task an empty one, and managers cannot see those paths. It needs feature level 3,
// and follows PinImage. current is the service's spec until now, or nil.
//
// It asks the registry only if the task spec changes, so it never restarts an unchanged task.
// It returns a notice for each volume that current lacks. An error is ErrAmbiguousVolume, or that of the registry.
func (p *Pinner) ProtectVolumes(ctx context.Context, service, current *api.ServiceSpec) (notices []string, _ error) {
	return p.ProtectDeployedVolumes(ctx, service, &api.ServiceInfo{Spec: current, RunningTasks: 1})
}

// ProtectDeployedVolumes is ProtectVolumes for a caller that has read the service, which may be nil. It also asks the registry
// if no task runs or the rollout is paused, and so repairs an earlier deploy that could not read the image.
func (p *Pinner) ProtectDeployedVolumes(ctx context.Context, service *api.ServiceSpec, deployed *api.ServiceInfo) (notices []string, _ error) {
	current := deployed.GetSpec()
	if service.Job {
		return nil, p.checkJobImage(ctx, service, current)
	}
	for _, target := range listGeneratedTargets(current) {
		if !p.EditsCurrentSpec || findMount(service, target) != nil {
			if err := keepGeneratedVolume(service, current, target); err != nil {
				return nil, err
			}
		}
	}
	isNew := mayHaveNewVolumes(service, current)
	if p.Policy == ResolveNever || !service.Task.HasImageDigest() || !isNew && p.keepsRunningTasks(service, deployed) {
		return nil, nil
	}
	_, needsRegistry := p.resolvers.Load(trimDigest(service.Task.Image))
	targets, err := p.readVolumesOnce(ctx, service.Task.Image, needsRegistry && isNew)
	if err != nil && !isNew {
		// This read only repairs an earlier deploy that could not read the image, and has said so.
		return nil, nil
	}
	if errors.Is(err, errUnavailable) && !needsRegistry {
		return []string{fmt.Sprintf("%v; if it declares a VOLUME path that has no mount, its tasks fail, or below feature level 5 "+
			"the data there is lost with its task", err)}, nil
	}
	if err == nil {
		err = cmp.Or(checkGeneratedMounts(service, current, targets), p.checkHiddenFiles(ctx, service, current, targets))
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

// keepGeneratedVolume gives service the generated volume that current has at target, unless service names other data there
// or declares it disposable. It fails if the mount of service has settings that this volume cannot get.
func keepGeneratedVolume(service, current *api.ServiceSpec, target string) error {
	isListed := findMount(service, target) != nil
	isAdded := addVolume(service, target)
	mount, currentMount := findMount(service, target), findMount(current, target)
	if !isListed {
		// These keys, which the raise to feature level 5 may have added, say which data the path has.
		mount.Volume, mount.Instance, mount.InstanceMode = currentMount.Volume, currentMount.Instance, currentMount.InstanceMode
		mount.SharingAll = currentMount.SharingAll
	}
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
		isImplicit := mount.GetSource() == api.FormatImageVolumeName(service.Name, target) && mount.Scope == api.MountScope_MOUNT_SCOPE_AUTO &&
			!mount.StatesVolumeKeys()
		if isImplicit && !isDeclared && service.Task.Image != current.Task.Image {
			return fmt.Errorf("%w: the new image does not declare VOLUME %q, whose data is in %s; to keep the data, mount the path "+
				"with the scope local; to run without it, use `service update --mount-rm PATH --image IMAGE`", ErrAmbiguousVolume, target, mount.Source)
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

// keepsRunningTasks reports whether a deploy of service may leave running tasks of deployed as they are.
func (p *Pinner) keepsRunningTasks(service *api.ServiceSpec, deployed *api.ServiceInfo) bool {
	task, current := service.Task.CloneVT(), deployed.GetSpec().GetTask()
	if !p.EditsCurrentSpec {
		// The cluster or the plan of a stack fills in these fields.
		task.Secrets, task.Runtime, task.ForceUpdate = current.Secrets, current.Runtime, current.ForceUpdate
	}
	return task.EqualVT(current) && deployed.RunningTasks > 0 && deployed.RolloutState != api.RolloutState_ROLLOUT_STATE_PAUSED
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
