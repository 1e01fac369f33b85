package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func TestRevokedAdministratorSignsNoSuccession(t *testing.T) {
	deriveKey := func(seed byte) *certificate.PrivateKey { return certificate.NewKeyFromSeed([32]byte{seed}) }
	encodeKey := func(seed byte) []byte { return new(deriveKey(seed).Public())[:] }
	genesis := &api.Genesis{
		FormatVersion: certificate.GenesisVersion, Managers: &api.ManagerSet{Epoch: 1}, RecoveryKey: encodeKey(8),
		Administrators: []*api.Administrator{{Name: "admin", Key: encodeKey(9)}},
	}
	for index := range byte(certificate.ManagerCount) {
		genesis.Managers.Managers = append(genesis.Managers.Managers, &api.Manager{SigningKey: encodeKey(index)})
	}
	trust, err := certificate.NewTrust(api.Encode(genesis))
	require.NoError(t, err)
	genesis.Nonce = []byte{1}
	successorID := certificate.HashGenesis(api.Encode(genesis))
	succession := &api.Succession{
		FormatVersion: certificate.SuccessionVersion, Trust: trust.Encode(), SuccessorGenesis: api.Encode(genesis),
		AdministratorSignature: deriveKey(9).Sign(certificate.Scope{Domain: certificate.DomainSuccession, ClusterID: trust.ClusterID()}, successorID[:]),
	}
	for index := range byte(2) {
		signature := deriveKey(index).Sign(trust.Current().Scope(certificate.DomainSuccession), successorID[:])
		succession.ManagerSignatures = append(succession.ManagerSignatures, &api.Signature{Signer: uint32(index), Signature: signature})
	}
	directory, revoked := t.TempDir(), []uint32{0}
	verifyAfterRestart := func(claims ...[]uint32) error {
		var tracker revocations
		for index, claim := range claims {
			tracker.recordClaim(index, claim)
		}
		require.NoError(t, tracker.saveMarkers(directory, trust))
		_, err := tracker.verifySuccession(directory, trust, succession.CloneVT())
		return err
	}
	require.NoError(t, verifyAfterRestart(revoked))
	require.ErrorContains(t, verifyAfterRestart(revoked, revoked), `"admin" is no longer an administrator`)
	require.Error(t, verifyAfterRestart(nil, nil))
	require.NoError(t, verifyAfterRestart(nil, nil, nil))
}
