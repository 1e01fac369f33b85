package linktest

import (
	"crypto/ecdh"
	"crypto/hpke"
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Epoch is a trust chain with the private keys of its newest manager set. It is immutable.
type Epoch struct {
	Trust       *certificate.Trust
	SigningKeys [certificate.ManagerCount]*certificate.PrivateKey
	SealingKeys [certificate.ManagerCount]hpke.PrivateKey
	RecoveryKey hpke.PrivateKey
}

// NewEpoch returns the first epoch of a new cluster. Manager i is named "m<i>", and has the address "m<i>:1".
func NewEpoch(t testing.TB) *Epoch {
	epoch := &Epoch{RecoveryKey: generateSealingKey(t)}
	genesis := &api.Genesis{
		FormatVersion: certificate.GenesisVersion,
		Managers:      epoch.generateSet(t, 1, []string{"m0", "m1", "m2", "m3"}),
		RecoveryKey:   epoch.RecoveryKey.PublicKey().Bytes(),
	}
	var err error
	if epoch.Trust, err = certificate.NewTrust(api.Encode(genesis)); err != nil {
		t.Fatal(err)
	}
	return epoch
}

func generateSealingKey(t testing.TB) hpke.PrivateKey {
	key, err := hpke.DHKEM(ecdh.X25519()).GenerateKey()
	if err != nil {
		t.Fatal(err)
	}
	return key
}

func (e *Epoch) generateSet(t testing.TB, number uint64, names []string) *api.ManagerSet {
	set := &api.ManagerSet{Epoch: number}
	for index, name := range names {
		e.SigningKeys[index], e.SealingKeys[index] = certificate.GenerateKey(), generateSealingKey(t)
		signingKey := e.SigningKeys[index].Public()
		set.Managers = append(set.Managers, &api.Manager{
			Name: name, Address: name + ":1", SigningKey: signingKey[:], SealingKey: e.SealingKeys[index].PublicKey().Bytes(),
		})
	}
	return set
}

// GetAddress returns the address of manager index.
func (e *Epoch) GetAddress(index int) string { return e.Trust.Current().Set().Managers[index].Address }

// Certify sets the cluster and the epoch of checkpoint, and returns it with the block votes of signers.
func (e *Epoch) Certify(checkpoint certificate.Checkpoint, signers ...int) *api.CommitCertificate {
	managers := e.Trust.Current()
	checkpoint.ClusterID, checkpoint.Epoch = managers.ClusterID(), managers.Epoch()
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode()}
	for _, signer := range signers {
		signature := e.SigningKeys[signer].Sign(managers.Scope(certificate.DomainBlockVote), commit.Checkpoint)
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: uint32(signer), Signature: signature})
	}
	return commit
}

// Replace returns the next epoch, in which manager index has a new name and address, and all four have new keys.
// The reconfiguration is certified at height.
func (e *Epoch) Replace(t testing.TB, index int, height uint64) *Epoch {
	number := e.Trust.Current().Epoch() + 1
	var names []string
	for _, manager := range e.Trust.Current().Set().Managers {
		names = append(names, manager.Name)
	}
	names[index] = fmt.Sprintf("m%d-epoch%d", index, number)
	next := &Epoch{RecoveryKey: e.RecoveryKey}
	set := next.generateSet(t, number, names)
	commit := e.Certify(certificate.Checkpoint{Height: height, NextManagersHash: certificate.HashManagerSet(set)}, 0, 1, 2)
	var err error
	if next.Trust, err = e.Trust.Extend(&api.Reconfiguration{Certificate: commit, NextManagers: set}); err != nil {
		t.Fatal(err)
	}
	return next
}
