package oracle

import (
	"maps"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The modes WithMoves and WithMovesAtLevel5 move volumes between workers that are nearly full and that fail pulls. They judge each task that a
// move stops: it is no running job, its successor needs no pull that fails, and that runs without a command once the faults have ended.

// moveStepFunctions are the steps that only those modes have.
var moveStepFunctions = map[string]func(*world) outcome{
	"drain with volumes": (*world).drainWithVolumes,
	"fail pulls": func(w *world) outcome {
		return w.injectFault("the registry changes", func(m *machine) { m.failsPulls = !m.failsPulls })
	},
}

// moveStepNames omits the steps after which a replica rightly stays down, such as the loss of a copy.
var moveStepNames = []string{
	"create", "create", "scale", "change program", "drain", "drain with volumes", "drain with volumes", "volume move with data", "volume move with data",
	"volume move with data", "fail pulls", "partition", "crash", "reload snapshot",
}

// stoppedReplica is a task that a move has stopped, with the spec version that its service had then.
type stoppedReplica struct {
	*task
	version uint64
}

// moveTracker is the world's record of the tasks that moves have stopped.
type moveTracker struct {
	// copyingTasks has the assigned tasks that mount an old copy of each move that has not stopped them.
	copyingTasks map[uint64][]*task
	stopped      []stoppedReplica
}

func (w *world) drainWithVolumes() outcome {
	name, result := w.chooseWorkerName(), outcomeSkipped
	w.submitAvailability(name, api.Availability_AVAILABILITY_DRAIN)
	for _, instance := range w.cluster.listInstances() {
		if current, _ := instance.SplitCopies(); instance.Number != 0 && current.GetWorker() == name {
			move := &api.MoveVolume{Volume: instance.Volume, Instance: instance.Number, FromWorker: name}
			if isApplied(w.submitCommand(&api.Operation{Kind: &api.Operation_MoveVolume{MoveVolume: move}})) {
				result = outcomeApplied
			}
		}
	}
	return result
}

// pullImage reports whether m has the image of the task with taskID of service, and otherwise fails that task.
func (w *world) pullImage(m *machine, service string, taskID uint64) bool {
	if !m.failsPulls || m.pulledServices[service] {
		m.pulledServices[service] = true
		return true
	}
	w.statistics.countEvent("pulls failed")
	w.logEvent("%v cannot pull the image of task %d of %s", m, taskID, service)
	m.statuses[taskID] = &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: -1, Message: "cannot pull"}
	for _, replica := range w.listStoppedReplicas() {
		if t := w.tasks[taskID]; t != nil && t.serviceID == replica.serviceID && t.slot == replica.slot {
			reportViolation(ReplicaDownAfterMove, "a move has stopped %v, and %v cannot pull the image of its successor", replica.task, m)
		}
	}
	return false
}

// recordMoveStops follows each block.
func (w *world) recordMoveStops() {
	previous := w.moves.copyingTasks
	w.moves.copyingTasks = map[uint64][]*task{}
	for _, m := range w.machines {
		assignment := w.cluster.assignments[string(m.workerKey)]
		for _, order := range assignment.GetMoves() {
			if w.findMachineByKey(order.SourceWorkerKey) != m {
				continue
			}
			if order.Phase != api.MovePhase_MOVE_PHASE_COPYING {
				w.recordStoppedTasks(m, previous[order.Id])
				continue
			}
			for _, assigned := range assignment.Tasks {
				isMounted := func(moved *statepb.MovedCopy) bool { return slices.Contains(assigned.CopyIds, moved.SourceCopyId) }
				if t := w.tasks[assigned.Id]; t != nil && slices.ContainsFunc(order.Copies, isMounted) {
					w.moves.copyingTasks[order.Id] = append(w.moves.copyingTasks[order.Id], t)
				}
			}
		}
	}
}

// recordStoppedTasks records those of tasks that run on source, unless a command of the same block has changed their service.
func (w *world) recordStoppedTasks(source *machine, tasks []*task) {
	for _, t := range tasks {
		service := w.findService(t.spec.Name)
		switch {
		case !slices.Contains(source.processes, t) || t.slot > int(service.GetSpec().GetReplicas()):
		case !t.spec.Job:
			w.statistics.countEvent("replicas stopped by a move")
			w.moves.stopped = append(w.moves.stopped, stoppedReplica{t, service.Version})
		case service.Spec.Job && t.spec.Task.EqualVT(service.Spec.Task):
			reportViolation(JobInterruptedByMove, "a move has stopped %v before its drain timeout", t)
		}
	}
}

// listStoppedReplicas returns the replicas that a move has stopped, that have not run since, and whose service no command has changed.
func (w *world) listStoppedReplicas() []stoppedReplica {
	tasks := slices.Collect(maps.Values(w.tasks))
	return filterValues(w.moves.stopped, func(replica stoppedReplica) bool {
		return w.findService(replica.spec.Name).GetVersion() == replica.version && !slices.ContainsFunc(tasks, func(t *task) bool {
			return t.id > replica.id && t.serviceID == replica.serviceID && t.slot == replica.slot && t.directories != nil
		})
	})
}

// checkStoppedReplicas follows the end of all faults.
func (w *world) checkStoppedReplicas() {
	for round := 0; len(w.listStoppedReplicas()) > 0; round++ {
		if round == maxWaitRounds {
			reportViolation(ReplicaDownAfterMove, "a move has stopped %v, and its slot does not run again", w.listStoppedReplicas()[0].task)
		}
		w.runRound(fullPace)
	}
}
