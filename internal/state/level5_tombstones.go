package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// restoreService deploys any spec as a new service, with the newest version of each secret.
func (s level5Rules) restoreService(r *request, operation *api.DeployService, _ *statepb.StoredTombstone) error {
	if err := s.checkExpectedRevision(operation); err != nil {
		return err
	}
	return r.recordVersion(s.orchestrator.DeployService(r.command.ID, s.markGuests(operation), s.getSecrets().resolveSecret))
}
