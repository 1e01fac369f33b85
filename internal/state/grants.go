package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
)

// MaxGrants is the most services that can have a grant.
const MaxGrants = 1024

// The invariant of this file: a service's grant covers every container spec that the service runs or may start.

// permissionRules holds the permissions of one feature level.
type permissionRules struct {
	normalize   func(permissions []string) ([]string, error)
	listMissing func(task *api.TaskSpec, granted []string) []string
}

var currentPermissionRules = permissionRules{spec.NormalizePermissions, spec.ListMissingPermissions}

func (c *clusterContext) getPermissionRules() permissionRules {
	return store.SelectByLevel(c.membership.FeatureLevel,
		level2PermissionRules, level2PermissionRules, level4PermissionRules, level4PermissionRules, level5PermissionRules, currentPermissionRules)
}

// listUncovered returns the permissions beyond granted that the containers of a service use, or may start with.
func (r permissionRules) listUncovered(services *query.Reader, name string, granted []string) (missing []string) {
	for _, task := range services.ListActiveTaskSpecs(name) {
		if task.IsContainer() {
			missing = append(missing, r.listMissing(task, granted)...)
		}
	}
	for _, service := range services.ListActiveSpecs(name) {
		missing = append(missing, spec.ListMissingServicePermissions(service, granted)...)
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

func (c accessController) updateGrant(operation *api.UpdateGrant) error {
	name := operation.GetService()
	if err := spec.ValidateName("service", name); err != nil {
		return err
	}
	rules := c.getPermissionRules()
	grant, exists := c.grants.Get(name)
	permissions, addErr := rules.normalize(slices.Concat(grant.GetPermissions(), operation.AddPermissions))
	removed, removeErr := rules.normalize(operation.RemovePermissions)
	if err := cmp.Or(addErr, removeErr); err != nil {
		return err
	}
	permissions = slices.DeleteFunc(permissions, func(permission string) bool { return slices.Contains(removed, permission) })
	for _, permission := range removed {
		if !slices.Contains(grant.GetPermissions(), permission) {
			return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q has no permission %q", name, permission)
		}
	}
	if missing := rules.listUncovered(c.Fleet(), name, permissions); len(missing) > 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q still uses %s; update or remove the service first", name, strings.Join(missing, " "))
	}
	switch {
	case len(permissions) == 0:
		c.grants.Delete(name)
	case !exists && c.grants.Len() >= MaxGrants:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d grants, which is the limit", MaxGrants)
	default:
		c.grants.Set(name, &api.Grant{Service: name, Permissions: permissions})
	}
	return nil
}

// queryGrants lists the grants of the services in scope.
func (c accessController) queryGrants(scope spec.Scope, query *api.Query, result *api.QueryResult) {
	result.Grants, result.NextPageToken = fillPage(func(yield func(string, *api.Grant) bool) {
		for name, grant := range c.grants.Ascend(max(string(query.PageToken), scope.Prefix, query.Service)) {
			if !strings.HasPrefix(name, scope.Prefix) || (query.Service != "" && name != query.Service) {
				return
			}
			if scope.Covers(name) && !yield(name, grant) {
				return
			}
		}
	}, query.Limit)
}
