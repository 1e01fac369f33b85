package simulation

import (
	"testing"
	"time"

	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Z gives B and C different blocks while A has lost its data. Only A can end that view.
func TestWipedManagerEndsAViewInWhichTheLeaderEquivocated(t *testing.T) {
	s := newScenario(t, 0)
	x, conflicting := s.captureConflictingBlocks()
	s.replaceDataOfA(nil)
	s.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: x})
	s.sendFromFaulty(managerC, &peerpb.PeerMessage{Block: conflicting})
	s.waitUntil("B and C have voted", time.Second, func() bool { return s.findSentVote(managerB, 1) != nil && s.findSentVote(managerC, 1) != nil })
	s.startAllProcesses()
	s.requireLiveness()
}

// The same tie, but A has voted for X and only Z knows it. X may be final, so A's skip vote would lock the conflicting
// block.
func TestRejoiningManagerLeavesATieInWhichItMayHaveVoted(t *testing.T) {
	s := newScenario(t, 0)
	x, conflicting := s.captureConflictingBlocks()
	s.network.filter = func(from, to *machine, message *peerpb.PeerMessage) bool {
		return from.id != managerA || to.id == managerZ || message.Ping != nil
	}
	s.sendFromFaulty(managerA, &peerpb.PeerMessage{Block: x})
	s.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: x})
	s.sendFromFaulty(managerC, &peerpb.PeerMessage{Block: conflicting})
	s.waitUntil("X is final", time.Second, func() bool { return s.checker.highest.Height == 1 })
	s.loseJournalOfA()
	s.startAllProcesses()
	s.runFor(livenessBound)
	if s.requireNoViolation(); len(s.findSentVote(managerA, 1).Checkpoint) == 0 {
		t.Fatal("A has skipped the view in which it voted for X")
	}
}

// Both directories of A go back to before its vote for X. B exposes that, and is unreachable after A's next restart.
func TestExposedJournalStaysUnusableAfterARestart(t *testing.T) {
	s := newScenario(t, 0)
	x, conflicting := s.captureConflictingBlocks()
	target := s.machines[managerA].disk
	oldKeys, oldData := target.copyDirectory(keyDirectoryPath), target.copyDirectory(dataDirectoryPath)
	s.network.filter = func(from, to *machine, message *peerpb.PeerMessage) bool {
		return from.id == managerZ || message.Ping != nil || message.StartupReply != nil || from.id == managerA && to.id == managerB
	}
	s.sendFromFaulty(managerA, &peerpb.PeerMessage{Block: x})
	s.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: x})
	s.sendFromFaulty(managerC, &peerpb.PeerMessage{Block: conflicting})
	s.waitUntil("X is final", time.Second, func() bool { return s.checker.highest.Height == 1 && s.findSentVote(managerC, 1) != nil })
	s.runFor(100 * time.Millisecond)
	s.replaceDataOfA(oldData)
	s.loseJournalOfA()
	target.replaceDirectory(keyDirectoryPath, oldKeys)
	s.startAllProcesses()
	s.waitForPhase(managerA, node.PhaseRejoining)
	s.runFor(10 * time.Millisecond)

	s.cutPower(managerA)
	s.setPartitioned(true, managerB, managerA)
	s.startAllProcesses()
	for range 20 {
		s.runFor(100 * time.Millisecond)
		s.sendFromFaulty(managerA, &peerpb.PeerMessage{Vote: s.findSentVote(managerB, 1)})
		s.sendFromFaulty(managerA, &peerpb.PeerMessage{Vote: s.findSentVote(managerC, 1)})
	}
	if s.requireNoViolation(); len(s.findSentVote(managerA, 1).Checkpoint) == 0 {
		t.Fatal("A has skipped the view in which it voted for X")
	}
}
