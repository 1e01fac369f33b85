package state

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/rejection"
)

// maxPauseLagMs is how far cluster time may lag the clocks for an administrator's pause. A panic can keep cluster time
// from advancing, and only the pause ends that.
const maxPauseLagMs = 30 * 24 * 3_600_000

func definePauseOperations() []operationDefinition[*api.Operation] {
	return []operationDefinition[*api.Operation]{
		defineOperation((*api.Operation).GetPauseOrchestration, operationDefinition[*api.PauseOrchestration]{
			action: "orchestration.pause", featureLevel: 5, role: roleAdmin, class: eventClassAccess,
			apply: func(s *State, _ *request, _ *api.PauseOrchestration) error {
				s.orchestrator.Pause()
				return nil
			},
		}),
		defineOperation((*api.Operation).GetResumeOrchestration, operationDefinition[*api.ResumeOrchestration]{
			action: "orchestration.resume", featureLevel: 5, role: roleAdmin, class: eventClassAccess,
			apply: func(s *State, _ *request, _ *api.ResumeOrchestration) error {
				if s.IsOrchestrationPaused() {
					s.orchestrator.BeginStatusWait()
				}
				s.orchestrator.Resume()
				return nil
			},
		}),
	}
}

// IsOrchestrationPaused reports whether blocks ignore what reports say about tasks, volumes and workers.
func (c *clusterContext) IsOrchestrationPaused() bool { return c.orchestrator.IsPaused() }

// IsPause reports whether the command's only operation is PauseOrchestration.
func (c *Command) IsPause() bool {
	return len(c.Body.Operations) == 1 && c.Body.Operations[0].GetPauseOrchestration() != nil
}

// admitsEarlyPause reports whether command, whose session expires too late for the cluster time, executes all the same.
func (c currentContextRules) admitsEarlyPause(command *Command, signer signer) bool {
	return command.IsPause() && isAdministrator(signer.operator) && command.Session.ExpiresAtMs <= c.header.TimeMs+maxPauseLagMs
}

// checkMigrationPaused rejects operations that would wait for a migration of the volumes, which a pause suspends.
func (s *State) checkMigrationPaused(operations []*api.Operation) error {
	if s.IsOrchestrationPaused() && s.getStore().Catalog.IsMigrating && slices.ContainsFunc(operations, s.awaitsMigration) {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"the conversion of the volumes to feature level 5 is unfinished, and waits for `quorate orchestration resume`")
	}
	return nil
}
