package certificate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
)

const (
	// ManagerCount is the size of every manager set.
	ManagerCount = 4
	// Quorum is the number of managers that certify a checkpoint.
	Quorum = 3
	// Witnesses is the number of managers among which one is honest.
	Witnesses = 2
)

// Managers is a validated manager set of one cluster. It is immutable.
type Managers struct {
	clusterID Hash
	set       *api.ManagerSet
	hash      Hash
	keys      [ManagerCount]PublicKey
	verifiers [ManagerCount]*Verifier
}

// NewManagers validates set. The caller must have a reason to trust it.
func NewManagers(clusterID Hash, set *api.ManagerSet) (*Managers, error) {
	if count := len(set.GetManagers()); count != ManagerCount {
		return nil, fmt.Errorf("manager set has %d managers, expected %d", count, ManagerCount)
	}
	if set.Epoch == 0 {
		return nil, fmt.Errorf("manager set has epoch 0, expected at least 1")
	}
	managers := &Managers{clusterID: clusterID, set: &api.ManagerSet{Epoch: set.Epoch}, hash: HashManagerSet(set)}
	for index, manager := range set.Managers {
		key, err := ParsePublicKey(manager.GetSigningKey())
		if err != nil {
			return nil, fmt.Errorf("manager %d: %w", index, err)
		}
		if other, found := managers.FindIndex(key); found {
			return nil, fmt.Errorf("managers %d and %d have the same signing key", other, index)
		}
		managers.keys[index] = key
		// Unknown fields are not copied: the set's hash does not cover them.
		managers.set.Managers = append(managers.set.Managers, &api.Manager{
			Name: manager.Name, Address: manager.Address, SigningKey: key[:], SealingKey: slices.Clone(manager.SealingKey),
		})
		if managers.verifiers[index], err = NewVerifier(key); err != nil {
			return nil, fmt.Errorf("manager %d: %w", index, err)
		}
	}
	return managers, nil
}

// EncodeManager returns the canonical encoding of manager: each field after its big-endian 32-bit length.
func EncodeManager(manager *api.Manager) []byte {
	var encoded []byte
	for _, field := range [][]byte{
		[]byte(manager.GetName()), []byte(manager.GetAddress()), manager.GetSigningKey(), manager.GetSealingKey(),
	} {
		encoded = append(binary.BigEndian.AppendUint32(encoded, uint32(len(field))), field...)
	}
	return encoded
}

// HashManagerSet returns the value by which a checkpoint names set.
func HashManagerSet(set *api.ManagerSet) Hash {
	encoded := binary.BigEndian.AppendUint64(nil, set.GetEpoch())
	for _, manager := range set.GetManagers() {
		encoded = append(encoded, EncodeManager(manager)...)
	}
	return HashTagged("quorate/manager-set/v1", encoded)
}

// ClusterID returns the ID of the set's cluster.
func (m *Managers) ClusterID() Hash { return m.clusterID }

// Epoch returns the set's epoch.
func (m *Managers) Epoch() uint64 { return m.set.Epoch }

// Hash returns HashManagerSet of the set.
func (m *Managers) Hash() Hash { return m.hash }

// Set returns the set's message, which the caller must not modify.
func (m *Managers) Set() *api.ManagerSet { return m.set }

// Key returns the signing key of manager index.
func (m *Managers) Key(index int) PublicKey { return m.keys[index] }

// FindIndex returns the index of the manager whose signing key is key.
func (m *Managers) FindIndex(key PublicKey) (int, bool) {
	for index, verifier := range m.verifiers {
		if verifier != nil && m.keys[index] == key {
			return index, true
		}
	}
	return 0, false
}

// Scope returns the scope of the set's signatures in domain.
func (m *Managers) Scope(domain Domain) Scope {
	return Scope{Domain: domain, ClusterID: m.clusterID, Epoch: m.set.Epoch}
}

// VerifySignature reports whether manager signer signed message in domain. An index out of range gives false.
func (m *Managers) VerifySignature(signer uint32, domain Domain, message, signature []byte) bool {
	return signer < ManagerCount && m.verifiers[signer].Verify(m.Scope(domain), message, signature)
}

