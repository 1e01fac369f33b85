package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

func TestBackupProofMayBeTheEndOfThePreviousEpoch(t *testing.T) {
	first := linktest.NewEpoch(t)
	second := first.Replace(t, 1, 7)
	verifyCommit := func(trust *certificate.Trust, commit *api.CommitCertificate) error {
		_, err := (&backupHeader{Trust: trust, Proof: api.Encode(&api.CheckpointProof{Certificate: commit})}).verifyProof()
		return err
	}
	end := certificate.Checkpoint{Height: 7, NextManagersHash: certificate.HashManagerSet(second.Trust.Current().Set())}
	require.NoError(t, verifyCommit(second.Trust, first.Certify(end, 0, 1, 2)))
	require.Error(t, verifyCommit(second.Trust, first.Certify(end, 0, 1)))
	require.Error(t, verifyCommit(second.Trust, first.Certify(certificate.Checkpoint{Height: 6}, 0, 1, 2)))
	require.Error(t, verifyCommit(second.Replace(t, 2, 9).Trust, first.Certify(end, 0, 1, 2)))
}

func TestSalvageAtTheEndOfAnEpochNamesOnlyItsHeight(t *testing.T) {
	end := certificate.Checkpoint{Epoch: 1, View: 1, Height: 7, NextManagersHash: certificate.Hash{1}}
	base := salvageBase{verifiedCheckpoint: &verifiedCheckpoint{checkpoint: end}}
	require.Equal(t, []backupSource{{height: 7}}, listSalvageSources(base, managerVotes{}))
}
