package oracle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestGlobalTaskFindsItsDataOnAStoreWhoseKeyTheBackupLacks(t *testing.T) {
	var transcript bytes.Buffer
	violation := runGuarded(profile{level: 4, raisesLevel: true, workerCount: 2}, NewStatistics(), &transcript, func(w *world) {
		s, spec, m := scenario{w}, buildSpec("a", namedTarget), w.machines[0]
		setMode(spec, true, false, 0)
		s.deploy(spec)
		m.isUnreachable = true
		require.True(t, w.raiseLevel().isApplied())
		require.Equal(t, uint32(api.VolumeObjectsFeatureLevel), w.cluster.state.ActiveFeatureLevel())
		w.takeBackup()
		m.isUnreachable = false
		s.wait()
		w.restoreBackup()
		w.submitWorkerRemoval("w1", false)
		w.joinMachine(m, "w1")
		s.wait()
		require.True(t, isApplied(w.submitCommand(&api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: &api.FinishRestore{}}})))
		s.wait()
	})
	require.Nil(t, violation, "%s", &transcript)
}
