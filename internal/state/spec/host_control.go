package spec

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/spec/taskspec"
)

// From feature level 5, bind-read-only: is never granted for a path through which a read-only mount can control the host,
// such as /proc. That mount needs bind-host-control: instead.

const permissionBindHostControl = "bind-host-control:"

// selectReadOnlyBindKind returns the kind of permission that a read-only bind mount of source needs.
func selectReadOnlyBindKind(source string) string {
	if taskspec.IsHostControlPath(source) {
		return permissionBindHostControl
	}
	return permissionBindReadOnly
}

// checkReadOnlyBindKind returns an error if no mount of source can use the permission of kind.
func checkReadOnlyBindKind(kind, source string) error {
	switch expected := selectReadOnlyBindKind(source); {
	case kind == expected:
		return nil
	case expected == permissionBindHostControl:
		return fmt.Errorf("a read-only mount of %s can control the host and other containers, so its permission is %s", Quote(source), Quote(expected+source))
	default:
		return fmt.Errorf("a read-only mount of %s needs only %s", Quote(source), Quote(expected+source))
	}
}

// ListMissingPermissionsAtLevel is ListMissingPermissions with the names that feature level, 3 or later, has.
func ListMissingPermissionsAtLevel(level uint32, task *api.TaskSpec, granted []string) []string {
	if level < 5 {
		return ListMissingPermissionsAtLevel4(task, granted)
	}
	if level == 5 {
		return ListMissingPermissionsAtLevel5(task, granted)
	}
	return ListMissingPermissions(task, granted)
}

func sortPermissions(permissions []string) []string {
	slices.Sort(permissions)
	return slices.Compact(permissions)
}
