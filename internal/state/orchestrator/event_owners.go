package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/internal/state/store"
)

// getDeployer returns "" if s is nil, or its current revision was made below feature level 5.
func getDeployer(s *store.Service) string {
	if s == nil {
		return ""
	}
	return s.Config.Revisions[len(s.Config.Revisions)-1].GetDeployer()
}

// GetEventOwner returns the operator to which the change's event is charged: the signer of the command that caused it,
// or else the deployer of the service, such as for a crash.
func (c *TaskChange) GetEventOwner() string { return cmp.Or(c.origin.GetSigner(), c.deployer) }
