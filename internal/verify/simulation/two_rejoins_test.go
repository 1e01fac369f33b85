package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// newScenarioWithFaultyZ returns a running cluster, in which Z has sent B and C the result of forgeVote after each of its block votes.
func newScenarioWithFaultyZ(t *testing.T, forgeVote func(s *scenario, view uint64) *peerpb.Vote) *scenario {
	s := newScenario(t, 0)
	s.scriptFaulty(func(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if vote := message.Vote; len(vote.GetCheckpoint()) > 0 && peer != managerA && forgeVote != nil {
			s.sendFromFaulty(peer, &peerpb.PeerMessage{Vote: forgeVote(s, vote.View)})
		}
		return message
	})
	s.startAllProcesses()
	s.commitCommands(1, managerA, managerB, managerC)
	s.runFor(time.Second)
	return s
}

// sendEarlySkipOfZ shows B and C a signature that the journal of Z lacks, and that conflicts with no other.
func (s *scenario) sendEarlySkipOfZ() {
	view := s.machines[managerB].running.node.Describe().View + 3
	// All managers, and so Z itself, would follow the leader's own skip vote.
	if peerpb.GetLeader(view) == managerZ {
		view++
	}
	for _, peer := range []int{managerB, managerC} {
		s.sendFromFaulty(peer, &peerpb.PeerMessage{Vote: s.getSigner(managerZ).SignSkipVote(view)})
	}
	s.runFor(4 * scenarioLatency)
}

func signSkipOfZ(s *scenario, view uint64) *peerpb.Vote {
	return s.getSigner(managerZ).SignSkipVote(view)
}

// canCommitAfterRestartOfZ loses the journal of A, and restarts Z with the honest program.
func (s *scenario) canCommitAfterRestartOfZ() bool {
	s.loseJournalOfA()
	s.makeFaultyHonest()
	s.waitForPhase(managerA, node.PhaseRejoining)
	s.runFor(livenessBound)
	s.submitCommand()
	s.runFor(livenessBound)
	s.requireNoViolation()
	return s.machines[managerB].running.IsApplied(s.commands[len(s.commands)-1])
}

// Z may be honest and rolled back, and A the faulty manager that only claims to rejoin.
func TestManagerWithoutEvidenceAgainstItKeepsRejoiningBesideAnother(t *testing.T) {
	s := newScenarioWithFaultyZ(t, nil)
	s.sendEarlySkipOfZ()
	s.canCommitAfterRestartOfZ()
	require.Equal(t, node.PhaseRejoining, s.machines[managerZ].running.status.Phase)
}

func TestEvidenceAgainstAnotherManagerEndsNoRejoin(t *testing.T) {
	for name, isJournalStale := range map[string]bool{"lost journal": false, "stale journal": true} {
		t.Run(name, func(t *testing.T) {
			s := newScenarioWithFaultyZ(t, signSkipOfZ)
			oldKeys := s.machines[managerA].disk.copyDirectory(keyDirectoryPath)
			s.commitCommands(3, managerA, managerB, managerC)
			s.byzantine.script = func(sender *process, peer int, message *peerpb.PeerMessage) {
				if message.Ping != nil {
					message = message.CloneVT()
					message.Ping.RejoinNonce, message.Ping.Commit = []byte("a nonce that Z does not need...."), nil
					s.sendMessage(sender.machine, peer, message, 0)
				}
			}
			s.loseJournalOfA()
			if isJournalStale {
				s.machines[managerA].disk.replaceDirectory(keyDirectoryPath, oldKeys)
			}
			s.startAllProcesses()
			s.waitForPhase(managerA, node.PhaseRejoining)
			s.runFor(livenessBound)
			require.Equal(t, node.PhaseRejoining, s.machines[managerA].running.status.Phase)
		})
	}
}

func TestProvenFaultyManagerWithoutAJournalKeepsRejoining(t *testing.T) {
	s := newScenarioWithFaultyZ(t, signSkipOfZ)
	s.cutPower(managerZ)
	s.machines[managerZ].loseJournal()
	require.False(t, s.canCommitAfterRestartOfZ())
	require.Equal(t, node.PhaseRejoining, s.machines[managerZ].running.status.Phase)
}
