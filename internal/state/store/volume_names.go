package store

import (
	"crypto/sha256"
	"encoding/hex"
	"path"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// The placeholders that remain in the name of a VolumeMount. The slot is known at each placement. A volume whose name has
// the worker or the task is tracked under that pattern.
const (
	slotPlaceholder   = "{{.Task.Slot}}"
	workerPlaceholder = "{{.Node.Hostname}}"
	taskPlaceholder   = "{{.Task.ID}}"
)

// VolumeID identifies a volume or a host path by a hash of its expanded name.
type VolumeID string

// VolumeMount is a local mount, or a writable shared one, as feature level 4 tracks it.
type VolumeMount struct {
	// Index is the position in ContainerSpec.Mounts.
	Index                        int
	IsShared, IsWritable, IsBind bool
	// IsPerSlot is set if each slot mounts another volume.
	IsPerSlot bool
	// IsPerService is set if the volume's name is derived from the service's, so that a rename changes it.
	IsPerService bool
	// isPerWorker is set if the mount is shared by default, although the worker's name selects its data.
	isPerWorker bool
	// pattern is the expanded name, except for the placeholders above.
	pattern   string
	patternID VolumeID
	// level3ID is the hash under which feature level 3 stored the mount's locations.
	level3ID   VolumeID
	driverHash string
	// slotIDs is shared by the mounts of a template for which IsPerSlot is set, and slotIDIndex is the position among them.
	slotIDs     *slotIDCache
	slotIDIndex int
}

// GetName returns the volume's name, or the host path, in the slot with number.
func (m *VolumeMount) GetName(number uint32) string {
	if !m.IsPerSlot {
		return m.pattern
	}
	return expandSlot(m.pattern, number)
}

// GetID identifies the volume that the slot with number mounts.
func (m *VolumeMount) GetID(number uint32) VolumeID {
	if !m.IsPerSlot {
		return m.patternID
	}
	return m.slotIDs.getIDs(number)[m.slotIDIndex]
}

func hashVolumeName(name string) VolumeID {
	hash := sha256.Sum256([]byte(name))
	return VolumeID(hash[:volumeHashBytes])
}

// imageHashBytes is the length of the prefix of a program's hash that depends only on its image.
const imageHashBytes = volumeHashBytes / 2

func hashProgram(taskSpec *api.TaskSpec) string {
	image := taskSpec.GetRepository()
	return string(hashVolumeName(image)[:imageHashBytes] + hashVolumeName(strings.Join(taskSpec.GetCommand(), "\x00"))[imageHashBytes:])
}

// FindMount returns a mount of volume in the slot with number, a writable one if there is any, or nil.
func (d *DataUse) FindMount(volume VolumeID, number uint32) (found *VolumeMount) {
	var slotIDs []VolumeID
	for index := range d.Mounts {
		mount := &d.Mounts[index]
		id := mount.patternID
		if mount.IsPerSlot {
			if slotIDs == nil {
				slotIDs = mount.slotIDs.getIDs(number)
			}
			id = slotIDs[mount.slotIDIndex]
		}
		// The first byte rules out nearly all others without a call.
		if id[0] == volume[0] && id == volume && (found == nil || mount.IsWritable) {
			found = mount
		}
	}
	return found
}

// listVolumeMounts returns DataUse.Mounts for a task of the service with serviceName.
func listVolumeMounts(serviceName string, isGlobal bool, taskSpec *api.TaskSpec) (mounts []VolumeMount) {
	if !taskSpec.IsContainer() {
		return nil
	}
	var slotIDs *slotIDCache
	slot := slotPlaceholder
	if isGlobal {
		slot = workerPlaceholder
	}
	for index, mount := range taskSpec.GetContainer().GetMounts() {
		scope := mount.ResolveScope()
		tracked := VolumeMount{
			Index: index, IsShared: scope == api.MountScope_MOUNT_SCOPE_SHARED, IsWritable: !mount.GetReadOnly(),
			IsBind: mount.GetType() == api.MountType_MOUNT_TYPE_BIND, pattern: formatVolumePattern(mount, serviceName, slot),
			level3ID: VolumeID(identifyVolume(mount).hash),
		}
		if scope == api.MountScope_MOUNT_SCOPE_DISPOSABLE || (tracked.IsShared && !tracked.IsWritable) {
			continue
		}
		tracked.IsPerSlot = !tracked.IsBind && strings.Contains(tracked.pattern, slotPlaceholder)
		tracked.IsPerService = tracked.pattern != formatVolumePattern(mount, "", slot) ||
			mount.GetSource() == api.FormatImageVolumeName(serviceName, mount.GetTarget())
		tracked.patternID, tracked.isPerWorker = hashVolumeName(tracked.pattern), spec.IsSharedPerWorker(mount)
		if !tracked.IsBind && strings.Contains(mount.GetSource(), "/") {
			// Level 3 took such a name for a path, and so possibly for the volume of another tenant.
			tracked.level3ID = tracked.patternID
		}
		if tracked.IsShared {
			driver := &api.Mount{Type: mount.GetType(), External: mount.GetExternal(), VolumeDriver: mount.GetVolumeDriver(),
				VolumeOptions: mount.GetVolumeOptions()}
			tracked.driverHash = string(hashVolumeName(string(api.Encode(driver))))
		}
		if tracked.IsPerSlot {
			if slotIDs == nil {
				slotIDs = new(slotIDCache)
			}
			tracked.slotIDs, tracked.slotIDIndex = slotIDs, len(slotIDs.patterns)
			slotIDs.patterns = append(slotIDs.patterns, tracked.pattern)
		}
		mounts = append(mounts, tracked)
	}
	return mounts
}

// formatVolumePattern returns VolumeMount.pattern. A host path starts with a slash, and no volume's pattern does.
func formatVolumePattern(mount *api.Mount, serviceName, slot string) string {
	switch {
	case mount.GetType() == api.MountType_MOUNT_TYPE_BIND:
		return path.Clean(mount.GetSource())
	case mount.GetSource() != "":
		name := expandVolumeName(mount.GetSource(), serviceName, slot)
		if strings.ContainsAny(name, "/ ") {
			// No worker creates such a volume.
			return "named " + name
		}
		return name
	}
	var device, mountOptions string
	for _, option := range mount.GetVolumeOptions() {
		switch option.GetKey() {
		case "device":
			device = option.GetValue()
		case "o":
			mountOptions = option.GetValue()
		}
	}
	if device != "" {
		// The options name the server, but may hold a password, and the pattern appears in messages.
		return "on " + device + " #" + hex.EncodeToString([]byte(hashVolumeName(mountOptions)[:4]))
	}
	return "at " + path.Clean(mount.GetTarget()) + " of " + serviceName + "." + slot
}

// expandVolumeName is taskspec.ExpandText for the values that a spec determines. The state machine cannot use that
// function, because the template parser may change between Go releases. An unknown action stays as it is.
func expandVolumeName(source, serviceName, slot string) string {
	const spaces = " \t\r\n"
	var name string
	for {
		text, rest, hasAction := strings.Cut(source, "{{")
		action, remainder, isClosed := strings.Cut(rest, "}}")
		if !hasAction || !isClosed {
			return name + source
		}
		if trimmed, found := strings.CutPrefix(action, "- "); found {
			text, action = strings.TrimRight(text, spaces), trimmed
		}
		if trimmed, found := strings.CutSuffix(action, " -"); found {
			remainder, action = strings.TrimLeft(remainder, spaces), trimmed
		}
		name, source = name+text+expandAction(strings.Trim(action, spaces), serviceName, slot), remainder
	}
}

func expandAction(action, serviceName, slot string) string {
	switch action {
	case ".Service.ID", ".Service.Name":
		return serviceName
	case ".Task.Slot":
		return slot
	case ".Task.Name":
		return serviceName + "." + slot + "." + taskPlaceholder
	case ".Node.ID", ".Node.Hostname":
		return workerPlaceholder
	case ".Node.Platform.OS":
		return "linux"
	}
	last := len(action) - 1
	switch {
	case strings.HasPrefix(action, "/*") && strings.HasSuffix(action, "*/"):
		return ""
	case last > 0 && action[0] == action[last] && strings.ContainsAny(action[:1], "\"`"):
		return action[1:last]
	}
	return "{{" + action + "}}"
}

// OutlastsTask reports whether the next task of the slot mounts the same engine volume. An anonymous one, and one that is
// named after its task, is created anew.
func (m *VolumeMount) OutlastsTask() bool {
	return !strings.Contains(m.pattern, " ") && !strings.Contains(m.pattern, taskPlaceholder)
}

// PinsByWorkerName reports whether m is a network volume without a scope that the slot's next task finds only on the same worker.
func (m *VolumeMount) PinsByWorkerName() bool { return m.isPerWorker && m.OutlastsTask() }

// HasVolumes reports whether a revision that slots of s may have has a tracked mount.
func (s *Service) HasVolumes() bool {
	for r := range s.Config.ListSlotRevisions() {
		if len(r.Template.Data.Mounts) > 0 {
			return true
		}
	}
	return false
}
