package state

import (
	"cmp"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
)

// MaxGrants is the most services that can have a grant.
const MaxGrants = 1024

// The invariant of this file: a service's grant covers every container spec that the service runs or may start.

func (s *State) updateGrant(operation *api.UpdateGrant) error {
	name := operation.GetService()
	if err := spec.ValidateName("service", name); err != nil {
		return err
	}
	grant, exists := s.grants.Get(name)
	permissions, addErr := spec.NormalizePermissions(slices.Concat(grant.GetPermissions(), operation.AddPermissions))
	removed, removeErr := spec.NormalizePermissions(operation.RemovePermissions)
	if err := cmp.Or(addErr, removeErr); err != nil {
		return err
	}
	permissions = slices.DeleteFunc(permissions, func(permission string) bool { return slices.Contains(removed, permission) })
	for _, permission := range removed {
		if !slices.Contains(grant.GetPermissions(), permission) {
			return rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "service %q has no permission %q", name, permission)
		}
	}
	if missing := listMissingPermissions(s.Fleet(), name, permissions); len(missing) > 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q still uses %s; update or remove the service first", name, strings.Join(missing, " "))
	}
	switch {
	case len(permissions) == 0:
		s.grants.Delete(name)
	case !exists && s.grants.Len() >= MaxGrants:
		return rejection.New(api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "the cluster has %d grants, which is the limit", MaxGrants)
	default:
		s.grants.Set(name, &api.Grant{Service: name, Permissions: permissions})
	}
	return nil
}

func listMissingPermissions(services *query.Reader, name string, granted []string) (missing []string) {
	for _, task := range services.ListActiveTaskSpecs(name) {
		if task.IsContainer() {
			missing = append(missing, spec.ListMissingPermissions(task.GetContainer(), granted)...)
		}
	}
	slices.Sort(missing)
	return slices.Compact(missing)
}

func (s *State) checkDeployGrant(commandID certificate.Hash, deploy *api.DeployService) error {
	if deploy.GetSpec().GetTask().GetContainer() == nil {
		return nil
	}
	return s.checkGrant(deploy.Spec.Name, []*api.Revision{{Spec: deploy.Spec}}, func(trial *orchestrator.Orchestrator) (uint64, error) {
		return trial.DeployService(commandID, deploy, s.resolveSecret)
	})
}

func (s *State) checkRollbackGrant(commandID certificate.Hash, rollback *api.RollbackService) error {
	return s.checkGrant(rollback.Name, s.Fleet().ListRevisions(rollback.Name), func(trial *orchestrator.Orchestrator) (uint64, error) {
		return trial.RollbackService(commandID, rollback, s.resolveSecret)
	})
}

// checkGrant rejects an operation after which the service with name would exceed its grant. The orchestrator chooses the
// runtime and one of the candidates, so if any of them has a setting beyond the grant, apply is tried on a fork.
func (s *State) checkGrant(name string, candidates []*api.Revision, apply func(*orchestrator.Orchestrator) (uint64, error)) error {
	grant, _ := s.grants.Get(name)
	exceedsGrant := func(candidate *api.Revision) bool {
		return len(spec.ListMissingPermissions(candidate.GetSpec().GetTask().GetContainer(), grant.GetPermissions())) > 0
	}
	if !slices.ContainsFunc(candidates, exceedsGrant) {
		return nil
	}
	trial := s.orchestrator.Fork()
	_, err := apply(trial)
	if missing := listMissingPermissions(query.NewReader(trial.Store()), name, grant.GetPermissions()); err == nil && len(missing) > 0 {
		return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
			"service %q needs an administrator's grant: quorate grant add %s %s", name, name, strings.Join(missing, " "))
	}
	return err
}

func (s *State) queryGrants(reader *api.Operator, query *api.Query, result *api.QueryResult) {
	result.Grants, result.NextPageToken = fillPage(func(yield func(string, *api.Grant) bool) {
		for name, grant := range s.grants.Ascend(max(string(query.PageToken), reader.ServicePrefix, query.Service)) {
			if !strings.HasPrefix(name, reader.ServicePrefix) || query.Service != "" && name != query.Service || !yield(name, grant) {
				return
			}
		}
	}, query.Limit)
}
