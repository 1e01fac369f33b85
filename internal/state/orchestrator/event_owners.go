package orchestrator

import (
	"cmp"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

// selectDeployer returns api.Revision.Deployer for the next revision of s, which is nil for a new service.
func selectDeployer(st *store.Store, s *store.Service, cause *api.Cause) string {
	if st.IsBelowLevel5() {
		return ""
	}
	return cmp.Or(cause.GetSigner(), getDeployer(s))
}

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
