package oracle

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A move with data copies a directory at one moment. The ledger takes the new directory for the old one's data only if no task could
// write the old one at or after that moment.

const movePort = 7407

func (w *world) moveVolumeWithData() outcome {
	instance := chooseValue(w.random, filterValues(w.cluster.listInstances(), func(instance *api.VolumeInstanceInfo) bool {
		return instance.Number != 0 && instance.CopyId != 0
	})...)
	if instance == nil {
		return outcomeSkipped
	}
	move := &api.MoveVolume{Volume: instance.Volume, Instance: instance.Number, Cancel: instance.Move != nil && w.drawEvent(0.5)}
	if !move.Cancel {
		move.Worker = chooseValue(w.random, "", "", w.chooseWorkerName())
	}
	return classifyResult(w.submitCommand(&api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}}))
}

// cancelWaitingMove cancels a move that has stopped no task and says what it waits for, if one of cancelAdvice names its
// volume, or none. It reports whether there was one.
func (w *world) cancelWaitingMove() bool {
	instance := findFirst(w.cluster.listInstances(), func(instance *api.VolumeInstanceInfo) bool {
		return instance.Move.GetMessage() != "" && instance.Move.Phase == api.MovePhase_MOVE_PHASE_COPYING &&
			slices.ContainsFunc(w.cancelAdvice, func(rejection string) bool {
				return strings.Contains(rejection, instance.Volume) || strings.Contains(rejection, "one of its volumes")
			})
	})
	return instance != nil && isApplied(w.submitCommand(&api.Operation{Kind: &api.Operation_MoveVolume{
		MoveVolume: &api.MoveVolume{Volume: instance.Volume, Instance: instance.Number, Cancel: true},
	}}))
}

func findMove(m *machine, id uint64) *statepb.MoveOrder {
	if m == nil || m.isOff || m.isUnreachable {
		return nil
	}
	return findFirst(m.assignment.GetMoves(), func(order *statepb.MoveOrder) bool { return order.Id == id })
}

func isFinishing(order *statepb.MoveOrder) bool {
	return order.GetPhase() == api.MovePhase_MOVE_PHASE_FINISHING
}

// runMoves lets the target m receive the last pass of copies, if the assignments on which both agents act allow that.
func (w *world) runMoves(m *machine, p pace) {
	for _, order := range m.assignment.Moves {
		source := w.findMachineByKey(order.SourceWorkerKey)
		if !bytes.Equal(order.TargetWorkerKey, m.workerKey) || !isFinishing(order) || !isFinishing(findMove(source, order.Id)) || !w.canUseStore(source) {
			continue
		}
		for _, moved := range order.Copies {
			if m.copies[moved.Marker.CopyId] == nil && !m.refusesCopy(moved) && w.drawEvent(p.action) {
				w.copyDirectory(source, m, moved)
			}
		}
	}
}

// refusesCopy reports whether m has a full disk, or a volume with the name of the new copy that no marker covers.
func (m *machine) refusesCopy(moved *statepb.MovedCopy) bool {
	name := strings.ReplaceAll(moved.Marker.Volumes[0].Definition.Source, nodePlaceholder, m.workerName)
	return m.failsCreations || m.engineVolumes[name] != nil && !m.hasOtherCopyInPlace(moved.Marker.CopyId, name)
}

func (w *world) copyDirectory(source, target *machine, moved *statepb.MovedCopy) {
	original := source.findCopyDirectory(moved.SourceCopyId)
	if original == nil {
		return
	}
	if source.copies[moved.SourceCopyId].marker.IsActive {
		reportViolation(BrokenContract, "%v sends the last pass of %v, whose marker is active", source, original)
	}
	if source.isMounted(original) {
		reportViolation(SecondWriter, "%v sends the last pass of %v, which a task mounts", source, original)
	}
	d := target.createDirectory(fmt.Sprintf("%s.%x", moved.Marker.Volumes[0].Definition.Source, moved.Marker.CopyId))
	d.hasData, d.original, d.originalWriterCount = original.hasData, original, original.writerCount
	target.copies[moved.Marker.CopyId] = &storedCopy{marker: moved.Marker, directory: d}
	w.statistics.countEvent("copies moved with their data")
	w.logEvent("%v copies %v to %v", target, original, d)
}

// listMoveUpdates states that a source has converged at once.
func (m *machine) listMoveUpdates() (updates []*statepb.VolumeUpdate) {
	for _, order := range m.assignment.Moves {
		update := &statepb.MoveUpdate{MoveId: order.Id}
		isTarget := bytes.Equal(order.TargetWorkerKey, m.workerKey)
		if isTarget {
			update.Port = movePort
			update.IsComplete = !slices.ContainsFunc(order.Copies, func(moved *statepb.MovedCopy) bool { return m.copies[moved.Marker.CopyId] == nil })
		} else {
			update.IsConverged = order.TargetPort != 0
		}
		lacksData := slices.ContainsFunc(order.Copies, func(moved *statepb.MovedCopy) bool { return m.findCopyDirectory(moved.SourceCopyId) == nil })
		if isTarget && slices.ContainsFunc(order.Copies, m.refusesCopy) || !isTarget && lacksData {
			update.Failure = "simulated fault"
		}
		updates = append(updates, &statepb.VolumeUpdate{Move: update})
	}
	return updates
}

// isCurrentCopyOf reports whether moves have brought the present data of expected to d.
func (d *directory) isCurrentCopyOf(expected *directory) bool {
	for ; d.original != nil && d.originalWriterCount == d.original.writerCount; d = d.original {
		if d.original == expected {
			return true
		}
	}
	return false
}

// recordMoves makes the ledger expect the new copy of each instance that a move has committed, if that has the expected data.
func (w *world) recordMoves() {
	if !slices.ContainsFunc(w.machines, func(m *machine) bool {
		return slices.ContainsFunc(slices.Collect(maps.Values(m.copies)), func(c *storedCopy) bool { return c.directory != nil && c.directory.original != nil })
	}) {
		return
	}
	for _, instance := range w.cluster.listInstances() {
		current, _ := instance.SplitCopies()
		name, d := w.getInstanceName(instance), w.findDirectory(current)
		if d == nil || d.original == nil || instance.State != api.InstanceState_INSTANCE_STATE_READY {
			continue
		}
		// A global task may have been the last to use the data.
		for _, other := range w.ledger.listExpectations(func(other instanceName, expected *directory) bool {
			return (other == name || other.volume == name.volume && other.number < 0) && d.isCurrentCopyOf(expected)
		}) {
			delete(w.ledger.expected, other)
			w.ledger.expected[name] = d
		}
	}
}
