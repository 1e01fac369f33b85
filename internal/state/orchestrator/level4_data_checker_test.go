package orchestrator

import (
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const (
	singleWriter   invariant = "single writer"
	volumeAffinity invariant = "volume affinity"
	statedOrder    invariant = "stated order"
	visibleWait    invariant = "visible wait"
)

// container is a task of a data history as its simulated worker knows it.
type container struct {
	id            uint64
	worker, image string
	slot          uint32
	mounts        []*api.Mount
	// isHeld and isOmitted describe the newest assignment that the worker has received.
	isHeld, isOmitted bool
	hasRun, hasExited bool
	exitCode          int32
}

func (c *container) isRunning() bool { return c.hasRun && !c.hasExited }

func (c *container) String() string {
	return fmt.Sprintf("%d:%s@%s#%d held:%t omitted:%t running:%t", c.slot, c.image, c.worker, c.id>>16, c.isHeld,
		c.isOmitted, c.isRunning())
}

type slotVolume struct {
	slot   uint32
	source string
}

// dataChecker checks what the containers of the service db do to their volumes. It knows only the assignments that the
// workers have received and the operator's commands, so a task that the managers believe stopped still counts.
type dataChecker struct {
	simulation *simulation
	// statesOrder is set if db has no mounts, and states the order stop-first instead.
	statesOrder bool
	containers  []*container
	// dataWorkers holds the worker of each local volume that has been used.
	dataWorkers map[slotVolume]string
	// movedBeforeID holds, by slot, the task ID below which an operator has given up the local data.
	movedBeforeID  map[uint32]uint64
	removedWorkers map[string]bool
	wasRecreated   bool
	// isExempt holds the tasks to which a stated order does not apply: those whose worker has been unable to stop them,
	// and the replacements that have run beside those.
	isExempt   map[uint64]bool
	violations map[invariant]string
}

func (c *dataChecker) check(holds bool, rule invariant, format string, arguments ...any) {
	if !holds && c.violations[rule] == "" {
		c.violations[rule] = fmt.Sprintf("height %d: ", c.simulation.height) + fmt.Sprintf(format, arguments...)
	}
}

// receiveAssignment updates the containers of a worker.
func (c *dataChecker) receiveAssignment(worker string, assignment *workerpb.Assignment) {
	for _, known := range c.containers {
		known.isOmitted = known.isOmitted || known.worker == worker
	}
	for _, assigned := range assignment.GetTasks() {
		index := slices.IndexFunc(c.containers, func(known *container) bool { return known.id == assigned.GetId() })
		if index < 0 {
			var taskSpec api.TaskSpec
			c.simulation.requireNoError(
				taskSpec.UnmarshalVT(c.simulation.fleet.store.FindTask(assigned.GetId()).Template.Encoded))
			index = len(c.containers)
			c.containers = append(c.containers,
				&container{id: assigned.GetId(), worker: worker, image: taskSpec.GetImage(), slot: assigned.GetSlot()})
			c.containers[index].mounts = taskSpec.GetContainer().GetMounts()
		}
		c.containers[index].isOmitted, c.containers[index].isHeld = false, assigned.GetHeld()
	}
}

// mayStart applies the agent's rule: a task waits for an omitted one of its slot on the same worker.
func (c *dataChecker) mayStart(waiting *container) bool {
	isOccupied := slices.ContainsFunc(c.containers, func(other *container) bool {
		return other.worker == waiting.worker && other.slot == waiting.slot && other.isOmitted && other.isRunning()
	})
	return !waiting.isHeld && !waiting.isOmitted && !waiting.hasRun && !waiting.hasExited && !isOccupied
}

// startContainer starts a container, and checks the invariants at that moment.
func (c *dataChecker) startContainer(started *container) {
	for _, other := range c.containers {
		if other.slot == started.slot && other.isRunning() {
			c.checkOverlap(started, other)
		}
	}
	started.hasRun = true
	for _, mount := range started.mounts {
		if isShared(mount) || started.id < c.movedBeforeID[started.slot] {
			continue
		}
		volume := slotVolume{started.slot, mount.GetSource()}
		expected, isUsed := c.dataWorkers[volume]
		isGivenUp := c.wasRecreated && c.removedWorkers[expected]
		c.check(!isUsed || isGivenUp || expected == started.worker, volumeAffinity,
			"%v has an empty volume, and its data is on %s", started, expected)
		c.dataWorkers[volume] = started.worker
	}
}

func (c *dataChecker) checkOverlap(started, other *container) {
	for _, mount := range started.mounts {
		writesToo := slices.ContainsFunc(other.mounts, func(used *api.Mount) bool { return used.EqualVT(mount) })
		isMoved := min(other.id, started.id) < c.movedBeforeID[started.slot]
		hasOwnCopy := isMoved && other.worker != started.worker && !isShared(mount)
		c.check(mount.GetReadOnly() || !writesToo || hasOwnCopy, singleWriter, "%v starts beside %v", started, other)
	}
	c.isExempt[started.id] = c.isExempt[started.id] || c.isExempt[other.id]
	c.check(!c.statesOrder || c.isExempt[started.id], statedOrder, "%v starts beside %v", started, other)
}

func isShared(mount *api.Mount) bool { return mount.GetVolumeDriver() != "" }

// checkWaits requires a reason for each task that has to wait, and a count for the alert.
func (c *dataChecker) checkWaits() {
	var waitingCount uint64
	for _, info := range c.simulation.listTasks("db") {
		isLost := info.GetState() == api.TaskState_TASK_STATE_LOST && info.GetAssigned() &&
			!c.simulation.fleet.store.FindTask(info.GetId()).Held
		if isLost && !c.statesOrder {
			waitingCount++
			c.check(info.GetMessage() != "", visibleWait, "the lost task %d has no message", info.GetId())
		}
	}
	actual := newReader(c.simulation.fleet).Summarize().GetTasksAwaitingData()
	c.check(actual >= waitingCount || c.simulation.fleet.HasWork(), visibleWait,
		"the summary counts %d waiting tasks, expected at least %d", actual, waitingCount)
}
