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
	pending := lo.Must(renameio.NewPendingFile(e.getMarkerPath(c.id, markerStarted), renameio.WithTempDir(e.getMarkerDirectory())))
	e.restartAgent()
	require.NoError(t, pending.CloseAtomicallyReplace())
}
