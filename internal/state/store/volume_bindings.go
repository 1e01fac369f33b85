package store

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// Binding says which volume and which instance one mount of a revision uses. It follows from the mount, and from the name,
// stack and mode of the service. This is rule 1 of docs/internals/volume-objects.md.
type Binding struct {
	// Mount is the mount with its keys, and Index its position in ContainerSpec.Mounts.
	Mount *api.Mount
	Index uint32
	// Pattern is the volume's name, with {{.Task.Slot}} unexpanded if IsPerSlot is set.
	Pattern string
	// Instance is the number of the instance that every slot uses. It is 0 if slot N uses instance N, and for the local
	// volume of a global service, whose task uses the instance on its store.
	Instance uint32

	IsPerSlot, IsShared, IsWritable bool
	// IsWriter is set if the volume's writer set applies to the mount.
	IsWriter bool

	// Kind, Stack and Origin are those of api.VolumeDefinition. source is that too, but with {{.Task.Slot}} unexpanded.
	Kind          api.VolumeKind
	Stack, Origin string
	source        string
	// options holds the sorted options of the mount.
	options []*api.Label

	// The budgets charge the comparison of two mounts alike for all names, so it must not search a pattern or build a string.
	// patternParts is Pattern split at {{.Task.Slot}} if IsPerSlot is set, and firstSource is GetSource(1).
	patternParts []string
	firstSource  string
}

// ListBindings returns the bindings of the mounts of service that are not disposable.
func ListBindings(service *api.ServiceSpec) (bindings []Binding) {
	if !service.GetTask().IsContainer() {
		return nil
	}
	for index, mount := range service.GetTask().GetContainer().GetMounts() {
		if scope := mount.ResolveVolumeScope(); scope != api.MountScope_MOUNT_SCOPE_DISPOSABLE {
			b := Binding{
				Mount: mount, Index: uint32(index), IsShared: scope == api.MountScope_MOUNT_SCOPE_SHARED, IsWritable: !mount.GetReadOnly(),
				IsWriter: !mount.GetReadOnly() && !service.GetJob() && !mount.GetSharingAll(), Stack: cmp.Or(service.GetStack(), service.GetName()),
			}
			b.options, _ = spec.NormalizeLabels(mount.GetVolumeOptions())
			b.resolveVolume(service)
			b.resolveInstance(service)
			bindings = append(bindings, b)
		}
	}
	return bindings
}

func (b *Binding) resolveVolume(service *api.ServiceSpec) {
	slot := slotPlaceholder
	if service.GetGlobal() {
		slot = workerPlaceholder
	}
	expand := func(text string) string {
		// A volume outlasts its tasks, so its name cannot depend on them.
		return strings.ReplaceAll(expandVolumeName(text, service.GetName(), slot), taskPlaceholder, "task")
	}
	source, generated := b.Mount.GetSource(), api.FormatImageVolumeName(service.GetName(), b.Mount.GetTarget())
	switch {
	case b.Mount.GetType() == api.MountType_MOUNT_TYPE_BIND:
		b.Kind, b.source = api.VolumeKind_VOLUME_KIND_HOST_PATH, path.Clean(source)
		b.Pattern = b.Stack + ":" + b.source
	case source == "" && api.GetLabel(b.options, "device") != "":
		// The options identify the data, but may hold a password.
		hash := sha256.Sum256(api.Encode(&api.Mount{VolumeDriver: b.Mount.GetVolumeDriver(), VolumeOptions: b.options}))
		b.source = "device." + hex.EncodeToString(hash[:8])
		b.Pattern = b.source
	case source == "" || source == generated:
		b.Kind, b.Origin, b.source = api.VolumeKind_VOLUME_KIND_IMAGE_PATH, path.Clean(b.Mount.GetTarget()), expand(generated)
		b.Pattern = b.source
	default:
		b.source = expand(source)
		b.Pattern = b.source
		if unexpanded := expandVolumeName(source, "{{.Service.Name}}", slotPlaceholder); unexpanded != expandVolumeName(source, "", "") {
			b.Origin = unexpanded
		}
	}
	if stated := b.Mount.GetVolume(); stated != "" {
		b.Pattern = expand(stated)
	}
	// The braces of a host path are no placeholder.
	b.IsPerSlot = strings.Contains(b.Pattern, slotPlaceholder) && (b.Kind != api.VolumeKind_VOLUME_KIND_HOST_PATH || b.Mount.GetVolume() != "")
	if b.IsPerSlot {
		b.patternParts = strings.Split(b.Pattern, slotPlaceholder)
	}
	if b.firstSource = b.source; b.Kind != api.VolumeKind_VOLUME_KIND_HOST_PATH {
		b.firstSource = expandSlot(b.source, 1)
	}
}

func (b *Binding) resolveInstance(service *api.ServiceSpec) {
	switch {
	case b.IsShared:
		b.Instance = 1
	case service.GetGlobal():
	case b.Mount.StatesInstance():
		b.Instance = b.Mount.GetInstance()
	case !b.IsWritable || service.GetJob() || b.IsPerSlot:
		b.Instance = 1
	}
}

func expandSlot(pattern string, slot uint32) string {
	return strings.ReplaceAll(pattern, slotPlaceholder, strconv.FormatUint(uint64(slot), 10))
}

