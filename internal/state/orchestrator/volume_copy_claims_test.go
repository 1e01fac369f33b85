package orchestrator

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestWorkerCannotHideACopyByReportingItsIDFirst(t *testing.T) {
	for name, test := range map[string]struct {
		// lateWorker misses the restore.
		lateWorker, removedWorker, expectedWorker string
	}{
		"the first claim is false":       {"worker-1", "worker-2", "worker-1"},
		"the late claim is false":        {"worker-2", "worker-2", "worker-1"},
		"both precede the finish":        {"", "worker-1", "worker-2"},
		"both precede it, in this order": {"", "worker-2", "worker-1"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newRestoreSimulation(level4Reporter{t})
			s.deployAndSettle(makeMountingSpec("db", 1, namedText))
			s.backup = s.fleet
			s.beginRaise()
			s.reportStores()
			s.settleStores()
			s.fleet = s.backup
			s.removeNamedWorker("worker-0", true)
			// The machine of worker-0 has joined as one of these workers, and the other claims the same copy.
			s.backup, s.markers["worker-1"], s.markers["worker-2"] = s.fleet, s.markers["worker-0"], lo.Assign(s.markers["worker-0"])
			s.restoreBackup()
			s.runUntil(10, func() bool { return !s.fleet.store.Catalog.IsMigrating })
			s.runBlock(func(o *Orchestrator) { o.RaiseFeatureLevel(6) })
			if s.finishRestore(lo.Compact([]string{test.lateWorker})...); test.lateWorker != "" {
				s.applyVolumeUpdates(s.makeInventory(test.lateWorker)...)
			}
			s.fleet = lo.Must(reloadFleet(s.fleet))
			listWorkers := func() []string {
				return lo.Map(s.getDataInstance().Copies, func(info *api.VolumeCopyInfo, _ int) string { return info.Worker })
			}
			require.ElementsMatch(t, []string{"worker-1", "worker-2"}, listWorkers())

			copyID := s.getDataInstance().CopyId
			s.requireRejection(s.trySelectVolume("data", 1, copyID), api.ResultCode_RESULT_CODE_CONFLICT, "both report copy")
			s.removeNamedWorker(test.removedWorker, true)
			require.Equal(t, []string{test.expectedWorker}, listWorkers())
			require.NoError(t, s.trySelectVolume("data", 1, copyID))
			s.settleStores()
			require.Equal(t, test.expectedWorker, s.getSlotWorker("db"))
		})
	}
}
