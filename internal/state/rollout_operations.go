package state

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// addRolloutOperations returns definitions, those of the other operations on services, with promote, pause, resume and abort.
func addRolloutOperations(definitions []operationDefinition[*api.Operation]) []operationDefinition[*api.Operation] {
	// An abort is a rollback with a precondition, so every rule for rollbacks applies to it.
	index := slices.IndexFunc(definitions, func(definition operationDefinition[*api.Operation]) bool {
		return definition.action == "service.rollback"
	})
	abort, rollBack := definitions[index], definitions[index].apply
	abort.action, abort.featureLevel = "service.abort", api.WorkloadControlsFeatureLevel
	abort.matches = func(operation *api.Operation) bool { return operation.GetRollbackService().GetAbort() != nil }
	abort.apply = func(s *State, r *request, operation *api.Operation) error {
		if err := s.orchestrator.CheckAbort(operation.GetRollbackService()); err != nil {
			return err
		}
		return rollBack(s, r, operation)
	}
	// Whoever lets a spec reach further slots must be allowed to deploy it.
	const deployFlags = flagStartsTasks | flagRevisesStoredSpecs | flagProducesSpecs
	return append(slices.Insert(definitions, index, abort),
		defineOperation((*api.Operation).GetPromoteService, operationDefinition[*api.PromoteService]{
			action: "service.promote", featureLevel: api.WorkloadControlsFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: deployFlags,
			getTarget: (*api.PromoteService).GetName,
			apply: func(s *State, r *request, promote *api.PromoteService) error {
				return s.orchestrator.PromoteService(r.command.ID, promote)
			},
			summarize: func(promote *api.PromoteService) string {
				return "revision " + formatNumber(promote.GetUpdate().GetRevision())
			},
		}),
		defineOperation((*api.Operation).GetPauseService, operationDefinition[*api.PauseService]{
			action: "service.pause", featureLevel: api.WorkloadControlsFeatureLevel, role: roleDeployer, class: eventClassWorkload,
			getTarget: (*api.PauseService).GetName,
			apply:     func(s *State, _ *request, pause *api.PauseService) error { return s.orchestrator.PauseService(pause) },
		}),
		defineOperation((*api.Operation).GetResumeService, operationDefinition[*api.ResumeService]{
			action: "service.resume", featureLevel: api.WorkloadControlsFeatureLevel, role: roleDeployer, class: eventClassWorkload, flags: deployFlags,
			getTarget: (*api.ResumeService).GetName,
			apply: func(s *State, r *request, resume *api.ResumeService) error {
				return s.orchestrator.ResumeService(r.command.ID, resume)
			},
		}),
	)
}
