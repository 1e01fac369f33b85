package api

import (
	"path"
	"slices"
	"strings"
)

// networkFileSystems holds the values of the local volume driver's option "type" that every worker can mount.
var networkFileSystems = []string{"nfs", "nfs4", "cifs", "smb3", "ceph", "glusterfs", "lustre"}

// ResolveScope returns the stated scope of m or, for MOUNT_SCOPE_AUTO, the one that its other fields imply. Where they
// leave a doubt, that is MOUNT_SCOPE_LOCAL, which can delay a task but never loses data. The state machine uses this
// function, so its results must not change.
func (m *Mount) ResolveScope() MountScope {
	if m.GetScope() != MountScope_MOUNT_SCOPE_AUTO {
		return m.GetScope()
	}
	source, fileSystem := m.GetSource(), m.getVolumeOption("type")
	isNamedByDriver := func(name string) bool { return strings.Contains(m.GetVolumeDriver(), name) }
	switch {
	case m.GetType() == MountType_MOUNT_TYPE_TMPFS:
		return MountScope_MOUNT_SCOPE_DISPOSABLE
	case m.GetType() == MountType_MOUNT_TYPE_BIND && (m.GetReadOnly() || strings.HasSuffix(source, ".sock")):
		return MountScope_MOUNT_SCOPE_DISPOSABLE
	case slices.Contains(networkFileSystems, fileSystem), slices.ContainsFunc(networkFileSystems, isNamedByDriver):
		return MountScope_MOUNT_SCOPE_SHARED
	case m.UsesPlugin():
		// Plugins such as local-persist, lvm and zfs store data on the worker.
		return MountScope_MOUNT_SCOPE_LOCAL
	case fileSystem == "tmpfs":
		return MountScope_MOUNT_SCOPE_DISPOSABLE
	case m.getVolumeOption("device") != "":
		return MountScope_MOUNT_SCOPE_LOCAL
	case source == "" || strings.Contains(source, ".Task.ID") || strings.Contains(source, ".Task.Name"):
		// Each task gets a new volume, wherever it runs.
		return MountScope_MOUNT_SCOPE_DISPOSABLE
	}
	return MountScope_MOUNT_SCOPE_LOCAL
}

// NamesSockets reports whether m binds a host path that is mounted for its sockets: one that ends in .sock or .socket,
// /dev/log, or one in /run. A read-only mount of any other path has its sockets hidden.
func (m *Mount) NamesSockets() bool {
	source := path.Clean(m.GetSource())
	isRuntimePath := strings.HasPrefix(source+"/", "/run/") || strings.HasPrefix(source+"/", "/var/run/")
	isSocket := path.Ext(source) == ".sock" || path.Ext(source) == ".socket" || source == "/dev/log"
	return m.GetType() == MountType_MOUNT_TYPE_BIND && (isRuntimePath || isSocket)
}

// UsesPlugin reports whether m has another volume driver than the engine's own.
func (m *Mount) UsesPlugin() bool { return m.GetVolumeDriver() != "" && m.GetVolumeDriver() != "local" }

func (m *Mount) getVolumeOption(key string) string {
	for _, option := range m.GetVolumeOptions() {
		if option.GetKey() == key {
			return option.GetValue()
		}
	}
	return ""
}
