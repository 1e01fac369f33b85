package guard

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestSharedDecoderSharesOnlyEqualAssignments(t *testing.T) {
	var decoder SharedDecoder
	decode := func(height uint64, specHash []byte) (UnverifiedUpdate, error) {
		checkpoint := certificate.Checkpoint{Height: height}
		return decoder.DecodeAssignmentUpdate(&workerpb.AssignmentUpdate{
			Assignment:  api.Encode(&workerpb.Assignment{Tasks: []*workerpb.AssignedTask{{Id: 1, SpecHash: specHash}, {Id: 2, SpecHash: specHash}}}),
			Certificate: &api.CommitCertificate{Checkpoint: checkpoint.Encode()},
		})
	}
	specHash, otherHash := bytes.Repeat([]byte{1}, 32), bytes.Repeat([]byte{2}, 32)
	first, err := decode(1, specHash)
	require.NoError(t, err)
	second, err := decode(2, specHash)
	require.NoError(t, err)
	require.Same(t, first.GetClaimedAssignment(), second.GetClaimedAssignment())
	require.Equal(t, uint64(2), second.checkpoint.Height)

	other, err := decode(2, otherHash)
	require.NoError(t, err)
	require.Equal(t, []certificate.Hash{certificate.Hash(otherHash)}, slices.Collect(other.ListClaimedSpecs()))
	for range 2 {
		_, err = decode(2, specHash[1:])
		require.ErrorContains(t, err, "spec hash of 31 bytes")
	}
}
