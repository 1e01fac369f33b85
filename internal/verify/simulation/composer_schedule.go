package simulation

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
)

const (
	// maxCommandLatency bounds the time until every honest manager has applied a command, both while the faulty manager
	// acts and after it has fallen silent.
	maxCommandLatency = 2 * time.Second
	// latencyCheckInterval is the resolution at which latencies are measured.
	latencyCheckInterval = 20 * time.Millisecond
	// The faulty manager acts for up to maxBranchDuration after a branch, but not beyond maxComposedDuration.
	maxBranchDuration   = 1500 * time.Millisecond
	maxComposedDuration = 6 * time.Second
	// emptyCommandBytes is the size of a command of the ledger without a body.
	emptyCommandBytes = 13
)

// timedCommand is a command whose latency is bounded.
type timedCommand struct {
	command     Command
	submittedAt time.Duration
}

// runComposedSchedule has no fault but the composer, so the honest managers are held to bounds that partitions and
// crashes would not allow.
func (sim *simulator) runComposedSchedule(isPaced bool) {
	silentAt := 500*time.Millisecond + sim.drawDuration(2500*time.Millisecond)
	drawProgram, commandIntervals := (*composer).drawProgram, []time.Duration{10 * time.Millisecond, 40 * time.Millisecond}
	startsBefore := silentAt / 2
	if isPaced {
		drawProgram, commandIntervals = (*composer).drawPacedProgram, []time.Duration{200 * time.Millisecond, time.Second}
		silentAt += 2 * maxCommandLatency
	}
	s := sim.newSchedule(2 * maxComposedDuration)
	sim.network.stallRate, sim.network.lossRate, sim.network.isReordering, sim.network.jitter = 0, 0, false, 0
	sim.tuning.MaxTimeout = node.DefaultTuning.MaxTimeout
	sim.tuning.MaxTerm = drawElement(sim, 200*time.Millisecond, 600*time.Millisecond, node.DefaultTuning.MaxTerm)
	for _, m := range sim.machines {
		m.stepCost = 50 * time.Microsecond
	}
	sim.transfers = newTransferChecker(sim)
	faulty := sim.addComposer(drawElement(sim, 0, 1, 1, 1, 2, 3))
	for range 1 + sim.random.IntN(4) {
		sim.ScheduleAfter(sim.drawDuration(startsBefore), func() { faulty.startProgram(drawProgram(faulty)) })
	}
	sim.onBranch = func() {
		silentAt = min(sim.Elapsed+sim.drawDuration(maxBranchDuration), maxComposedDuration)
		faulty.varyPrograms()
	}
	sim.startAllProcesses()
	s.repeatAction(drawElement(sim, commandIntervals...), sim.submitTimedCommand)
	s.repeatAction(100*time.Millisecond, sim.checker.startRead)
	s.repeatAction(500*time.Millisecond, sim.checkStoredBytes)
	sim.checkLatencies()
	sim.runUntil(s.endsAt, func() bool { return sim.Elapsed >= silentAt })
	faulty.fallSilent()
	sim.recordsStates = false
	sim.runFor(300 * time.Millisecond)
	s.endsAt = 0
	sim.submitTimedCommand()
	sim.runUntil(2*maxCommandLatency, func() bool { return len(sim.timedCommands) == 0 })
}

// submitTimedCommand submits a command that every honest manager must apply within maxCommandLatency.
func (sim *simulator) submitTimedCommand() {
	sim.submitCommand()
	sim.timedCommands = append(sim.timedCommands, timedCommand{sim.commands[len(sim.commands)-1], sim.Elapsed})
}

// checkLatencies bounds the wait of the oldest command that an honest manager lacks, until the run ends.
func (sim *simulator) checkLatencies() {
	for len(sim.timedCommands) > 0 {
		oldest := sim.timedCommands[0]
		if late := sim.findManagerLacking(oldest.command); late != nil {
			wait := max(sim.Elapsed-oldest.submittedAt, 0)
			sim.recordLevel("wait for one command", int(wait/(4*latencyCheckInterval)))
			sim.checkBound(late, "ms of wait for one command", int(wait.Milliseconds()), int(maxCommandLatency.Milliseconds()))
			break
		}
		sim.timedCommands = sim.timedCommands[1:]
	}
	sim.ScheduleAfter(latencyCheckInterval, sim.checkLatencies)
}

// findManagerLacking returns an honest manager of the first epoch that has not applied command, or nil.
func (sim *simulator) findManagerLacking(command Command) *machine {
	for _, m := range sim.machines[:certificate.ManagerCount] {
		if m.isHonest() && (m.running == nil || m.running.committedState == nil || !m.running.IsApplied(command)) {
			return m
		}
	}
	return nil
}
