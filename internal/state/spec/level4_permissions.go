package spec

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

// At feature levels 3 and 4, bind-read-only: covers a read-only mount of any path, and the port of concentrators needs no grant.

var concentratorPortPermissions = []string{permissionPort + "7410/tcp", permissionPort + "7410/udp"}

var level4PermissionKinds = slices.Concat(level2PermissionKinds, []string{permissionSysctl, permissionUlimit, permissionPort, permissionLongStop})

// NormalizePermissionsAtLevel4 is NormalizePermissions for the kinds of permission that feature levels 3 and 4 have.
func NormalizePermissionsAtLevel4(permissions []string) ([]string, error) {
	return normalizeEach(permissions, normalizeLevel4Permission)
}

func normalizeLevel4Permission(permission string) (string, error) {
	switch kind, argument := splitPermission(permission); {
	case !slices.Contains(level4PermissionKinds, kind):
		return "", fmt.Errorf("unknown permission %s, expected privileged, host-network, host-pid, host-ipc, long-stop, "+
			"capability:NAME, bind:PATH, bind-read-only:PATH, external-volume:NAME, volume-driver:NAME, sysctl:NAME, "+
			"ulimit:NAME or port:NUMBER[/udp]", Quote(permission))
	case kind == permissionBindReadOnly:
		return normalizeBindPermission(kind, argument)
	}
	return normalizePermission(permission)
}

// ListMissingPermissionsAtLevel4 is ListMissingPermissions for the kinds of permission that feature levels 3 and 4 have.
func ListMissingPermissionsAtLevel4(task *api.TaskSpec, granted []string) []string {
	missing := listMissingPermissions(task, granted, func(string) string { return permissionBindReadOnly })
	return slices.DeleteFunc(missing, func(permission string) bool { return slices.Contains(concentratorPortPermissions, permission) })
}

// ConvertLevel4Permissions returns the permissions of feature level 5 that cover the same specs as the normalized granted,
// and those of them that have a new name.
func ConvertLevel4Permissions(granted []string) (converted, renamed []string) {
	for _, permission := range granted {
		if kind, source := splitPermission(permission); kind == permissionBindReadOnly && selectReadOnlyBindKind(source) != kind {
			permission = permissionBindHostControl + source
			renamed = append(renamed, permission)
		}
		converted = append(converted, permission)
	}
	return sortPermissions(converted), renamed
}
