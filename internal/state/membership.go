package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/rejection"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/stable"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A replacement takes three commands. Begin lets the learner copy the state. Stage fixes the next set from the
// remaining managers' signed offers, after which the administrator reshares every secret. Complete ends the epoch.

func (s *State) setReplacement(replacement *api.Replacement) {
	s.membership = s.membership.CloneVT()
	s.membership.Replacement = replacement
}

// copyManager returns manager without unknown fields.
func copyManager(manager *api.Manager) *api.Manager {
	return &api.Manager{Name: manager.GetName(), Address: manager.GetAddress(), SigningKey: manager.GetSigningKey(), SealingKey: manager.GetSealingKey()}
}

func validateAddress(address string) error {
	isUnprintable := func(character rune) bool { return character <= ' ' || character > '~' }
	if !stable.IsHostPort(address) || len(address) > maxAddressBytes || strings.ContainsFunc(address, isUnprintable) {
		return stable.Errorf("manager address %.64q is not host:port in at most %d ASCII characters", address, maxAddressBytes)
	}
	return nil
}

// checkKeysFresh validates the keys of a manager of the next epoch. others are the next keys accepted so far.
func (s *State) checkKeysFresh(manager *api.Manager, others []*api.Manager) error {
	if err := s.getAccess().checkKeyUnused(manager.SigningKey); err != nil {
		return stable.Errorf("manager %q needs a fresh signing key: %w", manager.Name, err)
	}
	return s.checkManagerKeysFresh(manager, others)
}

// checkManagerKeysFresh is the part of checkKeysFresh that compares the keys with those of managers.
func (s *State) checkManagerKeysFresh(manager *api.Manager, others []*api.Manager) error {
	// One unusable sealing key in the set would make every secret write fail.
	if secret.ValidatePublicKey(manager.SealingKey) != nil {
		return stable.Errorf("manager %q has the sealing key %.32x, which is not a valid X25519 key", manager.Name, manager.SealingKey)
	}
	isReused := s.retiredKeys.Has(string(manager.SealingKey)) || bytes.Equal(manager.SealingKey, s.membership.RecoveryKey)
	for _, other := range slices.Concat(s.membership.Managers.Managers, others) {
		isReused = isReused || bytes.Equal(other.SealingKey, manager.SealingKey) || bytes.Equal(other.SigningKey, manager.SigningKey)
	}
	if isReused {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "manager %q needs fresh keys: one of them is or was another key of the cluster", manager.Name)
	}
	return nil
}

// checkRemainingManagers rejects a replacement that would leave the next set without a quorum of working managers
// should the learner fail.
func (s *State) checkRemainingManagers(replacedIndex uint32) error {
	for index, manager := range s.membership.Managers.Managers {
		if uint32(index) != replacedIndex && s.witnesses.findRecentReporter(index) == nil {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT,
				"replacing manager %q is unsafe: manager %q has not reported in the last %d s; bring it back, or replace it first",
				s.membership.Managers.Managers[replacedIndex].Name, manager.Name, reportLifetimeMs/1000)
		}
	}
	return nil
}

func (s *State) beginReplacement(operation *api.BeginReplacement) error {
	index, learner := operation.GetIndex(), copyManager(operation.GetNewcomer())
	if index >= certificate.ManagerCount {
		return fmt.Errorf("manager index is %d, expected less than %d", index, certificate.ManagerCount)
	}
	if current := s.membership.Replacement; current != nil {
		if current.Index == index && current.Newcomer.EqualVT(learner) {
			return nil
		}
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "manager %q is being replaced by %q: complete or cancel that replacement first",
			s.membership.Managers.Managers[current.Index].Name, current.Newcomer.Name)
	}
	if err := spec.ValidateName("manager", learner.Name); err != nil {
		return err
	}
	if err := validateAddress(learner.Address); err != nil {
		return err
	}
	for otherIndex, other := range s.membership.Managers.Managers {
		if uint32(otherIndex) != index && (other.Name == learner.Name || other.Address == learner.Address) {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "the newcomer %q at %s has the name or the address of manager %q, which stays",
				learner.Name, learner.Address, other.Name)
		}
	}
	if err := s.checkKeysFresh(learner, nil); err != nil {
		return err
	}
	if err := s.checkRemainingManagers(index); err != nil {
		return err
	}
	s.setReplacement(&api.Replacement{Index: index, Newcomer: learner})
	return nil
}

var errNoReplacement = rejection.New(api.ResultCode_RESULT_CODE_NOT_FOUND, "no manager replacement is in progress")

func (s *State) stageManagerSet(request *request, offers []*api.KeyOffer) error {
	replacement := s.membership.Replacement
	if replacement == nil {
		return errNoReplacement
	}
	if len(offers) != certificate.ManagerCount-1 {
		return fmt.Errorf("replacement.stage has %d key offers, expected %d", len(offers), certificate.ManagerCount-1)
	}
	staged := &api.ManagerSet{Epoch: s.managers.Epoch() + 1}
	var hasProof [certificate.ManagerCount]bool
	for index, current := range s.membership.Managers.Managers {
		if uint32(index) == replacement.Index {
			staged.Managers = append(staged.Managers, replacement.Newcomer)
			continue
		}
		if err := s.managers.VerifyKeyOffer(index, offers[0]); err != nil {
			return rejection.New(api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "%v", err)
		}
		offered := copyManager(offers[0].Manager)
		hasProof[index] = certificate.VerifyPossession(offered.SigningKey, s.ClusterID(), certificate.PublicKey(current.SigningKey), offers[0].PossessionProof)
		offers = offers[1:]
		if offered.Name != current.Name || offered.Address != current.Address {
			return stable.Errorf("the key offer of manager %q at %s names %.64q at %.64q: a survivor keeps its name and address",
				current.Name, current.Address, offered.Name, offered.Address)
		}
		staged.Managers = append(staged.Managers, offered)
	}
	if replacement.StagedManagers != nil {
		if replacement.StagedManagers.EqualVT(staged) {
			return nil
		}
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "another manager set is already staged: complete or cancel the replacement")
	}
	trial, accepted := s.fork(), []*api.Manager{replacement.Newcomer}
	for index, manager := range staged.Managers {
		if manager == replacement.Newcomer {
			continue
		}
		if err := trial.acceptOfferedKeys(request, manager, hasProof[index], accepted); err != nil {
			return err
		}
		accepted = append(accepted, manager)
	}
	*s = *trial
	s.setReplacement(&api.Replacement{Index: replacement.Index, Newcomer: replacement.Newcomer, StagedManagers: staged})
	return nil
}

