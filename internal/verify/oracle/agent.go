package oracle

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// The simulated agent follows the contract in package workerpb, and starts a task only after the exit of an earlier one in the
// same slot. It adds no other protection.

// finalAssignment is that of every removed worker.
var finalAssignment = &workerpb.Assignment{Removed: true}

// agentStatus is what an agent has sent to the managers.
type agentStatus struct {
	// assignment is the one on which the agent has acted.
	assignment    *workerpb.Assignment
	statusUpdates []*statepb.TaskStatusUpdate
	liveTaskIDs   []uint64
	// statesStore is false while an earlier identity of the machine has a process.
	statesStore   bool
	volumeUpdates []*statepb.VolumeUpdate
}

// pace holds the probabilities with which an agent performs each of its enabled actions in one round.
type pace struct{ action, stop float64 }

var fullPace = pace{action: 1, stop: 1}

func (w *world) drawEvent(probability float64) bool { return w.random.Float64() < probability }

func (w *world) runAgent(m *machine, p pace) {
	for _, t := range slices.Clone(m.processes) {
		if isFailing := t.spec.Task.Command[0] == crashingProgram && !w.isRepaired; (isFailing || t.spec.Job) && w.drawEvent(p.action/2) {
			w.logEvent("%v exits", t)
			if isFailing {
				m.endProcess(t, 1, false)
			} else {
				m.endProcess(t, 0, true)
			}
		}
	}
	if m.isOff || m.isUnreachable {
		return
	}
	if w.drawEvent(p.action) {
		m.assignment = w.findAssignment(m)
	}
	if m.assignment == nil {
		return
	}
	for _, t := range slices.Clone(m.processes) {
		if !isAssigned(m.assignment, t.id) && w.drawEvent(p.stop) {
			w.logEvent("%v stops", t)
			m.endProcess(t, 0, false)
		}
	}
	if w.canUseStore(m) {
		w.runMoves(m, p)
		w.executeOrders(m, p)
	}
	for _, assigned := range m.assignment.Tasks {
		if !m.statuses[assigned.Id].GetStarted() && !m.statuses[assigned.Id].GetExited() && w.drawEvent(p.action) {
			w.startTask(m, assigned)
		}
	}
	if w.drawEvent(p.action) {
		m.status = w.buildStatus(m)
	}
}

// findAssignment returns nil if the cluster has never had the key of m.
func (w *world) findAssignment(m *machine) *workerpb.Assignment {
	if w.isEnrolled(m) {
		return w.cluster.assignments[string(m.workerKey)]
	}
	if w.cluster.state.Fleet().IsRemovedWorker([32]byte(m.workerKey)) {
		return finalAssignment
	}
	return nil
}

func isAssigned(assignment *workerpb.Assignment, taskID uint64) bool {
	return slices.ContainsFunc(assignment.GetTasks(), func(assigned *workerpb.AssignedTask) bool { return assigned.Id == taskID })
}

func (m *machine) runsEarlierIdentity() bool {
	return slices.ContainsFunc(m.processes, func(t *task) bool { return !bytes.Equal(t.workerKey, m.workerKey) })
}

func (w *world) canUseStore(m *machine) bool {
	return m.assignment.RestoreId == 0 && !m.runsEarlierIdentity() && (len(m.assignment.StoreKey) == 0 || bytes.Equal(m.assignment.StoreKey, m.storeKey))
}

func findOrder(assignment *workerpb.Assignment, copyID uint64) *statepb.CopyOrder {
	for _, order := range assignment.CopyOrders {
		if order.Marker.CopyId == copyID {
			return order
		}
	}
	return nil
}

// getOutcome returns COPY_OUTCOME_UNSPECIFIED until the agent has attempted order.
func (m *machine) getOutcome(order *statepb.CopyOrder) statepb.CopyOutcome {
	if known := m.outcomes[order.Marker.CopyId]; order.EqualVT(known.order) {
		return known.outcome
	}
	return statepb.CopyOutcome_COPY_OUTCOME_UNSPECIFIED
}

func (w *world) executeOrders(m *machine, p pace) {
	for _, order := range m.assignment.CopyOrders {
		previous := m.getOutcome(order)
		if previous != statepb.CopyOutcome_COPY_OUTCOME_UNSPECIFIED && previous != statepb.CopyOutcome_COPY_OUTCOME_FAILED || !w.drawEvent(p.action) {
			continue
		}
		outcome := m.executeOrder(order, w.ledger.checkDeletion)
		m.outcomes[order.Marker.CopyId] = orderOutcome{order, outcome}
		if outcome != previous {
			w.statistics.countEvent("orders with " + outcome.String())
			w.logEvent("%v: %v: %v", m, printableOrder{order}, outcome)
		}
	}
}

