package orchestrator

import (
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A rollback that names no revision undoes the newest change of a service. A change of only the replica count makes no
// revision, so the service records it until its next one.

// recordCountChange follows a command that has changed the replica count of s from previousReplicas, and nothing else.
func (o currentOrchestratorRules) recordCountChange(s *store.Service, previousReplicas uint32, isScale bool) {
	s.CountChange = &statepb.CountChangeRecord{PreviousReplicas: previousReplicas, IsScale: isScale}
}

// undoesCountChange reports whether operation refers to the replica count of s. While an update is unfinished or has
// failed, it refers to that update.
func undoesCountChange(s *store.Service, operation *api.RollbackService) bool {
	return s.CountChange != nil && operation.GetRevision() == 0 && len(s.Config.Retained) == 0 && s.Config.Fallback == nil
}

// undoCountChange restores the previous replica count of s, and returns the spec version. It refuses to undo a scale: an
// autoscaler may have sent that after the release that the operator means.
func (o *Orchestrator) undoCountChange(commandID certificate.Hash, s *store.Service) (version uint64, err error) {
	current, previous := s.Replicas, s.CountChange.GetPreviousReplicas()
	if s.CountChange.GetIsScale() {
		remedy := fmt.Sprintf("'service scale %s=%d' undoes that", s.GetName(), previous)
		if target, err := s.FindRollbackTarget(0); err == nil {
			remedy += fmt.Sprintf(", and 'service rollback --to-revision %d %s' restores the earlier spec", target.GetRevision(), s.GetName())
		}
		return 0, rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
			"service %q has been scaled from %d to %d replicas since revision %d, so the rollback is ambiguous: %s",
			s.GetName(), previous, current, s.Config.Number, remedy)
	}
	if err := o.checkReplicaQuota(s.GetName(), s, previous); err != nil {
		return 0, err
	}
	cause := o.acceptCommand(commandID)
	s = o.store.EditService(s.GetIndex())
	o.revisions.setReplicas(s, previous, cause)
	o.rules.recordCountChange(s, current, false)
	o.revisions.incrementVersion(s)
	o.work.scheduleService(s, cause)
	return s.Version, nil
}
