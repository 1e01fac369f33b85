package query

import (
	"bytes"
	"crypto/sha256"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/statestore"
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
