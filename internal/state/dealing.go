package state

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

// GetHandover returns the manager sets of the replacement that is staged and has not completed.
func (s *State) GetHandover() (secret.Handover, error) {
	replacement := s.membership.Replacement
	switch {
	case s.membership.FeatureLevel < api.DealingFeatureLevel:
		return secret.Handover{}, fmt.Errorf("below feature level %d, only the recovery key can split the secrets", api.DealingFeatureLevel)
	case replacement.GetStagedManagers() == nil || s.membership.EpochEnded:
		return secret.Handover{}, errors.New("no manager set is staged")
	}
	staged, err := certificate.NewManagers(s.ClusterID(), replacement.StagedManagers)
	return secret.Handover{Current: s.managers, Staged: staged, ReplacedIndex: int(replacement.Index)}, err
}

// FindShareForDealing returns the sealed share of one manager of the current set, or nil if the version or that share is not stored.
// The share may leave the manager only through secret.Handover.Deal.
func (s *State) FindShareForDealing(reference *api.SecretVersionReference, managerIndex int) []byte {
	stored, _ := s.secrets.Get(reference.GetName())
	if reference.GetIsRemoved() {
		stored = s.tombstones.findSecret(reference.Name)
	}
	index := findVersionIndex(stored, reference.GetVersion())
	if index < 0 || !bytes.Equal(stored.Versions[index].Digest, reference.Digest) {
		return nil
	}
	if sealedShares := findShares(stored.Versions[index], s.managers.Hash()).GetSealedShares(); managerIndex < len(sealedShares) {
		return sealedShares[managerIndex]
	}
	return nil
}
