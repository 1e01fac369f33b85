package state

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// addResultDetails sets the fields of an applied command's result that exist from feature level 4.
func (s *State) addResultDetails(result *api.Result, operations []*api.Operation) {
	var names []string
	for _, operation := range operations {
		switch {
		case operation.GetCreateProposal() != nil:
			result.ProposalCreated = true
		case operation.GetDeployService() != nil, operation.GetRollbackService() != nil, operation.GetPromoteService() != nil, operation.GetResumeService() != nil:
			names = append(names, getTarget(operation))
		case operation.GetPutSecret() != nil:
			names = append(names, s.listCurrentConsumers(operation.GetPutSecret().Name)...)
		}
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		// A later operation may have removed the service.
		if revision := s.getServiceRevision(name); revision.Id != 0 {
			service := s.getStore().LookUpService(name)
			revision.Replicas, revision.InterruptedReplicas = service.Replicas, service.InterruptedReplicas
			result.ServiceRevisions = append(result.ServiceRevisions, revision)
		}
	}
}

// listCurrentConsumers returns the names of the services whose current spec uses a secret.
func (s *State) listCurrentConsumers(secretName string) []string {
	return slices.DeleteFunc(s.getStore().ListSecretConsumers(secretName), func(name string) bool {
		current, _, _ := s.Fleet().GetServiceValues(name)
		return !slices.ContainsFunc(current.GetTask().GetSecrets(), func(reference *api.SecretReference) bool { return reference.GetName() == secretName })
	})
}