// acceptOfferedKeys is checkKeysFresh for a survivor. hasProof says that it has proved the possession of the signing key, which
// no command below feature level 4 can. After an error, s must be discarded.
func (s *State) acceptOfferedKeys(request *request, offered *api.Manager, hasProof bool, others []*api.Manager) error {
	if hasProof {
		if err := s.reclaimOfferedKey(request, offered); err != nil {
			return err
		}
		if s.Fleet().IsRemovedWorker(certificate.PublicKey(offered.SigningKey)) && !s.retiredKeys.Has(string(offered.SigningKey)) {
			return s.checkManagerKeysFresh(offered, others)
		}
	}
	return s.checkKeysFresh(offered, others)
}

func (s *State) completeReplacement(setHash []byte) error {
	replacement := s.membership.Replacement
	if replacement == nil {
		return errNoReplacement
	}
	stagedHash := certificate.HashManagerSet(replacement.StagedManagers)
	if replacement.StagedManagers == nil || !equalsHash(setHash, stagedHash) {
		return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "manager set %.32x is not staged", setHash)
	}
	if err := s.checkRemainingManagers(replacement.Index); err != nil {
		return err
	}
	if err := s.getSecrets().checkAllShared(stagedHash); err != nil {
		return err
	}
	s.membership = s.membership.CloneVT()
	s.membership.EpochEnded = true
	if !s.IsBelowLevel4() {
		s.membership.ReplacedIndexes = append(s.membership.ReplacedIndexes, replacement.Index)
	}
	return nil
}

// FindReplacedIndex returns the index of the manager that joined in epoch. It is unknown for a replacement below feature
// level 4, and for one that has not completed in s.
func (s *State) FindReplacedIndex(epoch uint64) (index int, isKnown bool) {
	indexes, lastEpoch := s.membership.ReplacedIndexes, max(s.managers.Epoch(), s.NextManagers().GetEpoch())
	if epoch > lastEpoch || lastEpoch-epoch >= uint64(len(indexes)) {
		return 0, false
	}
	return int(indexes[len(indexes)-1-int(lastEpoch-epoch)]), true
}

func (s *State) cancelReplacement() error {
	if s.membership.Replacement == nil {
		return errNoReplacement
	}
	if staged := s.membership.Replacement.StagedManagers; staged != nil {
		s.getSecrets().retainShares(s.managers.Hash())
		if !s.IsBelowLevel5() {
			// The log keeps the shares that were sealed to these keys, and the newcomer may have opened its own.
			s.retireManagerKeys(staged, &statepb.RetiredKey{Epoch: s.managers.Epoch(), WasCancelled: true})
		}
	}
	s.setReplacement(nil)
	return nil
}

// endEpoch drops what the old managers contributed. It runs in the last block of the epoch, so that the state hash
// covers it. An unconfirmed claim of the replaced manager could otherwise pair with one of a later faulty manager.
func (s *State) endEpoch() {
	s.getSecrets().retainShares(certificate.HashManagerSet(s.NextManagers()))
	s.witnesses.clearClaims()
	s.retireManagerKeys(s.membership.Managers, &statepb.RetiredKey{Epoch: s.managers.Epoch()})
	s.forgetRoundTrips(int(s.membership.Replacement.Index))
}

// IsCancelledKey reports whether signingKey was staged by a replacement that has been cancelled. No manager set can have it.
func (s *State) IsCancelledKey(signingKey []byte) bool {
	retired, _ := s.retiredKeys.Get(string(signingKey))
	return retired.GetWasCancelled()
}

func (s *State) retireManagerKeys(set *api.ManagerSet, retired *statepb.RetiredKey) {
	for _, manager := range set.Managers {
		s.retiredKeys.Set(string(manager.SigningKey), retired)
		s.retiredKeys.Set(string(manager.SealingKey), retired)
	}
}

// setFeatureLevel consults the reports and never the FeatureLevel constant, which differs between the replicas
// during an upgrade. It needs all four, because the manager that is left behind must stop.
func (s *State) setFeatureLevel(request *request, level uint32) error {
	if level < s.membership.FeatureLevel {
		return fmt.Errorf("feature level %d is below the cluster's level %d, which never falls", level, s.membership.FeatureLevel)
	}
	for index, manager := range s.membership.Managers.Managers {
		if level > max(s.membership.FeatureLevel, s.witnesses.findRecentReporter(index).GetFeatureLevel()) {
			return rejection.New(api.ResultCode_RESULT_CODE_CONFLICT, "manager %q has not reported support for feature level %d in the last %d s",
				manager.Name, level, reportLifetimeMs/1000)
		}
	}
	return s.raiseToLevel(request, level)
}
