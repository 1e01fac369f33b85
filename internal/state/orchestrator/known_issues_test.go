package orchestrator

import (
	"testing"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestWorkerCannotHideACopyByReportingItsIDFirst(t *testing.T) {
	s := newRestoreSimulation(level4Reporter{t})
	s.deployAndSettle(makeMountingSpec("db", 1, namedText))
	s.backup = s.fleet
	s.beginRaise()
	s.reportStores()
	s.settleStores()
	s.fleet = s.backup
	s.removeNamedWorker("worker-0", true)
	// The machine of worker-0 has joined as worker-1, and worker-2 claims the same copy.
	s.backup, s.markers["worker-1"], s.markers["worker-2"] = s.fleet, s.markers["worker-0"], s.markers["worker-0"]
	s.restoreBackup()
	s.finishRestore("worker-1")
	s.applyVolumeUpdates(s.makeInventory("worker-1")...)
	copies := newReader(s.fleet).Query(&api.Query{Kind: api.QueryKind_QUERY_KIND_VOLUME_INSTANCES}, "").VolumeInstances[0].Copies
	isListed := lo.ContainsBy(copies, func(info *api.VolumeCopyInfo) bool { return info.Worker == "worker-1" })
	knownissue.ExpectFailure(t, "SEC-73", lo.Validate(isListed, "the copies are %v, expected one on worker-1", copies))
}
