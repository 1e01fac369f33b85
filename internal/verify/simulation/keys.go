package simulation

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

const (
	maxEpochs = 3
	// maxOwners counts the managers of the genesis and one learner for each reconfiguration.
	maxOwners = certificate.ManagerCount + maxEpochs - 1
)

// fixture holds the keys that all runs share, because deriving them costs more than a run's consensus.
type fixture struct {
	genesis       *certificate.Trust
	administrator *certificate.PrivateKey
	// keys and identities are indexed by owner and epoch.
	keys       [maxOwners][maxEpochs + 1]*certificate.PrivateKey
	identities [maxOwners][maxEpochs + 1]*api.Manager
}

func requireValue[T any](value T, err error) T {
	requireNoError(err)
	return value
}

// requireNoError guards the simulator's own setup. Run reports the panic with the seed.
func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}

var getFixture = sync.OnceValue(func() *fixture {
	deriveSealingKey := func(seed [32]byte) []byte {
		return requireValue(ecdh.X25519().NewPrivateKey(seed[:])).PublicKey().Bytes()
	}
	shared := &fixture{administrator: certificate.NewKeyFromSeed([32]byte{0xad})}
	for owner := range maxOwners {
		for epoch := 1; epoch <= maxEpochs; epoch++ {
			seed := [32]byte{1, byte(owner), byte(epoch)}
			key, name := certificate.NewKeyFromSeed(seed), fmt.Sprintf("manager-%d", owner)
			public := key.Public()
			shared.keys[owner][epoch] = key
			shared.identities[owner][epoch] = &api.Manager{Name: name, Address: name + ".invalid:1", SigningKey: public[:], SealingKey: deriveSealingKey(seed)}
		}
	}
	administrator := shared.administrator.Public()
	shared.genesis = requireValue(certificate.NewTrust(api.Encode(&api.Genesis{
		FormatVersion: certificate.GenesisVersion, Managers: shared.buildSet(1, [...]int{0, 1, 2, 3}),
		Administrators: []*api.Administrator{{Name: "admin", Key: administrator[:]}}, RecoveryKey: deriveSealingKey([32]byte{2, 2}),
	})))
	return shared
})

func (f *fixture) buildSet(epoch uint64, owners [certificate.ManagerCount]int) *api.ManagerSet {
	set := &api.ManagerSet{Epoch: epoch}
	for _, owner := range owners {
		set.Managers = append(set.Managers, f.identities[owner][epoch])
	}
	return set
}

// GetAdministratorKey returns the key of the administrator in the genesis of every run.
func GetAdministratorKey() *certificate.PrivateKey { return getFixture().administrator }

// GetSigningKey returns the private key of a simulated manager, or nil.
func GetSigningKey(manager *api.Manager) *certificate.PrivateKey {
	for owner, identities := range getFixture().identities {
		for epoch, identity := range identities {
			if identity.EqualVT(manager) {
				return getFixture().keys[owner][epoch]
			}
		}
	}
	return nil
}

// keyDirectory implements node.KeyDirectory. Its changes are atomic, and each counts as one write to the disk.
type keyDirectory struct {
	owner int
	disk  *disk
	trust *certificate.Trust
	// oldestEpoch is that of the oldest key that is not erased.
	oldestEpoch uint64
}

func (k *keyDirectory) LoadTrust() (*certificate.Trust, error) { return k.trust, nil }

func (k *keyDirectory) SaveTrust(trust *certificate.Trust) error {
	err := k.disk.countWrite()
	if err == nil {
		k.trust = trust
	}
	return err
}

func (k *keyDirectory) FindSigningKey(set *api.ManagerSet) (int, *certificate.PrivateKey) {
	for index, manager := range set.Managers {
		if set.Epoch >= k.oldestEpoch && bytes.Equal(manager.SigningKey, getFixture().identities[k.owner][set.Epoch].SigningKey) {
			return index, getFixture().keys[k.owner][set.Epoch]
		}
	}
	return -1, nil
}

func (k *keyDirectory) EraseOldKeys(set *api.ManagerSet) error {
	err := k.disk.countWrite()
	if err == nil {
		k.oldestEpoch = set.Epoch
	}
	return err
}

func (*keyDirectory) Directory() string { return keyDirectoryPath }

// cheapScheme signs with a hash of the signer's index, which is sound because the faulty manager signs only as itself.
// Votes that end an epoch use Ed25519, because the production trust chain verifies them.
type cheapScheme struct {
	verdicts map[[sha256.Size]byte]bool
	usage    *usage
}

func needsEd25519(domain certificate.Domain, message []byte) bool {
	if domain != certificate.DomainBlockVote {
		return false
	}
	checkpoint, err := certificate.DecodeCheckpoint(message)
	return err == nil && checkpoint.EndsEpoch()
}

func hashStatement(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, suffix []byte) [sha256.Size]byte {
	managersHash := managers.Hash()
	input := append(append(make([]byte, 0, 512), managersHash[:16]...), byte(signer))
	return sha256.Sum256(append(append(append(input, domain...), message...), suffix...))
}

func (s *cheapScheme) Sign(managers *certificate.Managers, signer uint32, key *certificate.PrivateKey, domain certificate.Domain, message []byte) []byte {
	if s.usage.signatures++; needsEd25519(domain, message) {
		return consensus.Ed25519{}.Sign(managers, signer, key, domain, message)
	}
	digest := hashStatement(managers, signer, domain, message, nil)
	return digest[:]
}

func (s *cheapScheme) Verify(managers *certificate.Managers, signer uint32, domain certificate.Domain, message, signature []byte) bool {
	if s.usage.signatures++; signer >= certificate.ManagerCount {
		return false
	}
	if !needsEd25519(domain, message) {
		digest := hashStatement(managers, signer, domain, message, nil)
		return bytes.Equal(digest[:], signature)
	}
	key := hashStatement(managers, signer, domain, message, signature)
	if _, found := s.verdicts[key]; !found {
		if s.verdicts == nil {
			s.verdicts = map[[sha256.Size]byte]bool{}
		}
		s.verdicts[key] = managers.VerifySignature(signer, domain, message, signature)
	}
	return s.verdicts[key]
}
