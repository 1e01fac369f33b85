package query

import (
	"bytes"
	"context"
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
)

func TestBackupServesAnyOffsetWithoutAWritableDirectory(t *testing.T) {
	t.Setenv("TMPDIR", os.DevNull)
	source := managertest.NewChain(t).State
	var expected bytes.Buffer
	require.NoError(t, source.WriteSnapshot(&expected))
	digest, size := sha256.Sum256(expected.Bytes()), uint64(expected.Len())
	s := NewServer(Config{States: statestore.New()})
	defer s.Close()
	s.config.States.Publish(&statestore.Committed{State: source, Checkpoint: certificate.Checkpoint{Height: 1}})
	s.pinSource(pinID{height: 1}, nil, source)
	for _, offset := range []uint64{0, size, 100, 100, 0} {
		reply, err := s.ServeBackup(t.Context(), certificate.PublicKey{}, &api.BackupRequest{Height: 1, Offset: offset}, nil)
		require.NoError(t, err)
		require.Equal(t, digest[:], reply.Digest)
		require.Equal(t, size, reply.Size)
		require.Equal(t, expected.Bytes()[offset:], reply.Chunk, "offset %d", offset)
	}
	_, err := s.ServeBackup(t.Context(), certificate.PublicKey{}, &api.BackupRequest{Height: 1, Offset: size + 1}, nil)
	require.ErrorContains(t, err, "is beyond")
}

// countingSalvager counts the states that it has provided.
type countingSalvager struct {
	Salvager
	state     *state.State
	openCount int
}

func (s *countingSalvager) SalvageState(context.Context, []*api.VotedBlock) (*state.State, error) {
	s.openCount++
	return s.state, nil
}

func TestOverlappingBackupsOfOneKeyOpenEachSnapshotOnce(t *testing.T) {
	const backupCount = 3
	s, salvager := NewServer(Config{States: statestore.New()}), &countingSalvager{state: managertest.NewChain(t).State}
	defer s.Close()
	for index := range uint64(2 * backupCount) {
		request := &api.BackupRequest{SalvagedBlocks: []*api.VotedBlock{{Height: index % backupCount}}, DigestOnly: index < backupCount}
		_, err := s.ServeBackup(t.Context(), certificate.PublicKey{}, request, salvager)
		require.NoError(t, err)
	}
	require.Equal(t, backupCount, salvager.openCount)
}
