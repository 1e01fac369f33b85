package docker

import (
	"testing"

	"github.com/google/renameio/v2"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestAdoptionKeepsARecordThatIsBeingWritten(t *testing.T) {
	e := newFakeEngine(t)
	c := e.launchTask(createTask(1))
	pending := lo.Must(renameio.NewPendingFile(e.getStatePath(c.id, recordFile), renameio.WithTempDir(e.getStateDirectory())))
	e.restartAgent()
	require.NoError(t, pending.CloseAtomicallyReplace())
}
