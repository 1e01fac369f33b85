package state

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/stable"
)

// One key never has two kinds of rights, so the registration of another's public key would deny that key its own role. From
// feature level 4, a joining worker proves that it holds its private key, and a manager's proof overrides other registrations.

func (c currentContextRules) checkJoinProof(request *request, join *api.JoinWorker) error {
	if certificate.VerifyPossession(join.Spec.Key, c.managers.ClusterID(), request.command.Signer, join.PossessionProof) {
		return nil
	}
	return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED,
		"worker %.64q has not proved that it holds its private key, which feature level 4 requires: upgrade the worker", join.Spec.Name)
}

// reclaimOfferedKey deletes the join token or the worker that has the signing key of offered, whose possession is proven. One
// administrator can register either without a proof, and a manager offers the same keys for a whole epoch.
func (s *State) reclaimOfferedKey(request *request, offered *api.Manager) error {
	reason := stable.Sprintf("its key belongs to manager %q", offered.Name)
	if token, found := s.joinTokens.byKey.Get(string(offered.SigningKey)); found {
		s.getAccess().discardJoinToken(request, token, reason)
	}
	index, found := s.Fleet().FindWorkerByKey(certificate.PublicKey(offered.SigningKey))
	if !found {
		return nil
	}
	name := s.Fleet().GetWorkerSpec(index).GetName()
	request.addEvent(eventClassAccess, "worker.remove", name, reason)
	request.accessRevoked = true
	return s.removeWorker(request.command.ID, &api.RemoveWorker{Name: name, Force: true})
}
