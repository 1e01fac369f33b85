package state

import (
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// drawLyingReports returns the reports of honest managers, which relay what honest workers and the lying one have stated.
func (h *reloadHistory) drawLyingReports() []Report {
	if h.isStable {
		h.unresponsiveMask = 0
	}
	reports, fleet, added := h.drawReports(), h.state.getStore(), &statepb.Report{}
	for _, w := range fleet.Workers.Ascend(0) {
		updates := h.listMoveUpdates(w)
		if w.Spec.Name == h.lyingWorkerName {
			added.StatusUpdates, added.WorkerConditions = h.drawFalseStatuses(w), h.drawFalseConditions(w)
			updates = append(updates, h.drawFalseVolumeUpdates(w)...)
		}
		for _, update := range updates {
			if w.StoreID != 0 && len(fleet.Catalog.GetStore(w.StoreID).Key) >= 8 {
				update.WorkerIndex, update.StoreKeyPrefix = w.Index, binary.BigEndian.Uint64(fleet.Catalog.GetStore(w.StoreID).Key)
				added.VolumeUpdates = append(added.VolumeUpdates, update)
			}
		}
	}
	for _, report := range reports {
		// A report has one condition for each worker.
		report.Body.WorkerConditions = slices.DeleteFunc(report.Body.WorkerConditions, func(condition *statepb.WorkerCondition) bool {
			return len(added.WorkerConditions) > 0 && slices.Equal(condition.WorkerKey, added.WorkerConditions[0].WorkerKey)
		})
		for _, condition := range report.Body.WorkerConditions {
			if h.isStable {
				condition.LacksLease, condition.LacksEngine, condition.CpuMillis, condition.Runtime, condition.Problem = false, false, 0, nil, nil
			}
			// Most histories have only current agents, which a network share requires.
			if h.seed%4 != 0 && condition.Tunnel != nil && !h.state.IsBelowLevel5() {
				condition.Tunnel.SendsTaskNumbers, condition.Architecture = true, "amd64"
			}
		}
		proto.Merge(report.Body, added)
	}
	return reports
}

// mutateFields gives up to two fields of message boundary values.
func (h *reloadHistory) mutateFields(message proto.Message) {
	for range drawElement(h.random, 0, 0, 0, 1, 2) {
		mutateMessage(message.ProtoReflect(), h.random)
	}
}

// listMoveUpdates returns what an honest source or target states about its moves.
func (h *reloadHistory) listMoveUpdates(w *store.Worker) (updates []*statepb.VolumeUpdate) {
	assignment, _, _ := h.state.Fleet().GetAssignment(w.Index)
	for _, order := range assignment.GetMoves() {
		update := &statepb.MoveUpdate{MoveId: order.Id, CopiedBytes: h.random.Uint64N(100), TotalBytes: 100, IsConverged: h.drawOneIn(3)}
		if slices.Equal(order.TargetWorkerKey, w.Spec.Key) {
			update = &statepb.MoveUpdate{MoveId: order.Id, Port: 7100, IsComplete: order.Phase == api.MovePhase_MOVE_PHASE_FINISHING && h.drawOneIn(2)}
		}
		if h.drawOneIn(60) {
			update.Failure = "no space left on device"
		}
		updates = append(updates, &statepb.VolumeUpdate{Move: update})
	}
	return updates
}

func (h *reloadHistory) drawFalseStatuses(w *store.Worker) (updates []*statepb.TaskStatusUpdate) {
	for task := range w.Tasks.All() {
		if h.drawOneIn(25) {
			update := &statepb.TaskStatusUpdate{
				Started: h.drawOneIn(2), Healthy: h.drawOneIn(2), Exited: h.drawOneIn(2), Prepared: h.drawOneIn(2), Failing: h.drawOneIn(2), ExitCode: h.random.Int32N(2),
			}
			update.Completed = h.drawOneIn(2) && !h.state.IsBelowLevel5()
			h.mutateFields(update)
			update.TaskId, updates = task.ID, append(updates, update)
		}
	}
	return updates
}

// drawFalseConditions often changes the worker's store. After a restore, each new store owes a late inventory.
func (h *reloadHistory) drawFalseConditions(w *store.Worker) []*statepb.WorkerCondition {
	if !h.drawOneIn(12) {
		return nil
	}
	condition := &statepb.WorkerCondition{}
	h.enrichCondition(condition)
	if !h.state.IsBelowLevel5() {
		storeKey := derivePublicKey(drawElement(h.random, "store of "+w.Spec.Name, fmt.Sprint("false store ", h.random.IntN(6))))
		condition.VolumeStore = drawElement(h.random, nil, &api.VolumeStoreStatus{Problem: "absent"}, &api.VolumeStoreStatus{Key: storeKey, Problem: "full"},
			&api.VolumeStoreStatus{Key: storeKey}, &api.VolumeStoreStatus{Key: storeKey}, &api.VolumeStoreStatus{Key: storeKey})
	}
	h.mutateFields(condition)
	condition.WorkerKey = w.Spec.Key
	return []*statepb.WorkerCondition{condition}
}

// listKnownMarkers returns markers with the IDs of all copies. It repeats those that moves will create, which are few.
func (h *reloadHistory) listKnownMarkers() (markers []*statepb.CopyMarker) {
	catalog := &h.state.getStore().Catalog
	for instance := catalog.SeekInstance(0); instance != nil; instance = catalog.SeekInstance(instance.Key + 1) {
		marked := &statepb.MarkedVolume{Definition: catalog.GetVolume(store.GetVolumeID(instance.Key)).Definition, Numbers: []uint32{store.GetInstanceNumber(instance.Key)}}
		markers = append(markers, &statepb.CopyMarker{CopyId: instance.CopyId, Volumes: []*statepb.MarkedVolume{marked}})
		for _, moved := range catalog.FindMove(instance.Key).GetOrder().GetCopies() {
			markers = append(markers, slices.Repeat([]*statepb.CopyMarker{moved.Marker}, 8)...)
		}
	}
	return markers
}

// drawFalseMarker combines the ID of one marker, or one that the cluster may yet allocate, with the volumes of others.
func (h *reloadHistory) drawFalseMarker(known []*statepb.CopyMarker) *statepb.CopyMarker {
	marker := &statepb.CopyMarker{
		CopyId:  drawOrZero(h, known).GetCopyId() + drawElement(h.random, 0, 0, h.random.Uint64N(8), h.random.Uint64()),
		Version: h.random.Uint32N(4), IsActive: !h.drawOneIn(3), IsMoving: h.drawOneIn(5),
	}
	for len(marker.Volumes) == 0 || h.drawOneIn(5) {
		name := h.drawMount().Source
		marked := &statepb.MarkedVolume{Definition: &api.VolumeDefinition{Name: name, Source: name}}
		if volumes := drawOrZero(h, known).GetVolumes(); len(volumes) > 0 && !h.drawOneIn(4) {
			marked = volumes[0].CloneVT()
		}
		for len(marked.Numbers) == 0 || h.drawOneIn(4) {
			marked.Numbers = append(marked.Numbers, h.random.Uint32N(4))
		}
		if h.drawOneIn(6) {
			mutateMessage(marked.Definition.ProtoReflect(), h.random)
		}
		marker.Volumes = append(marker.Volumes, marked)
	}
	h.mutateFields(marker)
	return marker
}

func (h *reloadHistory) drawFalseVolumeUpdates(w *store.Worker) (updates []*statepb.VolumeUpdate) {
	if w.StoreID == 0 {
		return nil
	}
	assignment, _, _ := h.state.Fleet().GetAssignment(w.Index)
	known := h.listKnownMarkers()
	if assignment.RestoreId != 0 {
		for range h.random.IntN(3) {
			// At feature level 5, the managers' witnesses do not report the other markers.
			if marker := h.drawFalseMarker(known); !h.state.IsBelowLevel6() || !h.state.Fleet().MayMoveUseCopyID(marker.CopyId) {
				updates = append(updates, &statepb.VolumeUpdate{RestoreId: assignment.RestoreId, CopyId: marker.CopyId, Marker: marker})
			}
		}
		if h.drawOneIn(30) {
			updates = append(updates, &statepb.VolumeUpdate{RestoreId: assignment.RestoreId, MarkerCount: h.random.Uint32N(3)})
		}
		return updates
	}
	updates = h.listStoreUpdates(w)
	if h.drawOneIn(4) {
		copyID := drawOrZero(h, known).GetCopyId()
		update := &statepb.VolumeUpdate{CopyId: copyID, Outcome: statepb.CopyOutcome(h.random.IntN(5)), Message: drawElement(h.random, unusualText...)}
		if stored := h.state.getStore().Catalog.GetCopy(copyID); stored != nil {
			update.MarkerVersion = stored.Order.GetMarker().GetVersion()
		}
		if order := drawOrZero(h, assignment.Moves); order != nil {
			update = &statepb.VolumeUpdate{Move: &statepb.MoveUpdate{MoveId: order.Id, IsComplete: h.drawOneIn(2), IsConverged: h.drawOneIn(2), Port: h.random.Uint32N(3)}}
		}
		h.mutateFields(update)
		updates = append(updates, update)
	}
	return updates
}
