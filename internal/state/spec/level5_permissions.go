package spec

import "github.com/quorate/quorate/api"

// ListMissingPermissionsAtLevel5 is ListMissingPermissions for feature level 5, at which no option of a local log driver needs a grant.
func ListMissingPermissionsAtLevel5(task *api.TaskSpec, granted []string) []string {
	return listMissingPermissions(task, granted, selectReadOnlyBindKind)
}
