package store

import "slices"

// Phase is the state of a slot. Snapshots store these values.
type Phase uint8

const (
	// PhaseAbsent stands for a slot that does not exist. No record has it.
	PhaseAbsent Phase = iota
	// PhaseFinished means that the task has exited, and the restart policy starts no other.
	PhaseFinished
	// PhaseDelayed means that the task has exited, and the next one waits for the restart timer.
	PhaseDelayed
	// PhaseUnplaced means that the slot depends on one worker, which cannot take its task: the slot's own worker for a
	// global service, and otherwise AwaitedWorker.
	PhaseUnplaced
	// PhaseVacant means that the slot needs a task now.
	PhaseVacant
	// PhaseAwaitingExit means that the next task waits for the exit of the predecessor, as in a stop-first move or an interrupted job.
	PhaseAwaitingExit
	// PhaseDisplaced means that the task is on a draining worker, and waits for the disruption budget.
	PhaseDisplaced
	// PhaseStarting means that a predecessor or a rollout waits for the task to become ready.
	PhaseStarting
	// PhaseSteady means that the task is assigned, and nothing waits for it.
	PhaseSteady
)

// phaseDefinition is what holds for every slot in a phase.
type phaseDefinition struct {
	name string
	// hasTask and hasExited say that Slot.TaskID and Slot.Restart are set. Without hasTask, TaskID is 0.
	hasTask, hasExited bool
	// readiness is that of a slot without a task.
	readiness Readiness
}

var phaseDefinitions = [...]phaseDefinition{
	PhaseAbsent:       {name: "absent"},
	PhaseFinished:     {name: "finished", hasExited: true, readiness: ReadinessFinished},
	PhaseDelayed:      {name: "delayed", hasExited: true, readiness: ReadinessDelayed},
	PhaseUnplaced:     {name: "unplaced", readiness: ReadinessUnassigned},
	PhaseVacant:       {name: "vacant", readiness: ReadinessUnassigned},
	PhaseAwaitingExit: {name: "awaiting exit", readiness: readinessAwaitingExit},
	PhaseDisplaced:    {name: "displaced", hasTask: true},
	PhaseStarting:     {name: "starting", hasTask: true},
	PhaseSteady:       {name: "steady", hasTask: true},
}

// Groups of phases in the table of transitions.
var (
	exitedPhases     = []Phase{PhaseFinished, PhaseDelayed}
	unassignedPhases = []Phase{PhaseUnplaced, PhaseVacant}
	assignedPhases   = []Phase{PhaseDisplaced, PhaseStarting, PhaseSteady}
	// settledPhases are the results of Slot.Settle.
	settledPhases = []Phase{PhaseStarting, PhaseSteady}
	// placeablePhases are those of a slot for which the scheduler looks for a worker.
	placeablePhases = []Phase{PhaseAbsent, PhaseUnplaced, PhaseVacant}
)

// transitions lists each way in which a slot changes its phase. Any slot can also keep its phase, or be removed. The
// tests of package orchestrator check every write of a slot against this table.
var transitions = []struct {
	from, to []Phase
	trigger  string
}{
	{placeablePhases, settledPhases, "a worker has room, or the predecessor is reinstated"},
	{placeablePhases, []Phase{PhaseUnplaced}, "the one worker that the slot depends on cannot take the task"},
	{placeablePhases, []Phase{PhaseAwaitingExit}, "the slot's last task must stop first, and is on another worker"},
	{[]Phase{PhaseUnplaced}, []Phase{PhaseVacant}, "the worker, the revision or the location of the data has changed"},
	{[]Phase{PhaseAwaitingExit}, []Phase{PhaseVacant}, "the exit is confirmed, or no longer awaited"},
	{[]Phase{PhaseAwaitingExit}, []Phase{PhaseFinished}, "a stopped job has completed, or may not run again"},
	{append([]Phase{PhaseDelayed}, placeablePhases...), []Phase{PhaseFinished}, "a restore fails the replica of a job"},

	{[]Phase{PhaseStarting}, []Phase{PhaseSteady}, "the task is ready, or nothing waits for it any more"},
	{[]Phase{PhaseSteady}, []Phase{PhaseStarting}, "a rollout takes the slot, and keeps or replaces its task at once"},
	{settledPhases, []Phase{PhaseDisplaced}, "the worker is drained or no longer admitted"},
	{[]Phase{PhaseDisplaced}, settledPhases, "the drain ends, or a rollout takes the slot"},
	{assignedPhases, []Phase{PhaseVacant}, "an update, move, eviction or timeout stops or demotes the task"},
	{assignedPhases, []Phase{PhaseAwaitingExit}, "the task stops before its replacement may start"},
	{assignedPhases, exitedPhases, "the task exits"},
	{slices.Concat(unassignedPhases, assignedPhases), []Phase{PhaseDelayed}, "a removed worker may still run the last task"},

	{exitedPhases, []Phase{PhaseVacant}, "the restart is due, or an update or an eviction needs another task"},
	{exitedPhases, settledPhases, "the predecessor is reinstated, or an update replaces it on its worker"},
	{append([]Phase{PhaseDelayed}, unassignedPhases...), []Phase{PhaseFinished}, "the predecessor completes its job"},
}

// String returns the name of a valid phase.
func (p Phase) String() string { return phaseDefinitions[p].name }

// IsUnassigned reports whether a slot in phase p needs a worker.
func (p Phase) IsUnassigned() bool { return phaseDefinitions[p].readiness == ReadinessUnassigned }

// CanBecome reports whether a slot in phase p may be written with the phase next.
func (p Phase) CanBecome(next Phase) bool {
	for _, transition := range transitions {
		if slices.Contains(transition.from, p) && slices.Contains(transition.to, next) {
			return true
		}
	}
	return p != PhaseAbsent && (next == p || next == PhaseAbsent)
}

// IsWellFormed reports whether sl has a valid phase, and the fields that this phase requires.
func (sl *Slot) IsWellFormed() bool {
	if sl.Phase == PhaseAbsent || int(sl.Phase) >= len(phaseDefinitions) {
		return false
	}
	definition := &phaseDefinitions[sl.Phase]
	return definition.hasTask == (sl.TaskID != 0) && (!definition.hasExited || sl.Restart != nil)
}
