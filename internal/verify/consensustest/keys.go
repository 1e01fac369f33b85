package consensustest

import (
	"bytes"
	"crypto/ecdh"
	"fmt"
	"sync"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
)

const (
	// MaxEpochs is the highest epoch that has keys.
	MaxEpochs = 3
	// MaxOwners counts the managers of the genesis and one learner for each reconfiguration. An owner is a manager
	// across epochs: it has one key in each, and its index in the manager set may change.
	MaxOwners = certificate.ManagerCount + MaxEpochs - 1
	// KeyDirectoryPath is the path that a KeyDirectory reports.
	KeyDirectoryPath = "/keys"
)

// GenesisOwners holds the owner of each manager index in epoch 1.
var GenesisOwners = [certificate.ManagerCount]int{0, 1, 2, 3}

// keyTable is shared by all runs, because deriving the keys costs more than a short run.
type keyTable struct {
	genesis       *certificate.Trust
	administrator *certificate.PrivateKey
	// keys and identities are indexed by owner and epoch.
	keys       [MaxOwners][MaxEpochs + 1]*certificate.PrivateKey
	identities [MaxOwners][MaxEpochs + 1]*api.Manager
}

var getKeyTable = sync.OnceValue(func() *keyTable {
	deriveSealingKey := func(seed [32]byte) []byte {
		return lo.Must(ecdh.X25519().NewPrivateKey(seed[:])).PublicKey().Bytes()
	}
	table := &keyTable{administrator: certificate.NewKeyFromSeed([32]byte{0xad})}
	for owner := range MaxOwners {
		for epoch := 1; epoch <= MaxEpochs; epoch++ {
			seed := [32]byte{1, byte(owner), byte(epoch)}
			key, name := certificate.NewKeyFromSeed(seed), fmt.Sprintf("manager-%d", owner)
			public := key.Public()
			table.keys[owner][epoch] = key
			table.identities[owner][epoch] = &api.Manager{Name: name, Address: name + ".invalid:1", SigningKey: public[:], SealingKey: deriveSealingKey(seed)}
		}
	}
	administrator := table.administrator.Public()
	table.genesis = lo.Must(certificate.NewTrust(api.Encode(&api.Genesis{
		FormatVersion: certificate.GenesisVersion, Managers: table.buildManagerSet(1, GenesisOwners),
		Administrators: []*api.Administrator{{Name: "admin", Key: administrator[:]}}, RecoveryKey: deriveSealingKey([32]byte{2, 2}),
	})))
	return table
})

func (t *keyTable) buildManagerSet(epoch uint64, owners [certificate.ManagerCount]int) *api.ManagerSet {
	set := &api.ManagerSet{Epoch: epoch}
	for _, owner := range owners {
		set.Managers = append(set.Managers, t.identities[owner][epoch])
	}
	return set
}

// BuildManagerSet returns the set of epoch in which owners holds the owner of each manager index.
func BuildManagerSet(epoch uint64, owners [certificate.ManagerCount]int) *api.ManagerSet {
	return getKeyTable().buildManagerSet(epoch, owners)
}

// GetGenesis returns the trust chain of the test cluster in epoch 1.
func GetGenesis() *certificate.Trust { return getKeyTable().genesis }

// GetAdministratorKey returns the key of the only administrator in the genesis.
func GetAdministratorKey() *certificate.PrivateKey { return getKeyTable().administrator }

// GetSigningKey returns the private key of a member of a set from BuildManagerSet, or nil.
func GetSigningKey(manager *api.Manager) *certificate.PrivateKey {
	for owner, identities := range getKeyTable().identities {
		for epoch, identity := range identities {
			if bytes.Equal(identity.GetSigningKey(), manager.SigningKey) {
				return getKeyTable().keys[owner][epoch]
			}
		}
	}
	return nil
}

// NewSigner returns the signer of manager index in managers, whose set comes from BuildManagerSet.
func NewSigner(scheme consensus.Scheme, managers *certificate.Managers, index int) *consensus.Signer {
	return &consensus.Signer{Scheme: scheme, Managers: managers, Index: index, Key: GetSigningKey(managers.Set().Managers[index])}
}

// NewGenesisSigner returns the signer of manager index in epoch 1.
func NewGenesisSigner(scheme consensus.Scheme, index int) *consensus.Signer {
	return NewSigner(scheme, GetGenesis().Current(), index)
}

// KeyDirectory implements node.KeyDirectory in memory, with the keys of Owner. Its changes are atomic.
type KeyDirectory struct {
	Owner int
	Trust *certificate.Trust
	// BeforeWrite is optional. It is called before each change, which fails if it returns an error.
	BeforeWrite func() error
	// OldestEpoch is that of the oldest key that is not erased.
	OldestEpoch uint64
}

func (k *KeyDirectory) applyChange(change func()) error {
	if k.BeforeWrite != nil {
		if err := k.BeforeWrite(); err != nil {
			return err
		}
	}
	change()
	return nil
}

// LoadTrust implements node.KeyDirectory.
func (k *KeyDirectory) LoadTrust() (*certificate.Trust, error) { return k.Trust, nil }

// SaveTrust implements node.KeyDirectory.
func (k *KeyDirectory) SaveTrust(trust *certificate.Trust) error {
	return k.applyChange(func() { k.Trust = trust })
}

// FindSigningKey implements node.KeyDirectory.
func (k *KeyDirectory) FindSigningKey(set *api.ManagerSet) (int, *certificate.PrivateKey) {
	for index, manager := range set.Managers {
		if set.Epoch >= k.OldestEpoch && bytes.Equal(manager.SigningKey, getKeyTable().identities[k.Owner][set.Epoch].SigningKey) {
			return index, getKeyTable().keys[k.Owner][set.Epoch]
		}
	}
	return -1, nil
}

// EraseOldKeys implements node.KeyDirectory.
func (k *KeyDirectory) EraseOldKeys(set *api.ManagerSet) error {
	return k.applyChange(func() { k.OldestEpoch = set.Epoch })
}

// Directory implements node.KeyDirectory.
func (*KeyDirectory) Directory() string { return KeyDirectoryPath }
