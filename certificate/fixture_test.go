package certificate_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func newKey(epoch uint64, index int) *certificate.PrivateKey {
	return certificate.NewKeyFromSeed([certificate.SeedSize]byte{byte(epoch), byte(index)})
}

func newManagerSet(epoch uint64) *api.ManagerSet {
	set := &api.ManagerSet{Epoch: epoch}
	for index := range certificate.ManagerCount {
		key := newKey(epoch, index).Public()
		set.Managers = append(set.Managers, &api.Manager{
			Name: fmt.Sprint("m", index), Address: fmt.Sprint("127.0.0.1:", index+1), SigningKey: key[:], SealingKey: []byte{byte(index)},
		})
	}
	return set
}

// newTrust returns a cluster in epoch 1. All clusters have the same keys, and nonce gives each its own ID.
func newTrust(t testing.TB, nonce string) *certificate.Trust {
	t.Helper()
	trust, err := certificate.NewTrust(api.Encode(&api.Genesis{
		FormatVersion: certificate.GenesisVersion, Managers: newManagerSet(1), Nonce: []byte(nonce),
	}))
	require.NoError(t, err)
	return trust
}

func newCheckpoint(managers *certificate.Managers) certificate.Checkpoint {
	return certificate.Checkpoint{
		ClusterID: managers.ClusterID(), Epoch: managers.Epoch(), View: 9, Height: 7, BlockHash: certificate.Hash{1},
		ParentHash: certificate.Hash{2}, StateHash: certificate.Hash{3}, AssignmentsRoot: certificate.Hash{4}, ResultsRoot: certificate.Hash{5},
	}
}

func signVote(managers *certificate.Managers, signer int, checkpoint []byte) *api.Signature {
	return &api.Signature{
		Signer: uint32(signer), Signature: newKey(managers.Epoch(), signer).Sign(managers.Scope(certificate.DomainBlockVote), checkpoint),
	}
}

func signCommit(managers *certificate.Managers, checkpoint certificate.Checkpoint, signers ...int) *api.CommitCertificate {
	commit := &api.CommitCertificate{Checkpoint: checkpoint.Encode()}
	for _, signer := range signers {
		commit.Signatures = append(commit.Signatures, signVote(managers, signer, commit.Checkpoint))
	}
	return commit
}

func signReconfiguration(managers *certificate.Managers, next *api.ManagerSet) *api.Reconfiguration {
	checkpoint := newCheckpoint(managers)
	checkpoint.NextManagersHash = certificate.HashManagerSet(next)
	return &api.Reconfiguration{Certificate: signCommit(managers, checkpoint, 0, 1, 3), NextManagers: next}
}

// extendTrust returns trust after count reconfigurations.
func extendTrust(t testing.TB, trust *certificate.Trust, count int) *certificate.Trust {
	t.Helper()
	for range count {
		var err error
		if trust, err = trust.Extend(signReconfiguration(trust.Current(), newManagerSet(trust.Current().Epoch()+1))); err != nil {
			t.Fatal(err)
		}
	}
	return trust
}

func newResult(index int) *api.Result {
	return &api.Result{CommandId: []byte{byte(index)}, Message: "done", Height: 7, Index: uint32(index)}
}

// signReceipt returns the receipt of result 2 of 5, in a block that committed through its grandchild.
func signReceipt(managers *certificate.Managers) *api.Receipt {
	var results [][]byte
	for index := range 5 {
		results = append(results, api.Encode(newResult(index)))
	}
	tree, checkpoint, proof := certificate.NewMerkleTree(results), newCheckpoint(managers), &api.CheckpointProof{}
	checkpoint.ResultsRoot = tree.Root()
	for range 2 {
		proof.Ancestors = append(proof.Ancestors, checkpoint.Encode())
		checkpoint.ParentHash, checkpoint.ResultsRoot = checkpoint.Hash(), certificate.Hash{}
		checkpoint.View++
		checkpoint.Height++
	}
	proof.Certificate = signCommit(managers, checkpoint, 0, 1, 3)
	return &api.Receipt{Result: results[2], Path: tree.Prove(2), Checkpoint: proof}
}