func (w *world) startTask(m *machine, assigned *workerpb.AssignedTask) {
	if !w.pullImage(m, assigned.Service, assigned.Id) {
		return
	}
	if assigned.Held {
		m.statuses[assigned.Id] = &statepb.TaskStatusUpdate{TaskId: assigned.Id, Prepared: true}
		return
	}
	t := w.tasks[assigned.Id]
	if t.spec.Global {
		// The worker may have got another store since the assignment.
		t.slot = -m.storeID
	}
	mounts := listMounts(t.spec)
	if len(mounts) > 0 && (m.assignment.RestoreId != 0 || w.isAtLevel4() && m.runsEarlierIdentity()) {
		return
	}
	if slices.ContainsFunc(m.processes, func(other *task) bool {
		return other.spec.Name == assigned.Service && other.assigned.Slot == assigned.Slot && !isAssigned(m.assignment, other.id)
	}) {
		return
	}
	for _, copyID := range assigned.CopyIds {
		if copyID == 0 {
			continue
		}
		order := findOrder(m.assignment, copyID)
		if !w.canUseStore(m) || order != nil && m.getOutcome(order) != statepb.CopyOutcome_COPY_OUTCOME_DONE ||
			m.findCopyDirectory(copyID) == nil || !m.copies[copyID].marker.IsActive {
			return
		}
	}
	directories := make([]*directory, len(mounts))
	for index := range mounts {
		directories[index] = w.mountDirectory(m, t, assigned, index)
	}
	if slices.Contains(directories, nil) || t.spec.Task.Command[0] == missingProgram && !w.isRepaired {
		w.logEvent("%v fails to start", t)
		m.statuses[t.id] = &statepb.TaskStatusUpdate{TaskId: t.id, Exited: true, ExitCode: -1, Message: "cannot start"}
		return
	}
	t.directories = directories
	w.logEvent("%v starts on %v with %v", t, m, directories)
	w.recordStart(t)
	m.processes = append(m.processes, t)
	m.statuses[t.id] = &statepb.TaskStatusUpdate{TaskId: t.id, Prepared: m.statuses[t.id].GetPrepared(), Started: true, Healthy: true}
}

// mountDirectory returns the directory of the mount with index, or nil if the task must fail.
func (w *world) mountDirectory(m *machine, t *task, assigned *workerpb.AssignedTask, index int) *directory {
	mount := listMounts(t.spec)[index]
	if mount.Target == sharedTarget {
		return w.sharedDirectory
	}
	if index < len(assigned.CopyIds) && assigned.CopyIds[index] != 0 {
		return m.findCopyDirectory(assigned.CopyIds[index])
	}
	if !t.isFromLevel4 {
		reportViolation(BrokenContract, "%v has no copy for its local mount at %s", t, mount.Target)
	}
	name := m.getEngineName(t, mount)
	if m.engineVolumes[name] == nil && assigned.RequiredVolumeMask&(1<<index) == 0 {
		m.createEngineVolume(name)
	}
	return m.engineVolumes[name]
}

func (w *world) buildStatus(m *machine) *agentStatus {
	status := &agentStatus{assignment: m.assignment, statesStore: !w.isAtLevel4() && !m.runsEarlierIdentity()}
	hasUnassignedProcess := false
	for _, t := range m.processes {
		status.liveTaskIDs = append(status.liveTaskIDs, t.id)
		if !isAssigned(m.assignment, t.id) {
			hasUnassignedProcess = true
			status.statusUpdates = append(status.statusUpdates, m.statuses[t.id])
		}
	}
	for _, assigned := range m.assignment.Tasks {
		if update := m.statuses[assigned.Id]; update != nil {
			status.statusUpdates = append(status.statusUpdates, update)
		}
	}
	if m.assignment.RestoreId != 0 && !hasUnassignedProcess {
		status.volumeUpdates = m.listInventory()
	} else if w.canUseStore(m) {
		status.volumeUpdates = append(m.listOutcomes(), m.listMoveUpdates()...)
	}
	for _, update := range status.volumeUpdates {
		update.StoreKeyPrefix = binary.BigEndian.Uint64(m.storeKey)
	}
	return status
}

func (m *machine) listInventory() (updates []*statepb.VolumeUpdate) {
	for _, copyID := range m.listCopyIDs() {
		update := &statepb.VolumeUpdate{
			RestoreId: m.assignment.RestoreId, CopyId: copyID, Marker: m.copies[copyID].marker, Outcome: statepb.CopyOutcome_COPY_OUTCOME_DONE,
		}
		if m.findCopyDirectory(copyID) == nil {
			update.Outcome = statepb.CopyOutcome_COPY_OUTCOME_MISSING
		}
		updates = append(updates, update)
	}
	return append(updates, &statepb.VolumeUpdate{RestoreId: m.assignment.RestoreId, MarkerCount: uint32(len(updates))})
}