// GetVolumeName returns the name of the volume that slot mounts.
func (b *Binding) GetVolumeName(slot uint32) string {
	if !b.IsPerSlot {
		return b.Pattern
	}
	return strings.Join(b.patternParts, strconv.FormatUint(uint64(slot), 10))
}

// HasName reports whether GetVolumeName(slot) is name, without building that string.
func (b *Binding) HasName(slot uint32, name string) bool {
	if !b.IsPerSlot {
		return b.Pattern == name
	}
	var buffer [10]byte
	digits := strconv.AppendUint(buffer[:0], uint64(slot), 10)
	placeholderCount := len(b.patternParts) - 1
	if len(name) != len(b.Pattern)+placeholderCount*(len(digits)-len(slotPlaceholder)) {
		return false
	}
	for _, text := range b.patternParts[:placeholderCount] {
		if text != "" && name[:len(text)] != text {
			return false
		}
		for index, digit := range digits {
			if name[len(text)+index] != digit {
				return false
			}
		}
		name = name[len(text)+len(digits):]
	}
	return name == b.patternParts[placeholderCount]
}

// GetSource returns the source of the volume that slot would create.
func (b *Binding) GetSource(slot uint32) string {
	// All slots use one volume unless IsPerSlot is set, whatever the source says.
	if slot == 1 || !b.IsPerSlot || b.Kind == api.VolumeKind_VOLUME_KIND_HOST_PATH {
		return b.firstSource
	}
	return expandSlot(b.source, slot)
}

// GetInstanceNumber returns the number of the instance that slot of a replicated service mounts.
func (b *Binding) GetInstanceNumber(slot uint32) uint32 { return cmp.Or(b.Instance, slot) }

// DependsOnSlot reports whether two slots of a replicated service mount different instances.
func (b *Binding) DependsOnSlot() bool { return b.IsPerSlot || b.Instance == 0 }

// SharesCopies reports whether the instances of the binding on one store name one copy.
func (b *Binding) SharesCopies() bool {
	return b.Mount.GetInstanceMode() == api.InstanceMode_INSTANCE_MODE_WORKER && !b.IsShared
}

// NeedsOwnCopy reports whether an instance that b writes must not name the copy of another instance that is written.
func (b *Binding) NeedsOwnCopy() bool {
	return b.IsWritable && !b.IsShared && !b.IsPerSlot && !b.SharesCopies()
}

// MayReachDataOfOtherStores reports whether the copies of mount on two stores may be the same data. The cluster cannot see where a
// host path, an external volume, a plugin or a device leads.
func MayReachDataOfOtherStores(mount *api.Mount) bool {
	return mount.GetType() == api.MountType_MOUNT_TYPE_BIND || mount.GetExternal() || mount.UsesPlugin() || mount.MountsDevice()
}

// MakeDefinition returns the definition of the volume that slot creates if none has its name.
func (b *Binding) MakeDefinition(slot uint32) *api.VolumeDefinition {
	definition := &api.VolumeDefinition{
		Name: b.GetVolumeName(slot), Kind: b.Kind, Stack: b.Stack, Origin: b.Origin, IsShared: b.IsShared,
		External: b.Mount.GetExternal(), Driver: b.Mount.GetVolumeDriver(), Options: b.options,
	}
	if definition.Source = definition.Name; b.source != b.Pattern {
		definition.Source = b.GetSource(slot)
	}
	if b.IsPerSlot {
		definition.Pattern = b.Pattern
	}
	return definition
}

// BindsEqually reports whether the volume keys of two specs of one service make every slot mount the same instances, under the same writer sets.
func BindsEqually(a, b *api.ServiceSpec) bool {
	if !spec.StatesVolumeKeys(a.GetTask()) && !spec.StatesVolumeKeys(b.GetTask()) {
		return true
	}
	return slices.EqualFunc(ListBindings(a), ListBindings(b), func(left, right Binding) bool {
		return left.Index == right.Index && left.Pattern == right.Pattern && left.Instance == right.Instance && left.IsWriter == right.IsWriter
	})
}

// FormatInstance returns the value of the key "instance" that selects the same instances as b.
func (b *Binding) FormatInstance() string {
	switch {
	case b.SharesCopies():
		return "worker"
	case b.Instance == 0:
		return "slot"
	}
	return strconv.FormatUint(uint64(b.Instance), 10)
}

// DescribeDifference says why slot cannot mount the existing volume with definition, or returns "" if it can. A grant covers the
// host path, external name or driver of a mount, so the volume must not lead to others.
func (b *Binding) DescribeDifference(definition *api.VolumeDefinition, slot uint32) string {
	const hostPath = api.VolumeKind_VOLUME_KIND_HOST_PATH
	// The source selects the data of a shared volume without a device.
	needsSource := b.Kind == hostPath || b.Mount.GetExternal() || b.IsShared && api.GetLabel(b.options, "device") == ""
	switch {
	case (definition.Kind == hostPath) != (b.Kind == hostPath) || needsSource && definition.Source != b.GetSource(slot):
		return "has another source or mount type"
	case definition.IsShared && !b.IsShared:
		return "has the scope shared"
	case b.IsShared && !definition.IsShared:
		return "has the scope local"
	case b.Mount.GetExternal():
	case definition.External:
		return "is external"
	case cmp.Or(definition.Driver, "local") != cmp.Or(b.Mount.GetVolumeDriver(), "local") || !slices.EqualFunc(definition.Options, b.options, (*api.Label).EqualVT):
		return "has another driver or other driver options"
	}
	return ""
}
