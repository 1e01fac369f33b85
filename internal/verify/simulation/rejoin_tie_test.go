package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// makeFaultyHonest restarts Z without its script, with the journal of its own node.
func (s *scenario) makeFaultyHonest() {
	s.byzantine.script = func(sender *process, peer int, message *peerpb.PeerMessage) {
		s.sendMessage(sender.machine, peer, message, 0)
	}
	s.cutPower(managerZ)
	s.startAllProcesses()
}

func TestEquivocationCausesNoTieWhileAFollowerIsDownOrRejoining(t *testing.T) {
	for name, isRejoining := range map[string]bool{"down": false, "rejoining": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenario(t, 0)
			x, conflicting := s.captureConflictingBlocks()
			if s.loseJournalOfA(); isRejoining {
				s.startAllProcesses()
			}
			s.runFor(4 * scenarioLatency)
			s.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: x})
			s.sendFromFaulty(managerC, &peerpb.PeerMessage{Block: conflicting})
			s.runFor(time.Second)
			s.makeFaultyHonest()
			s.requireLiveness()
		})
	}
}

func TestConflictingClosingVoteOfTheLeaderCausesNoTieDuringARejoin(t *testing.T) {
	s := newScenario(t, 0)
	x, conflicting := s.captureConflictingBlocks()
	s.loseJournalOfA()
	s.startAllProcesses()
	for _, message := range []*peerpb.PeerMessage{{Block: conflicting}, {Vote: s.getSigner(managerZ).SignViewChange(1, x.Header)}} {
		s.runFor(4 * scenarioLatency)
		s.sendFromFaulty(managerB, message)
		s.sendFromFaulty(managerC, message)
	}
	s.runFor(time.Second)
	s.makeFaultyHonest()
	s.requireLiveness()
}

// runTiedScenario ties a view. A may have voted for either block, so no rule can end it. The cluster needs a salvage.
func runTiedScenario(t *testing.T) *scenario {
	s := newScenario(t, 0)
	x, conflicting := s.captureConflictingBlocks()
	s.runFor(4 * scenarioLatency)
	s.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: x})
	s.sendFromFaulty(managerC, &peerpb.PeerMessage{Block: conflicting})
	s.runFor(scenarioLatency + time.Millisecond)
	s.loseJournalOfA()
	s.makeFaultyHonest()
	s.runFor(livenessBound)
	s.requireNoViolation()
	return s
}

func TestForkThatPrecedesTheLossOfAJournalCommitsNeitherBlock(t *testing.T) {
	require.Zero(t, runTiedScenario(t).machines[managerB].running.committed.Height)
}

func TestStatusNamesATieThatFormedBeforeTheLossOfAJournal(t *testing.T) {
	s := runTiedScenario(t)
	require.Zero(t, s.machines[managerB].running.committed.Height)
	require.Contains(t, s.machines[managerA].running.node.Describe().Error, "backup create --without-quorum")
	require.Empty(t, s.machines[managerB].running.node.Describe().Error)
}

// In this schedule, the leader signs the header of an empty block with a false payload hash.
func TestRelayedHeaderDoesNotAccuseItsSender(t *testing.T) {
	_, err := Run(90009573, getOptions())
	require.NoError(t, err)
}
