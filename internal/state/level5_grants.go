package state

import (
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

var level5PermissionRules = permissionRules{spec.NormalizePermissions, spec.ListMissingPermissionsAtLevel5}

// migrateLevel5Grants runs when feature level 6 begins. A service keeps the log options that need a grant from then on.
func (s *State) migrateLevel5Grants(request *request) {
	request.scanCost += s.getStore().Services.Len() / store.RowsPerScanCost
	for _, name := range s.Fleet().ListServiceNames() {
		s.grantUsedPermissions(request, name, currentPermissionRules)
	}
}
