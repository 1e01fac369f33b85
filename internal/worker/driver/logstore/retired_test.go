package logstore

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/worker/driver"
)

func retireLog(t *testing.T, s *Store, service string, taskID uint64, size int64, age time.Duration) {
	path := s.GetPath(service, taskID)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	require.NoError(t, os.Truncate(path, size))
	require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
	require.NoError(t, s.Retire(driver.Identity{Service: service, ID: taskID}))
}

func readLog(s *Store, service string, taskID uint64) string {
	data, _ := lo.Must2(s.Read(service, taskID, 0, MaxLogBytes))
	return string(data)
}

func TestLogsOfPastServicesDoNotDisplaceRecentOnes(t *testing.T) {
	s := lo.Must(Open(t.TempDir(), nil))
	for index := range uint64(MaxRetiredLogs) {
		retireLog(t, s, fmt.Sprint("job", index), index, 10, 2*maxProtectedAge)
	}
	for index := range uint64(10) {
		retireLog(t, s, "web", MaxRetiredLogs+index, 2<<20, 0)
	}
	for index := range uint64(10) {
		require.Equal(t, 2<<20, len(readLog(s, "web", MaxRetiredLogs+index))) //nolint:testifylint // Len would print the log.
	}
	require.Len(t, lo.Must(os.ReadDir(s.directory)), MaxRetiredLogs)
}

func TestDisplacedOutputLeavesAGap(t *testing.T) {
	s := lo.Must(Open(t.TempDir(), nil))
	const logCount = maxRetiredBytes/(MaxLogBytes/2) + 1
	for index := range uint64(logCount - 1) {
		retireLog(t, s, fmt.Sprint("job", index), index, MaxLogBytes/2, 0)
	}
	retireLog(t, s, "web", logCount, MaxLogBytes, 0)
	require.Equal(t, MaxLogBytes, len(readLog(s, "web", logCount))) //nolint:testifylint // Len would print the log.
	require.Equal(t, tasklog.GapLine+"\n", readLog(s, "job0", 0))
}
