package orchestrator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharedPluginVolumeIsRequiredOnceATaskHasRun(t *testing.T) {
	s := newContainerSimulation(t, 2)
	deviceText := `source: "files" volume_options {key: "device" value: ":/files"} volume_options {key: "type" value: "nfs"}`
	s.deployTogether(makeMountingSpec("old", 1, deviceText, networkText))
	require.Zero(t, s.getSlotTask("old", 1).RequiredVolumeMask)
	s.removeNamedService("old")
	s.deployTogether(makeMountingSpec("new", 1, deviceText, networkText))
	require.EqualValues(t, 0b10, s.getSlotTask("new", 1).RequiredVolumeMask)

	s.removeNamedService("new")
	s.runUntilSettled()
	require.NoError(t, s.tryRemoveVolume("archive", 0, 0))
	s.deployTogether(makeMountingSpec("db", 1, networkText))
	require.Zero(t, s.getSlotTask("db", 1).RequiredVolumeMask)
}
