package orchestrator

import (
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
)

// submitTransferCommand passes the volume to a new name of the database while the previous service still exists, or runs a command
// on that service. It reports whether the history's other commands must be skipped, which they are until that service is removed.
func (h *volumeHistory) submitTransferCommand(o *Orchestrator) bool {
	if h.previousDatabase != nil {
		h.continueTransfer(o)
		return true
	}
	hasVolume := slices.Contains(h.db.Task.Container.Mounts, h.mount)
	if !h.hasTransfers || o.store.IsBelowLevel4() || h.db.Global || !hasVolume || h.random.IntN(4) > 0 {
		return false
	}
	previous := h.db.CloneVT()
	kind := pickOne(h.random, "no removal", "scale to 0", "drop mount", "drop mount and fail")
	if kind == "no removal" && isShared(h.mount) {
		// A new service shares such a volume with a running one.
		return false
	}
	switch kind {
	case "scale to 0":
		h.submitScale(o, previous.Name, 0)
	case "drop mount", "drop mount and fail":
		if previous.Task.Container.Mounts = nil; kind == "drop mount and fail" {
			previous.Task.Image = "db:missing"
		}
		h.submitDeploy(o, previous)
	}
	for h.db.Name == previous.Name {
		h.db.Name = pickOne(h.random, "db", "db2", "db3")
	}
	h.logf("transfer from %s to %s: %s", previous.Name, h.db.Name, kind)
	h.previousDatabase = previous
	h.wasPreviousRunning = slices.ContainsFunc(h.oracle.processes, func(p *volumeProcess) bool {
		t := o.store.FindTask(p.id)
		return t != nil && t.Template.ServiceID == o.store.LookUpService(previous.Name).ID && p.volume != "" && p.isRunning()
	})
	h.deployDatabase(o, "good")
	return true
}

func (h *volumeHistory) continueTransfer(o *Orchestrator) {
	previous, command := h.previousDatabase, pickOne(h.random, "roll back", "scale up", "remove")
	h.logf("%s %s", command, previous.Name)
	switch {
	case command == "remove":
		h.finishTransfer(o)
	case command == "roll back" && previous.Task.Container.Mounts == nil:
		_, err := o.RollbackService(h.nextCommandID(), &api.RollbackService{Name: previous.Name}, h.resolveSecret)
		h.logf("%v", err)
	case command == "scale up" && (h.wasPreviousRunning || !isShared(h.mount)):
		// A service that has never written a shared volume is a new user of it.
		h.submitScale(o, previous.Name, 1)
	}
}

func (h *volumeHistory) finishTransfer(o *Orchestrator) {
	if h.previousDatabase != nil {
		h.requireNoError(o.RemoveService(h.nextCommandID(), &api.RemoveService{Name: h.previousDatabase.Name}))
		h.previousDatabase = nil
	}
}

// These seeds are beyond the default count. The first two rename a database with a host path without removing it. The others
// add a slot to a service whose volumes for each slot begin above slot 1, except that 7329 creates a global service again,
// and 90151 returns to earlier names after a job.
func TestRecordedHistoriesWithTransfersKeepEachVolume(t *testing.T) {
	for _, seed := range []uint64{21754, 73359, 8323, 46337, 60448, 504, 1353, 9104, 7329, 90151} {
		h := newVolumeHistory(t, seed)
		h.hasTransfers = true
		if h.run(); len(h.oracle.violations) > 0 {
			t.Errorf("seed %d violates %v", seed, h.oracle.violations)
		}
	}
}
