package oracle

import (
	"maps"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
)

// backup is a snapshot with what the oracle knew at its time.
type backup struct {
	snapshot        []byte
	decisions       decisions
	revisions       map[revisionKey]*api.ServiceSpec
	omittedServices map[string]bool
}

func (w *world) takeBackup() outcome {
	w.logStep("! backup")
	w.backup = &backup{
		snapshot: w.cluster.encodeSnapshot(), decisions: w.ledger.clone(),
		revisions: maps.Clone(w.revisions), omittedServices: maps.Clone(w.omittedServices),
	}
	return outcomeApplied
}

// restoreBackup moves all workers to a cluster that starts from the backup. The ledger still expects the newest data.
func (w *world) restoreBackup() outcome {
	if w.backup == nil || w.awaitsRaise {
		return outcomeSkipped
	}
	w.logStep("! restore")
	w.registerTasks()
	w.cluster.restoreBackup(w.backup.snapshot, state.FeatureLevel)
	w.ledger.decisions, w.revisions, w.omittedServices = w.backup.decisions.clone(), maps.Clone(w.backup.revisions), maps.Clone(w.backup.omittedServices)
	for name := range w.ledger.unusedSelections {
		delete(w.ledger.expected, name)
	}
	clear(w.ledger.unusedSelections)
	for _, m := range w.machines {
		m.disconnect()
	}
	if w.drawEvent(0.15) {
		w.injectFault("a compromised agent activates all its markers", (*machine).activateMarkers)
	}
	for _, t := range w.tasks {
		if w.cluster.state.Fleet().HasTask(t.id) {
			t.assignedAt = w.ledger.advanceClock()
		}
	}
	w.refreshServices()
	return outcomeApplied
}

// finishRestore does what the manual asks before "restore finish": each machine either reports its markers, or is off.
// lossProbability is how often the operator gives up a machine that is silent or unknown to the cluster.
func (w *world) finishRestore(lossProbability float64) outcome {
	if !w.cluster.getVolumeStatus().GetIsRestoring() {
		return outcomeSkipped
	}
	for _, m := range w.machines {
		switch isEnrolled := w.isEnrolled(m); {
		case isEnrolled && !m.isOff && !m.isUnreachable:
		case w.drawEvent(lossProbability):
			w.abandonMachine(m)
		case isEnrolled:
			w.logStep("! %v returns", m)
			m.isOff, m.isUnreachable = false, false
		default:
			w.joinMachine(m, w.findFreeWorkerName(m.workerName))
		}
	}
	w.releaseUnreported(func(d *directory) bool { return d.hasLostMarker })
	finish := &api.FinishRestore{}
	for _, worker := range w.cluster.listWorkers() {
		m := w.findMachineByKey(worker.Spec.Key)
		if m == nil && w.drawEvent(1-lossProbability) {
			// The machine has joined again since the backup, so its earlier identity never reports.
			w.runRounds(2, fullPace)
			w.submitCommand(&api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: worker.Spec.Name, Force: true}}})
		} else if m == nil || m.isOff {
			finish.WithoutWorkers = append(finish.WithoutWorkers, worker.Spec.Name)
		}
	}
	var result *api.Result
	for attempt := 0; attempt < 3 && !isApplied(result); attempt++ {
		// The first attempt can precede the inventories, which the cluster must then await.
		w.runRounds(attempt*4, fullPace)
		result = w.submitCommand(&api.Operation{Kind: &api.Operation_FinishRestore{FinishRestore: finish}})
	}
	if isApplied(result) {
		w.checkLostInstances()
	}
	return classifyResult(result)
}

// abandonMachine turns off m. The operator accepts the loss of what it has received since the backup.
func (w *world) abandonMachine(m *machine) {
	w.logStep("! %v is turned off and given up", m)
	m.turnOff()
	w.releaseUnreported(func(d *directory) bool { return d.storeID == m.storeID })
}

// releaseUnreported gives up the directories for which no marker will be reported, unless the restored cluster names them.
func (w *world) releaseUnreported(isUnreported func(*directory) bool) {
	instances := w.cluster.listInstances()
	for _, name := range w.ledger.listExpectations(func(_ instanceName, d *directory) bool { return isUnreported(d) }) {
		if d := w.ledger.expected[name]; d != nil && !slices.ContainsFunc(instances, func(instance *api.VolumeInstanceInfo) bool {
			current, _ := instance.SplitCopies()
			return current != nil && w.getInstanceName(instance) == name && w.findDirectory(current) == d
		}) {
			w.ledger.releaseInstance(name, d.storeID)
		}
	}
}

// checkLostInstances requires that each lost instance lists its newest data if that is on a running machine, and usually selects it.
func (w *world) checkLostInstances() {
	for range maxQuietRounds {
		if w.cluster.getVolumeStatus().GetIsConverting() {
			w.runRound(fullPace)
		}
	}
	for _, instance := range w.cluster.listInstances() {
		name := w.getInstanceName(instance)
		expected := w.ledger.expected[name]
		if instance.State != api.InstanceState_INSTANCE_STATE_LOST || expected == nil || expected.isDestroyed || !expected.hasData {
			continue
		}
		w.statistics.countEvent("instances with data that a restore has made lost")
		newest, m := w.findNewestCopy(instance), w.machines[expected.storeID-1]
		isMarked := slices.ContainsFunc(m.listCopyIDs(), func(copyID uint64) bool {
			return m.findCopyDirectory(copyID) == expected && m.copies[copyID].marksInstance(name)
		})
		// Another instance lists the data if the volume's name has been used again for another source, or if the store had no key.
		isListed := slices.ContainsFunc(w.cluster.listInstances(), func(other *api.VolumeInstanceInfo) bool {
			isSameName := w.getInstanceName(other) == name || strings.HasPrefix(other.Volume, name.volume+"@")
			return isSameName && slices.ContainsFunc(other.Copies, func(info *api.VolumeCopyInfo) bool { return w.findDirectory(info) == expected })
		})
		if !isListed && isMarked && !m.isOff {
			reportViolation(UnreachableData, "%v does not list %v", name, expected)
		}
		if newest != nil && w.drawEvent(retryProbability) {
			w.submitSelect(instance.Volume, instance.Number, newest.Id)
		}
	}
}

func (m *machine) activateMarkers() {
	for _, stored := range m.copies {
		stored.marker = stored.marker.CloneVT()
		stored.marker.IsActive = true
	}
}

func (c *storedCopy) marksInstance(name instanceName) bool {
	for _, volume := range c.marker.Volumes {
		if volume.Definition.Name == name.volume && slices.Contains(volume.Numbers, uint32(max(name.number, 0))) {
			return true
		}
	}
	return false
}
