package certificate

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

const (
	// SuccessionVersion is the format version of api.Succession.
	SuccessionVersion = 1
	// DomainSuccession is the signing domain of api.Succession.
	DomainSuccession Domain = "quorate/succession/v1"
)

// CountSuccessionSignatures returns the restored cluster that succession names, and the number of its valid signatures.
// Those are by distinct members of the newest manager set that t or succession knows, and by at most one administrator
// of t's genesis.
func (t *Trust) CountSuccessionSignatures(succession *api.Succession) (successor *Trust, count int, err error) {
	if succession.GetFormatVersion() != SuccessionVersion || len(succession.ManagerSignatures) > ManagerCount {
		return nil, 0, fmt.Errorf("succession has format version %d and %d manager signatures, expected %d and at most %d",
			succession.GetFormatVersion(), len(succession.GetManagerSignatures()), SuccessionVersion, ManagerCount)
	}
	predecessor, err := DecodeTrust(succession.Trust)
	if err != nil {
		return nil, 0, fmt.Errorf("succession: %w", err)
	}
	if predecessor.ClusterID() != t.ClusterID() {
		return nil, 0, fmt.Errorf("succession is for cluster %s, expected %s", predecessor.ClusterID(), t.ClusterID())
	}
	if t, err = t.Extend(predecessor.reconfigurations...); err != nil {
		return nil, 0, fmt.Errorf("succession: %w", err)
	}
	if successor, err = NewTrust(succession.SuccessorGenesis); err != nil {
		return nil, 0, fmt.Errorf("succession: %w", err)
	}
	managers, successorID := t.Current(), successor.ClusterID()
	for signer := range uint32(ManagerCount) {
		if slices.ContainsFunc(succession.ManagerSignatures, func(signature *api.Signature) bool {
			return signature.GetSigner() == signer && managers.VerifySignature(signer, DomainSuccession, successorID[:], signature.GetSignature())
		}) {
			count++
		}
	}
	if t.FindSuccessionAdministrator(succession) >= 0 {
		count++
	}
	return successor, count, nil
}

// FindSuccessionAdministrator returns the index of the administrator of t's genesis who has signed succession, or -1.
func (t *Trust) FindSuccessionAdministrator(succession *api.Succession) int {
	successorID := HashGenesis(succession.GetSuccessorGenesis())
	return slices.IndexFunc(t.genesis.Administrators, func(administrator *api.Administrator) bool {
		key, err := ParsePublicKey(administrator.Key)
		return err == nil && key.Verify(Scope{Domain: DomainSuccession, ClusterID: t.ClusterID()}, successorID[:], succession.GetAdministratorSignature())
	})
}

// VerifySuccession returns the restored cluster that succession names if three managers, or two and an administrator,
// have signed it. No two keys can move a worker to another cluster.
func (t *Trust) VerifySuccession(succession *api.Succession) (*Trust, error) {
	successor, count, err := t.CountSuccessionSignatures(succession)
	if err == nil && count < Quorum {
		return nil, fmt.Errorf("succession has %d valid signatures, expected %d", count, Quorum)
	}
	return successor, err
}
