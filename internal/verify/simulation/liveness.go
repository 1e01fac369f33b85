package simulation

import (
	"slices"
)

// findLaggingManager returns an honest member of the last planned set that is not ready, has a read waiting, or lacks a
// command or the block at height. It returns nil if there is none.
func (sim *simulator) findLaggingManager(height uint64) *machine {
	for _, m := range sim.machines {
		if !m.isHonest() || !slices.Contains(sim.sets[len(sim.sets)-1][:], m.owner) {
			continue
		}
		p := m.running
		if p == nil || p.status.Reason != "" || len(p.reads) > 0 || p.committed.Height < height || p.committed.Epoch != uint64(len(sim.sets)) {
			return m
		}
		for _, command := range slices.Backward(sim.commands) {
			if !p.IsApplied(command) {
				return m
			}
		}
	}
	return nil
}

// checkLiveness submits a command and a read, and waits until every honest manager has completed everything.
func (sim *simulator) checkLiveness() {
	sim.submitCommand()
	sim.checker.startRead()
	height := sim.checker.highest.Height
	if sim.runUntil(livenessBound, func() bool { return sim.findLaggingManager(height) == nil }) || sim.violation != nil {
		return
	}
	for _, m := range sim.machines {
		if m.running != nil {
			status := m.running.node.Describe()
			status.Evidence = nil
			sim.printTrace("%s: %v %s", m, status, m.running.status.Reason)
		}
	}
	sim.reportViolation("%s has not completed its commands and reads within %v", sim.findLaggingManager(height), livenessBound)
}
