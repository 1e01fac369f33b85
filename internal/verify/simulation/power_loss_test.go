package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// requireVoterRestartsAlone cuts the power of A at its next block vote. Without peers, it must then reach the block's parent.
func (s *scenario) requireVoterRestartsAlone() {
	s.t.Helper()
	var votedHeight uint64
	s.network.filter = func(from, _ *machine, message *peerpb.PeerMessage) bool {
		if checkpoint, err := certificate.DecodeCheckpoint(message.Vote.GetCheckpoint()); err == nil && from.id == managerA {
			votedHeight = checkpoint.Height
		}
		return true
	}
	height := s.checker.highest.Height
	// The leaders may still mark A as unavailable, until they need its vote.
	s.cutPower(managerZ)
	s.submitCommand()
	s.waitUntil("A has voted", livenessBound, func() bool { return votedHeight > height })
	s.cutPower(managerA)
	s.setPartitioned(true, managerA, managerZ, managerB, managerC)
	s.machines[managerA].startProcess(false)
	s.runFor(time.Second)
	s.requireNoViolation()
	require.GreaterOrEqual(s.t, s.machines[managerA].running.committed.Height, votedHeight-1, "the height of A after its vote at height %d", votedHeight)
}

func TestVoterHasAllBlocksBelowItsVoteAfterAPowerLoss(t *testing.T) {
	outages := map[string]func(*scenario){
		"restart":   func(s *scenario) { s.cutPower(managerA) },
		"wipe":      func(s *scenario) { s.wipeData(managerA) },
		"partition": func(s *scenario) { s.setPartitioned(true, managerA, managerZ, managerB, managerC) },
	}
	for name, startOutage := range outages {
		for _, commandCount := range []int{1, 5, longOutageCommands} {
			t.Run(fmt.Sprintf("%s, %d commands", name, commandCount), func(t *testing.T) {
				s := newScenario(t, 0)
				s.startAllProcesses()
				s.commitCommands(20, 0, 1, 2, 3)
				startOutage(s)
				s.endOutageOfA(commandCount)
				s.requireVoterRestartsAlone()
			})
		}
	}
}

// endOutageOfA commits commandCount commands without A, which then catches up.
func (s *scenario) endOutageOfA(commandCount int) {
	s.commitCommands(commandCount, managerZ, managerB, managerC)
	s.healFaults()
	s.waitUntilApplied(livenessBound, managerA)
	s.runFor(time.Second)
}

// In some of the runs, the write that has the missed blocks starts a generation of the journal.
func TestJournalRotationKeepsFinalBlocksThatTheLogHasNotSynced(t *testing.T) {
	for commandCount := 1; commandCount <= 30; commandCount++ {
		s := newScenario(t, 0)
		s.tuning.JournalBytes = 1
		s.startAllProcesses()
		s.commitCommands(commandCount, 0, 1, 2, 3)
		s.setPartitioned(true, managerA, managerZ, managerB, managerC)
		s.endOutageOfA(2)
		s.requireVoterRestartsAlone()
	}
}

// The log also syncs when one of its segments is full, which have 32 KiB in memory and 64 MiB on a disk. In some of the
// runs, the journal has started two generations since then.
func TestJournalRotationWaitsForASyncOfTheLog(t *testing.T) {
	for commandCount := 10; commandCount <= 150; commandCount += 10 {
		s := newScenario(t, 0)
		s.tuning.JournalBytes = 1
		s.startAllProcesses()
		s.commitCommands(commandCount, 0, 1, 2, 3)
		s.requireVoterRestartsAlone()
	}
}

// The two managers that have voted for all blocks of the first epoch are replaced, and a third does not return.
func TestClusterResumesAfterReplacementsAndAPowerLoss(t *testing.T) {
	s := newScenario(t, 0)
	s.startAllProcesses()
	s.commitCommands(3, 0, 1, 2, 3)
	s.cutPower(managerA)
	s.commitCommands(longOutageCommands, managerZ, managerB, managerC)
	s.startAllProcesses()
	s.waitUntilApplied(livenessBound, managerA)
	trust := consensustest.GetGenesis()
	for _, replaced := range []int{managerB, managerC} {
		successor := s.addLearner(trust)
		s.waitUntilApplied(livenessBound, successor.id)
		s.submitReconfiguration(successor, replaced)
		s.waitForPhase(successor.id, node.PhaseVoting)
		s.commitCommands(1, managerA, managerZ, successor.id)
		s.cutPower(replaced)
		trust = successor.keys.Trust
	}
	returning := []int{managerA, learner, learner + 1}
	s.commitCommands(1, returning...)
	s.cutPower(append(returning, managerZ)...)
	for _, index := range returning {
		s.machines[index].startProcess(false)
	}
	s.waitUntilApplied(livenessBound, returning...)
	s.commitCommands(1, returning...)
}