// VerifyCommit returns the checkpoint of commit if three distinct members of the set cast block votes for it.
// Invalid and repeated signatures do not count, and do not invalidate the others.
func (m *Managers) VerifyCommit(commit *api.CommitCertificate) (Checkpoint, error) {
	checkpoint, err := DecodeCheckpoint(commit.GetCheckpoint())
	if err != nil {
		return Checkpoint{}, err
	}
	if checkpoint.ClusterID != m.clusterID {
		return Checkpoint{}, fmt.Errorf("certificate is for cluster %s, expected %s", checkpoint.ClusterID, m.clusterID)
	}
	if checkpoint.Epoch != m.Epoch() {
		return Checkpoint{}, fmt.Errorf("certificate is for epoch %d, expected %d", checkpoint.Epoch, m.Epoch())
	}
	if err := m.verifyQuorum(DomainBlockVote, commit.Checkpoint, commit.Signatures); err != nil {
		return Checkpoint{}, err
	}
	return checkpoint, nil
}

// verifyQuorum checks that signatures has those of three distinct members for message.
func (m *Managers) verifyQuorum(domain Domain, message []byte, signatures []*api.Signature) error {
	if len(signatures) > ManagerCount {
		return fmt.Errorf("certificate has %d signatures, limit %d", len(signatures), ManagerCount)
	}
	var signed [ManagerCount]bool
	signerCount := 0
	for _, vote := range signatures {
		signer := vote.GetSigner()
		if !m.VerifySignature(signer, domain, message, vote.GetSignature()) || signed[signer] {
			continue
		}
		signed[signer] = true
		if signerCount++; signerCount == Quorum {
			return nil
		}
	}
	return fmt.Errorf("certificate has valid signatures of %d distinct managers, expected %d", signerCount, Quorum)
}

// TrimCommit returns a verified commit without the parts that VerifyCommit ignores, which a sender can pad at will.
func (m *Managers) TrimCommit(commit *api.CommitCertificate) *api.CommitCertificate {
	trimmed := &api.CommitCertificate{Checkpoint: commit.Checkpoint}
	var signed [ManagerCount]bool
	for _, vote := range commit.Signatures {
		if m.VerifySignature(vote.GetSigner(), DomainBlockVote, commit.Checkpoint, vote.GetSignature()) && !signed[vote.Signer] {
			signed[vote.Signer] = true
			trimmed.Signatures = append(trimmed.Signatures, &api.Signature{Signer: vote.Signer, Signature: vote.Signature})
		}
	}
	return trimmed
}

// VerifyReconfiguration returns the set that succeeds m according to reconfiguration.
func (m *Managers) VerifyReconfiguration(reconfiguration *api.Reconfiguration) (*Managers, error) {
	checkpoint, err := m.VerifyCommit(reconfiguration.GetCertificate())
	if err != nil {
		return nil, fmt.Errorf("reconfiguration: %w", err)
	}
	if hash := HashManagerSet(reconfiguration.NextManagers); hash != checkpoint.NextManagersHash {
		return nil, fmt.Errorf("reconfiguration holds manager set %s, but its checkpoint names %s", hash, checkpoint.NextManagersHash)
	}
	if epoch := reconfiguration.NextManagers.GetEpoch(); epoch != m.Epoch()+1 {
		return nil, fmt.Errorf("reconfiguration names epoch %d, expected %d", epoch, m.Epoch()+1)
	}
	return NewManagers(m.clusterID, reconfiguration.NextManagers)
}

// VerifyKeyOffer checks that manager index endorsed the keys in offer.
func (m *Managers) VerifyKeyOffer(index int, offer *api.KeyOffer) error {
	if !m.VerifySignature(uint32(index), DomainKeyOffer, EncodeManager(offer.GetManager()), offer.GetSignature()) {
		return fmt.Errorf("key offer is not signed by manager %d of epoch %d", index, m.Epoch())
	}
	return nil
}
