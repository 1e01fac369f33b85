package logcollector

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/wire/tasklog"
)

func openFile(t *testing.T, path string, flags int) *os.File {
	file := lo.Must(os.OpenFile(path, flags|os.O_CREATE, logMode))
	t.Cleanup(func() { _ = file.Close() })
	return file
}

// startBlockedCollector returns once a collector whose container has been removed fails to write "last". The read-only log stands for a full disk.
func startBlockedCollector(t *testing.T, slotsPath string) (log *os.File, removalChecks chan time.Time, exited chan struct{}) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "log"), []byte("first\n"), logMode))
	files := collectorFiles{
		log: openFile(t, filepath.Join(directory, "log"), os.O_RDONLY), state: openFile(t, filepath.Join(directory, "state"), os.O_RDWR), slots: openFile(t, slotsPath, os.O_RDWR),
	}
	require.NoError(t, os.Remove(files.state.Name()))
	removalChecks, exited = make(chan time.Time), make(chan struct{})
	go func() {
		collectOutput(strings.NewReader("last\n"), files, true, removalChecks)
		_, _ = files.log.Close(), files.slots.Close()
		close(exited)
	}()
	require.Eventually(t, func() bool { return CheckLog(files.log.Name()) != nil }, time.Minute, time.Millisecond)
	return files.log, removalChecks, exited
}

// requireRunning uses two checks, because the receipt of the second shows that the first has not ended the collector.
func requireRunning(t *testing.T, removalChecks chan time.Time, exited chan struct{}) {
	for range 2 {
		select {
		case removalChecks <- time.Time{}:
		case <-exited:
			require.Fail(t, "the collector has exited with unwritten output")
		}
	}
}

func TestUnwrittenOutputOutlastsTheRemovalOfTheContainer(t *testing.T) {
	log, removalChecks, exited := startBlockedCollector(t, filepath.Join(t.TempDir(), "slots"))
	descriptor := int(log.Fd())
	requireRunning(t, removalChecks, exited)
	require.ErrorIs(t, CheckLog(log.Name()), ErrIncomplete)
	require.NoError(t, unix.Dup3(int(openFile(t, log.Name(), os.O_RDWR|os.O_APPEND).Fd()), descriptor, unix.O_CLOEXEC))
	<-exited
	require.Regexp(t, `^first\n\S+ last\n$`, string(lo.Must(os.ReadFile(log.Name()))))
}

func TestCollectorWithoutASlotLeavesAGap(t *testing.T) {
	slotsPath := filepath.Join(t.TempDir(), "slots")
	for range maxWaitingCollectors - 1 {
		require.True(t, acquireSlot(openFile(t, slotsPath, os.O_RDWR)))
	}
	waitingLog, waitingChecks, waitingExited := startBlockedCollector(t, slotsPath)
	requireRunning(t, waitingChecks, waitingExited)

	log, removalChecks, exited := startBlockedCollector(t, slotsPath)
	removalChecks <- time.Time{}
	<-exited
	for range 2 {
		require.NoError(t, CheckLog(log.Name()))
		require.Equal(t, "first\n"+tasklog.GapLine+"\n", string(lo.Must(os.ReadFile(log.Name()))))
	}

	require.NoError(t, os.Remove(waitingLog.Name()))
	select {
	case waitingChecks <- time.Time{}:
	case <-waitingExited:
	}
	<-waitingExited
}
