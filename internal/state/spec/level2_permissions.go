package spec

import (
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

const level2MaxPermissionCount = 64

var level2PermissionKinds = []string{
	permissionPrivileged, permissionHostNetwork, permissionHostPID, permissionHostIPC, permissionCapability,
	permissionBind, permissionBindReadOnly, permissionExternalVolume, permissionVolumeDriver,
}

// NormalizePermissionsAtLevel2 is NormalizePermissions for the kinds of permission that feature level 2 has.
func NormalizePermissionsAtLevel2(permissions []string) ([]string, error) {
	if err := checkCount("permissions", len(permissions), level2MaxPermissionCount); err != nil {
		return nil, err
	}
	for _, permission := range permissions {
		if kind, _ := splitPermission(permission); !slices.Contains(level2PermissionKinds, kind) {
			return nil, fmt.Errorf("unknown permission %s, expected privileged, host-network, host-pid, host-ipc, "+
				"capability:NAME, bind:PATH, bind-read-only:PATH, external-volume:NAME or volume-driver:NAME", Quote(permission))
		}
		if _, err := normalizeLevel4Permission(permission); err != nil {
			return nil, err
		}
	}
	return NormalizePermissionsAtLevel4(permissions)
}

// ListMissingPermissionsAtLevel2 is ListMissingPermissions for the kinds of permission that feature level 2 has.
func ListMissingPermissionsAtLevel2(task *api.TaskSpec, granted []string) []string {
	return slices.DeleteFunc(ListMissingPermissionsAtLevel4(task, granted), func(permission string) bool {
		return !slices.ContainsFunc(level2PermissionKinds, func(kind string) bool { return strings.HasPrefix(permission, kind) })
	})
}