// listOutcomes returns the outcomes of the orders, and the missing copies of the tasks that wait.
func (m *machine) listOutcomes() (updates []*statepb.VolumeUpdate) {
	addUpdate := func(copyID uint64, version uint32, outcome statepb.CopyOutcome) {
		update := &statepb.VolumeUpdate{CopyId: copyID, MarkerVersion: version, Outcome: outcome}
		if outcome != statepb.CopyOutcome_COPY_OUTCOME_DONE {
			update.Message = "simulated fault"
		}
		if !slices.ContainsFunc(updates, update.EqualVT) {
			updates = append(updates, update)
		}
	}
	for _, order := range m.assignment.CopyOrders {
		if outcome := m.getOutcome(order); outcome != statepb.CopyOutcome_COPY_OUTCOME_UNSPECIFIED {
			addUpdate(order.Marker.CopyId, order.Marker.Version, outcome)
		}
	}
	for _, assigned := range m.assignment.Tasks {
		for _, copyID := range assigned.CopyIds {
			if copyID != 0 && !m.statuses[assigned.Id].GetStarted() && m.findCopyDirectory(copyID) == nil && findOrder(m.assignment, copyID) == nil {
				addUpdate(copyID, 0, statepb.CopyOutcome_COPY_OUTCOME_MISSING)
			}
		}
	}
	return updates
}

// buildReport returns what the managers observe of all machines, without what the state already has.
func (w *world) buildReport() *statepb.Report {
	report, fleet := &statepb.Report{}, w.cluster.state.Fleet()
	for index, spec := range fleet.ListWorkers() {
		m := w.findMachineByKey(spec.Key)
		if isResponsive := m != nil && !m.isOff && !m.isUnreachable; !isResponsive && !fleet.IsWorkerDown(index) {
			report.UnresponsiveWorkers = append(report.UnresponsiveWorkers, index)
		} else if isResponsive && fleet.IsWorkerDown(index) {
			report.ResponsiveWorkers = append(report.ResponsiveWorkers, index)
		}
		if m != nil && m.status != nil {
			w.addWorkerStatus(report, index, m)
		}
	}
	w.addStoppedWorkers(report)
	return report
}

func (w *world) addWorkerStatus(report *statepb.Report, workerIndex uint32, m *machine) {
	s, fleet := w.cluster.state, w.cluster.state.Fleet()
	addStatusUpdate := func(update *statepb.TaskStatusUpdate) {
		if key := fleet.GetTaskStoreKey(update.TaskId); update.Exited && len(key) > 0 && !bytes.Equal(key, m.storeKey) {
			// Only the agent with the task's store confirms its exit.
			return
		}
		if update.Completed && s.IsBelowLevel5() {
			update = update.CloneVT()
			update.Completed = false
		}
		if slices.ContainsFunc(allManagers[:certificate.Quorum], func(signer int) bool { return s.NeedsStatusUpdate(signer, workerIndex, update) }) {
			report.StatusUpdates = append(report.StatusUpdates, update)
		}
	}
	for _, update := range m.status.statusUpdates {
		addStatusUpdate(update)
	}
	for taskID, changeCounter := range fleet.ListStoppingTasks(workerIndex) {
		if changeCounter <= m.status.assignment.ChangeCounter && !slices.Contains(m.status.liveTaskIDs, taskID) {
			addStatusUpdate(&statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
		}
	}
	if !m.status.statesStore {
		return
	}
	if condition := (&statepb.WorkerCondition{WorkerKey: m.workerKey, VolumeStore: &api.VolumeStoreStatus{Key: m.storeKey}}); fleet.NeedsCondition(workerIndex, condition) {
		report.WorkerConditions = append(report.WorkerConditions, condition)
	}
	for _, update := range m.status.volumeUpdates {
		if update.WorkerIndex = workerIndex; fleet.NeedsVolumeUpdate(update) {
			report.VolumeUpdates = append(report.VolumeUpdates, update)
		}
	}
}

// addStoppedWorkers confirms the stop of each removed worker whose own agent has no process, or whose successor, as the state
// names it, has none of a deleted task.
func (w *world) addStoppedWorkers(report *statepb.Report) {
	fleet := w.cluster.state.Fleet()
	fencedKeys := fleet.GetFencedWorkerKeys()
	if len(fencedKeys) == 0 {
		return
	}
	successors := fleet.GetRejoinedWorkers()
	for _, id := range w.identities {
		key := id.key
		own, successor := w.findMachineByKey(key), w.findMachineByKey(successors[string(key)].GetKey())
		hasStopped := own != nil && own.status != nil && own.status.assignment.Removed && len(own.status.liveTaskIDs) == 0 ||
			successor != nil && successor.status != nil &&
				!slices.ContainsFunc(successor.status.liveTaskIDs, func(taskID uint64) bool { return !fleet.HasTask(taskID) })
		if fencedKeys[string(key)] && hasStopped {
			report.WorkerConditions = append(report.WorkerConditions, &statepb.WorkerCondition{WorkerKey: key, HasStopped: true})
		}
	}
}
