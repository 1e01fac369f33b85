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
	// emptyCommandBytes is the size of a command of the ledger without a body.
	emptyCommandBytes = 13
)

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
	s := sim.newSchedule(silentAt + 300*time.Millisecond)
	sim.network.stallRate, sim.network.lossRate, sim.network.isReordering, sim.network.jitter = 0, 0, false, 0
	sim.tuning.MaxTimeout = node.DefaultTuning.MaxTimeout
	sim.tuning.MaxTerm = drawElement(sim, 200*time.Millisecond, 600*time.Millisecond, node.DefaultTuning.MaxTerm)
	for _, m := range sim.machines {
		m.stepCost = 50 * time.Microsecond
	}
	sim.transfers = newTransferChecker(sim)
	faulty := sim.addComposer(drawElement(sim, 0, 1, 1, 1, 2, 3))
	for range 1 + sim.random.IntN(4) {
		drawn := drawProgram(faulty)
		sim.ScheduleAfter(sim.drawDuration(startsBefore), func() { faulty.runProgram(drawn) })
	}
	sim.ScheduleAfter(silentAt, faulty.fallSilent)
	sim.startAllProcesses()
	s.repeatAction(drawElement(sim, commandIntervals...), sim.submitTimedCommand)
	s.repeatAction(100*time.Millisecond, sim.checker.startRead)
	s.repeatAction(500*time.Millisecond, sim.checkStoredBytes)
	sim.runFor(s.endsAt)
	sim.submitTimedCommand()
	// The commands apply in order.
	last := sim.commands[len(sim.commands)-1]
	sim.runUntil(2*maxCommandLatency, func() bool { return sim.findManagerLacking(last) == nil })
}

// submitTimedCommand submits a command that every honest manager must apply within maxCommandLatency.
func (sim *simulator) submitTimedCommand() {
	sim.submitCommand()
	command, submittedAt := sim.commands[len(sim.commands)-1], sim.Elapsed
	sim.ScheduleAfter(maxCommandLatency, func() {
		if late := sim.findManagerLacking(command); late != nil {
			sim.reportViolation("%s has not applied the command of %v within %v", late, submittedAt, maxCommandLatency)
		}
	})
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
