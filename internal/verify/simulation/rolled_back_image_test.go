package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// rollBackA returns with all managers stopped but Z, which is cut off. Z alone has seen a vote of A, and both directories of
// A are from before that vote.
func rollBackA(t *testing.T) *scenario {
	s := newScenario(t, 0)
	s.startAllProcesses()
	s.commitCommands(3, 0, 1, 2, 3)
	s.runFor(200 * time.Millisecond)
	target := s.machines[managerA].disk
	oldKeys, oldData := target.copyDirectory(keyDirectoryPath), target.copyDirectory(dataDirectoryPath)
	s.network.filter = func(_, to *machine, _ *peerpb.PeerMessage) bool { return to.id == managerA || to.id == managerZ }
	s.submitCommand()
	s.runFor(3 * scenarioLatency)
	s.cutPower(managerB, managerC)
	s.network.filter = nil
	s.setPartitioned(true, managerZ, managerA, managerB, managerC)
	s.replaceDataOfA(oldData)
	s.loseJournalOfA()
	target.replaceDirectory(keyDirectoryPath, oldKeys)
	s.machines[managerA].startProcess(false)
	return s
}

func TestStartupCheckNeedsTwoPeersAtOnce(t *testing.T) {
	s := rollBackA(t)
	for _, peer := range []int{managerB, managerC} {
		s.machines[peer].startProcess(false)
		s.runFor(time.Second)
		require.Equal(t, node.PhaseStarting, s.machines[managerA].running.status.Phase)
		s.cutPower(peer)
	}
	s.setPartitioned(false, managerZ, managerA, managerB, managerC)
	s.waitForPhase(managerA, node.PhaseRejoining)
	s.startAllProcesses()
	s.requireLiveness()
}

func TestPeerThatMissedTheStartupCheckStillExposesAStaleJournal(t *testing.T) {
	s := rollBackA(t)
	// A gets no reason to sign.
	s.network.filter = func(_, to *machine, message *peerpb.PeerMessage) bool {
		return to.id != managerA || message.Ping != nil || message.StartupReply != nil
	}
	s.startAllProcesses()
	s.waitForPhase(managerA, node.PhaseVoting)
	s.runFor(300 * time.Millisecond)
	// The checker has taken the readiness of A for the end of a rejoin.
	s.machines[managerA].hasLostJournal = true
	s.setPartitioned(false, managerZ, managerA)
	s.waitForPhase(managerA, node.PhaseRejoining)
	s.network.filter = nil
	s.setPartitioned(false, managerZ, managerB, managerC)
	s.requireLiveness()
}

// A cannot tell this from a restart while Z is down, after which it must vote.
func TestRolledBackManagerCountsAsFaultyWhileItsOnlyWitnessIsUnreachable(t *testing.T) {
	s := rollBackA(t)
	s.startAllProcesses()
	s.submitCommand()
	s.runFor(livenessBound)
	require.ErrorContains(t, s.violation, "m0 voted")
}
