package state

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/orchestrator"
	"github.com/quorate/quorate/internal/state/query"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
)

// Below feature level 3, an operation checks the grant before it applies, and nothing else checks its outcome.

var level2PermissionRules = permissionRules{spec.NormalizePermissionsAtLevel2, spec.ListMissingPermissionsAtLevel2}

func (s *State) checkLevel2DeployGrant(commandID certificate.Hash, deploy *api.DeployService) error {
	if !s.IsBelowLevel3() || deploy.GetSpec().GetTask().GetContainer() == nil {
		return nil
	}
	candidates := []*api.Revision{{Spec: deploy.Spec}}
	return s.checkLevel2Grant(deploy.Spec.Name, candidates, func(trial *orchestrator.Orchestrator) (uint64, error) {
		return trial.DeployService(commandID, deploy, s.getSecrets().resolveSecret)
	})
}

func (s *State) checkLevel2RollbackGrant(commandID certificate.Hash, rollback *api.RollbackService) error {
	if !s.IsBelowLevel3() {
		return nil
	}
	candidates := s.Fleet().ListRevisions(rollback.Name)
	return s.checkLevel2Grant(rollback.Name, candidates, func(trial *orchestrator.Orchestrator) (uint64, error) {
		return trial.RollbackService(commandID, rollback, s.getSecrets().resolveSecret)
	})
}

// checkLevel2Grant rejects an operation after which the service with name would exceed its grant. The orchestrator
// chooses the runtime and one of the candidates, so if any of them has a setting beyond the grant, apply is tried on a fork.
func (s *State) checkLevel2Grant(name string, candidates []*api.Revision, apply func(*orchestrator.Orchestrator) (uint64, error)) error {
	grant, _ := s.grants.Get(name)
	exceedsGrant := func(candidate *api.Revision) bool {
		return len(spec.ListMissingPermissionsAtLevel2(candidate.GetSpec().GetTask(), grant.GetPermissions())) > 0
	}
	if !slices.ContainsFunc(candidates, exceedsGrant) {
		return nil
	}
	trial := s.orchestrator.Fork()
	if _, err := apply(trial); err != nil {
		return err
	}
	missing := level2PermissionRules.listUncovered(query.NewReader(trial.Store()), name, grant.GetPermissions())
	return newMissingGrantError(name, missing)
}

// formatLevel2Variable returns what an event shows of an environment variable below feature level 3.
func formatLevel2Variable(variable string) string {
	digest := sha256.Sum256([]byte(variable))
	return fmt.Sprintf("sha256:%x", digest[:4])
}

// migrateLevel2Access runs when level 3 begins. It stops no task, and adds an event for each right that changes.
func (s *State) migrateLevel2Access(request *request) {
	for _, operator := range s.operators.byName.All() {
		if name, found := s.findPartialMatch(s.getAuthority(operator).scope); found {
			request.addEvent(eventClassAccess, "operator.narrow", operator.Name,
				stable.Sprintf("the prefix %q no longer covers names such as %q", operator.ServicePrefix, name))
		}
	}
	admission := specAdmission{state: s, request: request}
	for _, name := range s.Fleet().ListServiceNames() {
		s.grantUsedPermissions(request, name, level4PermissionRules)
		current, _, _ := s.Fleet().GetServiceValues(name)
		admission.restrictAutomaticRollback(current)
	}
}

// findPartialMatch returns a name in use that starts with the prefix of scope, and that scope does not cover.
func (s *State) findPartialMatch(scope spec.Scope) (name string, found bool) {
	if !scope.ExcludesPartialMatches() {
		return "", false
	}
	name, found = findUncoveredKey(scope, s.getStore().ServicesByName.Ascend(scope.Prefix))
	if found {
		return name, true
	}
	if name, found = findUncoveredKey(scope, s.secrets.Ascend(scope.Prefix)); found || s.IsBelowLevel4() {
		return name, found
	}
	return s.findUncoveredSharedObject(scope)
}

// findUncoveredSharedObject is findPartialMatch for the volumes and networks of the services in scope.
func (s *State) findUncoveredSharedObject(scope spec.Scope) (name string, found bool) {
	for service := range s.getStore().ServicesByName.Ascend(scope.Prefix) {
		if !strings.HasPrefix(service, scope.Prefix) {
			break
		}
		for _, task := range s.Fleet().ListActiveTaskSpecs(service) {
			for _, object := range listSharedObjects(task) {
				if strings.HasPrefix(object.name, scope.Prefix) && !scope.Covers(object.name) {
					return object.name, true
				}
			}
		}
	}
	return "", false
}

func findUncoveredKey[V any](scope spec.Scope, rows iter.Seq2[string, V]) (name string, found bool) {
	for name := range rows {
		if !strings.HasPrefix(name, scope.Prefix) {
			break
		}
		if !scope.Covers(name) {
			return name, true
		}
	}
	return "", false
}

// grantUsedPermissions lets a service keep the settings that need a grant under rules. MaxGrants does not apply.
func (s *State) grantUsedPermissions(request *request, service string, rules permissionRules) {
	grant, _ := s.grants.Get(service)
	missing := rules.listUncovered(s.Fleet(), service, grant.GetPermissions())
	if len(missing) == 0 {
		return
	}
	permissions := slices.Concat(grant.GetPermissions(), missing)
	slices.Sort(permissions)
	s.grants.Set(service, &api.Grant{Service: service, Permissions: permissions})
	request.addEvent(eventClassAccess, "grant.update", service, "granted what the service already uses: "+strings.Join(missing, " "))
}
