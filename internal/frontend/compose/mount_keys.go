package compose

import (
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/compose-spec/compose-go/v2/types"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// MountKeys are the settings of a mount that Docker does not have. They are options of --mount, and keys of x-quorate.
var MountKeys = []string{"instance", "scope", "sharing", "volume"}

var (
	mountScopes = map[string]api.MountScope{
		"local":      api.MountScope_MOUNT_SCOPE_LOCAL,
		"shared":     api.MountScope_MOUNT_SCOPE_SHARED,
		"disposable": api.MountScope_MOUNT_SCOPE_DISPOSABLE,
	}
	instanceModes = map[string]api.InstanceMode{"slot": api.InstanceMode_INSTANCE_MODE_SLOT, "worker": api.InstanceMode_INSTANCE_MODE_WORKER}
)

// SetMountKey replaces the setting key of mount by value.
func SetMountKey(mount *api.Mount, key, value string) error {
	switch choice := strings.ToLower(value); key {
	case "scope":
		if mount.Scope = mountScopes[choice]; mount.Scope == api.MountScope_MOUNT_SCOPE_AUTO {
			return fmt.Errorf("%s is not one of disposable, local, shared", spec.Quote(value))
		}
	case "volume":
		if mount.Volume = value; value == "" {
			return errors.New("the name is empty: give one, or omit the key")
		}
	case "instance":
		number, err := strconv.ParseUint(value, 10, 32)
		if mount.Instance, mount.InstanceMode = uint32(number), instanceModes[choice]; !mount.StatesInstance() || err != nil && number != 0 {
			return fmt.Errorf("%s is not slot, worker or a number from 1 to 4294967295", spec.Quote(value))
		}
	case "sharing":
		if mount.SharingAll = choice == "all"; !mount.SharingAll {
			return fmt.Errorf("%s is not all, which is the only value: omit the key for the default", spec.Quote(value))
		}
	default:
		return fmt.Errorf("unknown key, expected one of %s", strings.Join(MountKeys, ", "))
	}
	return nil
}

// applyMountKeys reads the extension of a top-level volume, or of an entry of a service's volumes.
func (c *serviceConverter) applyMountKeys(mount *api.Mount, extensions types.Extensions) {
	const prefix = "volumes." + extensionKey
	settings, isMapping := extensions[extensionKey].(mapping)
	if !isMapping && extensions[extensionKey] != nil {
		c.failKey(prefix, "expected a mapping with the keys %s", strings.Join(MountKeys, ", "))
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		_, isString := settings[key].(string)
		if _, isInteger := settings[key].(int); !isString && (!isInteger || key == "volume") && slices.Contains(MountKeys, key) {
			// YAML would turn the name 010 into 8, and 1.10 into 1.1.
			c.failKey(prefix+"."+key, "expected a string: give a value, in quotes")
		}
		c.checkError(prefix+"."+key, SetMountKey(mount, key, fmt.Sprint(settings[key])))
	}
}

// NameAnonymousVolumes gives each mount of service that has no source, but states its volume, instance or sharing, the
// name of the volume for a VOLUME path. That is how a service uses another's volume for such a path.
func NameAnonymousVolumes(service *api.ServiceSpec) {
	for _, mount := range listMounts(service) {
		if mount.Type == api.MountType_MOUNT_TYPE_VOLUME && mount.Source == "" && mount.StatesVolumeKeys() {
			mount.Source = api.FormatImageVolumeName(service.Name, mount.Target)
		}
	}
}

// CheckMountKeys fails if service states a key that the feature level of cluster lacks. Without it, a task could get other data.
func CheckMountKeys(service *api.ServiceSpec, cluster *api.ClusterInfo) error {
	for _, mount := range listMounts(service) {
		if mount.StatesVolumeKeys() && cluster.GetFeatureLevel() < api.VolumeObjectsFeatureLevel {
			return fmt.Errorf("service %q: the mount at %s states volume, instance or sharing, which need `quorate feature-level %d`",
				service.Name, spec.Quote(mount.Target), api.VolumeObjectsFeatureLevel)
		}
	}
	return nil
}

// noteDetachedReaders adds a notice for each read-only host path that states no scope, if another service of s writes it.
// The reader would be placed on any worker.
func (s *Stack) noteDetachedReaders(notices *noticeSet) {
	isWritten := map[string]bool{}
	for _, service := range s.Services {
		for _, mount := range listMounts(service) {
			if mount.Type == api.MountType_MOUNT_TYPE_BIND && !mount.ReadOnly && mount.ResolveVolumeScope() == api.MountScope_MOUNT_SCOPE_LOCAL {
				isWritten[path.Clean(mount.Source)] = true
			}
		}
	}
	for _, service := range s.Services {
		for _, mount := range listMounts(service) {
			if mount.ReadOnly && mount.Scope == api.MountScope_MOUNT_SCOPE_AUTO && !service.Global && isWritten[path.Clean(mount.Source)] {
				notices.add("a read-only host path is mounted on the worker of the service that writes it only with the scope local",
					strings.TrimPrefix(service.Name, s.Name+"_"))
			}
		}
	}
}

func listMounts(service *api.ServiceSpec) []*api.Mount {
	return service.GetTask().GetContainer().GetMounts()
}
