package compose

import (
	"fmt"
	"slices"
	"strings"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
)

// ProblemsError holds every problem of a stack that can be found without correcting another one first.
type ProblemsError struct {
	Problems []error
	// Stack has what could be converted. Its services may be invalid, so it serves only to find further problems.
	Stack *Stack
}

// Error implements error.
func (e *ProblemsError) Error() string {
	return strings.Join(lo.Map(e.Problems, func(problem error, _ int) string { return problem.Error() }), "; ")
}

// Unwrap returns the problems.
func (e *ProblemsError) Unwrap() []error { return e.Problems }

// ListLines returns the problems for a terminal, up to maxListedProblems.
func (e *ProblemsError) ListLines() (lines []string) {
	for index, problem := range e.Problems {
		if index == maxListedProblems {
			return append(lines, fmt.Sprintf("the stack has %d more problems", len(e.Problems)-index))
		}
		lines = append(lines, problem.Error())
	}
	return lines
}

// ListMissingObjects returns a problem for each external network, external secret and grant of the stack that the cluster
// lacks. current has the cluster, and all services, secrets and grants that the operator sees.
func (s *Stack) ListMissingObjects(current *api.QueryResult) (problems []error) {
	cluster := current.GetCluster()
	problems = s.listMissingNetworks(current.Services, cluster.GetReader().GetServicePrefix())
	for _, declared := range s.Secrets {
		if declared.External && !slices.ContainsFunc(current.Secrets, func(info *api.SecretInfo) bool { return info.Name == declared.Name }) {
			problems = append(problems, newMissingSecretError(declared.Name))
		}
	}
	grants := lo.KeyBy(current.Grants, (*api.Grant).GetService)
	for _, service := range s.Services {
		granted := grants[service.Name].GetPermissions()
		missing := spec.ListMissingServicePermissions(service, granted)
		if service.Task.SelectsContainers(nil, cluster.GetFleet().GetContainerWorkers()) {
			missing = append(spec.ListMissingPermissionsAtLevel(cluster.GetFeatureLevel(), service.Task, granted), missing...)
		}
		if len(missing) > 0 {
			problems = append(problems, fmt.Errorf("service %q needs an administrator's grant: quorate grant add %[1]s %s", service.Name, strings.Join(missing, " ")))
		}
	}
	return problems
}

// MismatchError says that valid stack files cannot be deployed, because the cluster lacks an object or gives it another owner.
type MismatchError struct{ error }

func newMismatchError(format string, arguments ...any) error {
	return MismatchError{fmt.Errorf(format, arguments...)}
}

func newMissingSecretError(name string) error {
	return newMismatchError("external secret %q does not exist: create it with `quorate secret create %[1]s FILE`", name)
}
