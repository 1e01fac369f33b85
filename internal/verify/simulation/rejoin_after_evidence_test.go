package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// publishEvidenceAgainstA stands for an earlier rollback, in which A has signed a skip vote beside one of its block votes.
func (s *scenario) publishEvidenceAgainstA() {
	view := uint64(1)
	for len(s.findSentVote(managerA, view).GetCheckpoint()) == 0 {
		view++
	}
	s.checker.expectedEvidence = &api.Evidence{
		FormatVersion: certificate.EvidenceVersion, Epoch: 1, Signer: managerA,
		First: extractStatement(s.findSentVote(managerA, view)), Second: extractStatement(s.getSigner(managerA).SignSkipVote(view)),
	}
	for _, peer := range []int{managerA, managerB, managerC} {
		s.sendFromFaulty(peer, &peerpb.PeerMessage{Evidence: s.checker.expectedEvidence})
	}
	s.runFor(time.Second)
}

// rollBackABesideAFalseRejoin returns the checker's violation. A notices its rollback, and the faulty Z then claims to rejoin too.
func rollBackABesideAFalseRejoin(t *testing.T, hasEarlierEvidence bool) error {
	s, claimsRejoin := newScenario(t, 0), false
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if claimsRejoin && message.Ping != nil {
			message = message.CloneVT()
			message.Ping.RejoinNonce = []byte("a nonce that Z does not need....")
		}
		return message
	})
	s.startAllProcesses()
	s.commitCommands(3, managerA, managerB, managerC)
	if hasEarlierEvidence {
		s.publishEvidenceAgainstA()
	}
	// A completes a rejoin, so its journal is current again.
	s.loseJournalOfA()
	s.startAllProcesses()
	s.waitForPhase(managerA, node.PhaseRejoining)
	s.waitForPhase(managerA, node.PhaseVoting)
	s.runFor(livenessBound)
	s.commitCommands(3, managerA, managerB, managerC)
	s.runFor(200 * time.Millisecond)

	disk := s.machines[managerA].disk
	oldKeys, oldData := disk.copyDirectory(keyDirectoryPath), disk.copyDirectory(dataDirectoryPath)
	s.network.filter = func(_, to *machine, message *peerpb.PeerMessage) bool {
		return to.id == managerA || to.id == managerZ || message.Vote == nil && (to.id == managerB || message.Block == nil)
	}
	sent := s.checker.getStatements(statementKey{1, s.machines[managerA].running.node.Describe().View, managerA})
	voteCount := len(sent.blockVotes)
	s.submitCommand()
	s.waitUntil("A has voted", livenessBound, func() bool { return len(sent.blockVotes) > voteCount })
	s.runFor(2 * scenarioLatency)
	s.cutPower(managerB, managerC)
	s.network.filter = nil
	s.replaceDataOfA(oldData)
	s.loseJournalOfA()
	disk.replaceDirectory(keyDirectoryPath, oldKeys)
	s.machines[managerA].startProcess(false)
	s.waitForPhase(managerA, node.PhaseRejoining)
	s.requireNoViolation()

	claimsRejoin = true
	s.runFor(time.Second)
	// Z withholds the forgotten block, so A ends the view without it.
	s.network.filter = func(from, _ *machine, message *peerpb.PeerMessage) bool {
		return from.id != managerZ || message.Block == nil && len(message.Vote.GetCheckpoint()) == 0
	}
	s.machines[managerC].startProcess(false)
	s.submitCommand()
	s.runFor(livenessBound)
	return s.violation
}

func TestFaultyPeerEndsNoRejoinWithEvidenceFromBeforeAnEarlierRejoin(t *testing.T) {
	require.NoError(t, rollBackABesideAFalseRejoin(t, false), "without evidence")
	require.NoError(t, rollBackABesideAFalseRejoin(t, true), "with evidence")
}
