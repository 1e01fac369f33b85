package docker

import (
	"os"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// An agent of release 0.5.0 saves the record without HasLogServer.
func TestRunningCollectorOwnsTheLogWhateverTheRecordSays(t *testing.T) {
	d := &Driver{config: Config{Directory: t.TempDir()}}
	adopted := &task{containerID: "container"}
	require.NoError(t, os.Mkdir(d.getStateDirectory(), 0o700))
	state := lo.Must(os.Create(d.getStatePath(adopted.containerID, collectorFile)))
	defer state.Close()
	require.NoError(t, unix.Flock(int(state.Fd()), unix.LOCK_EX))
	require.True(t, lo.Must(d.checkCollector(t.Context(), adopted, false)))
}
