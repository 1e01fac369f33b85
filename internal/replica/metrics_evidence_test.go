package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link/linktest"
)

// describeFirstEpochEvidence returns the description of a node with evidence against manager 3 of epoch 1.
func describeFirstEpochEvidence(trust *certificate.Trust) *description {
	status := &api.ManagerStatus{Epoch: trust.Current().Epoch(), Evidence: [][]byte{api.Encode(&api.Evidence{Epoch: 1, Signer: 3})}}
	return &description{status: status, trust: trust, findReplacedIndex: func(uint64) (int, bool) { return 0, false }}
}

func TestManagerStaysProvenFaultyUntilItIsReplaced(t *testing.T) {
	first := linktest.NewEpoch(t)
	second := first.Replace(t, 0, 10)
	require.True(t, describeFirstEpochEvidence(first.Trust).isProvenFaulty(3))
	require.True(t, describeFirstEpochEvidence(second.Trust).isProvenFaulty(3))
	require.False(t, describeFirstEpochEvidence(second.Trust).isProvenFaulty(2))
	require.False(t, describeFirstEpochEvidence(second.Replace(t, 3, 20).Trust).isProvenFaulty(3))
}

func TestManagerStaysProvenFaultyAfterAnotherIsReplacedInPlace(t *testing.T) {
	first := linktest.NewEpoch(t)
	set := first.Replace(t, 0, 10).Trust.Current().Set().CloneVT()
	for index, manager := range first.Trust.Current().Set().Managers {
		set.Managers[index].Name, set.Managers[index].Address = manager.Name, manager.Address
	}
	commit := first.Certify(certificate.Checkpoint{Height: 10, NextManagersHash: certificate.HashManagerSet(set)}, 0, 1, 2)
	trust, err := first.Trust.Extend(&api.Reconfiguration{Certificate: commit, NextManagers: set})
	require.NoError(t, err)
	described := describeFirstEpochEvidence(trust)
	for replacedIndex, expected := range map[int]bool{0: true, 3: false} {
		described.findReplacedIndex = func(epoch uint64) (int, bool) { return replacedIndex, epoch == 2 }
		require.Equal(t, expected, described.isProvenFaulty(3), "after the replacement of manager %d", replacedIndex)
	}
}
