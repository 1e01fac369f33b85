package driver_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRestartedTaskContinuesItsLogAndKeepsItsImage(t *testing.T) {
	runOnExecutingDrivers(t, func(t *testing.T, f *fixture) {
		spec := f.createSpec("print=run", "exit=3")
		f.launchTask(1, spec)
		f.expectExit(1, 3, "")
		task := createTask(1, spec)
		task.IsRestart = true
		if getImageID := f.GetTraits().GetImageID; getImageID != nil {
			// The reference now names no image, and its registry is unreachable.
			task.Spec, task.ImageID = spec.CloneVT(), getImageID(1)
			task.Spec.Image, task.Spec.UnresolvedImage = "localhost:1/moved:1", true
		}
		f.Remove(1)
		require.NoError(t, f.Prepare(t.Context(), task))
		require.True(t, f.Start(task).Started)
		f.waitUntil("the output of both runs", func() bool { return strings.Count(f.readOutput(1), "run\n") == 2 })
	})
}
