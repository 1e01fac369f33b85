package driver_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/worker/driver"
)

func TestUnauthorizedStartRunsNothingAndCanBeRepeated(t *testing.T) {
	runOnAllDrivers(t, func(t *testing.T, f *fixture) {
		task := createTask(1, f.createSpec("wait"))
		task.IsAuthorized = func() bool { return false }
		require.NoError(t, f.Prepare(t.Context(), task))
		require.Equal(t, driver.Status{TaskID: 1}, f.Start(task))
		f.Remove(1)
		require.True(t, f.launchTask(1, task.Spec).Started)
	})
}
