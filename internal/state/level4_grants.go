package state

import (
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/state/store"
)

var level4PermissionRules = permissionRules{spec.NormalizePermissionsAtLevel4, spec.ListMissingPermissionsAtLevel4}

// grantConversion is a grant of feature level 5, and those of its permissions that level 4 has under another name.
type grantConversion struct {
	grant   *api.Grant
	renamed []string
}

func (c grantConversion) describe() string {
	return "bind-read-only: becomes " + strings.Join(c.renamed, " ") + ", because such a mount can control the host and other containers"
}

// listGrantConversions returns the grants that the raise to feature level 5 changes, and the number of permissions in all grants.
func (s *State) listGrantConversions() (conversions []grantConversion, permissionCount int) {
	for service, grant := range s.grants.All() {
		permissionCount += len(grant.Permissions)
		if permissions, renamed := spec.ConvertLevel4Permissions(grant.Permissions); len(renamed) > 0 {
			conversions = append(conversions, grantConversion{&api.Grant{Service: service, Permissions: permissions}, renamed})
		}
	}
	return conversions, permissionCount
}

// migrateLevel4Grants runs when feature level 5 begins. Each grant then covers the same specs as before, so no task stops.
func (s *State) migrateLevel4Grants(request *request) {
	conversions, permissionCount := s.listGrantConversions()
	request.scanCost += permissionCount / store.RowsPerScanCost
	for _, conversion := range conversions {
		s.grants.Set(conversion.grant.Service, conversion.grant)
		request.addEvent(eventClassAccess, "grant.update", conversion.grant.Service, conversion.describe())
	}
	for _, name := range s.Fleet().ListServiceNames() {
		s.grantUsedPermissions(request, name, level5PermissionRules)
	}
}

// listGrantWarnings describes what migrateLevel4Grants would change.
func (s *State) listGrantWarnings() (warnings []string) {
	conversions, _ := s.listGrantConversions()
	for _, conversion := range conversions {
		warnings = append(warnings, stable.Sprintf("in the grant of service %q, %s; revoke it if the service must not", conversion.grant.Service, conversion.describe()))
	}
	return warnings
}
