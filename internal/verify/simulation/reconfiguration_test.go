package simulation

import (
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const learner = certificate.ManagerCount

func (s *scenario) prepareLearner() {
	s.startAllProcesses()
	s.commitCommands(3, 0, 1, 2, 3)
	s.addLearner(consensustest.GetGenesis())
	s.waitUntilApplied(time.Second, learner)
}

func findEndingVote(message *peerpb.PeerMessage) (certificate.Checkpoint, bool) {
	checkpoint, err := certificate.DecodeCheckpoint(message.Vote.GetCheckpoint())
	return checkpoint, err == nil && checkpoint.EndsEpoch()
}

func TestReconfigurationThroughADescendantKeepsItsStateAndHeight(t *testing.T) {
	s := newScenario(t, 0)
	s.prepareLearner()
	// C skips the view of Z, which proposes the reconfiguration and is then cut off. That gives a lock and no commit.
	s.setPartitioned(true, managerZ, managerC)
	s.commitCommands(1, managerA, managerB, managerC)
	var reconfiguration certificate.Checkpoint
	s.network.filter = func(from, to *machine, message *peerpb.PeerMessage) bool {
		if header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader()); err == nil && to.id == managerC && peerpb.GetLeader(header.View) == managerZ {
			return false // A and B do not relay the blocks of Z either.
		}
		checkpoint, isEnding := findEndingVote(message)
		if isEnding && reconfiguration.View == 0 {
			reconfiguration = checkpoint
		}
		return reconfiguration.View == 0 || from.id != managerZ
	}
	s.ScheduleAfter(scenarioLatency+time.Millisecond, func() { s.setPartitioned(true, managerZ, managerA, managerB) })
	s.submitReconfiguration(s.machines[learner], managerZ)
	s.submitCommand()
	s.requireLiveness()
	final := s.checker.final[reconfiguration.Height]
	if s.counts["reconfiguration through a descendant"] == 0 || final.StateHash != reconfiguration.StateHash || !final.EndsEpoch() {
		t.Fatalf("the reconfiguration was %+v, and its height is now %+v", reconfiguration, final)
	}
	for _, index := range []int{managerA, managerB, managerC} {
		if epoch := s.machines[index].keys.OldestEpoch; epoch != 2 {
			t.Errorf("manager %d still has its key of epoch %d", index, epoch)
		}
	}
	s.healFaults()
	s.waitForPhase(managerZ, node.PhaseRetired)
}

// Z completes the reconfiguration only at one manager and stops responding. Another has seen nothing of the block.
func TestReconfigurationCompletedAtOneManagerStartsTheNewEpoch(t *testing.T) {
	for _, replaced := range []int{managerA, managerZ, managerB, managerC} {
		s := newScenario(t, 0)
		s.prepareLearner()
		// The restart ends the term of Z.
		s.cutPower(managerZ)
		s.startAllProcesses()
		s.commitCommands(1, 0, 1, 2, 3)
		s.runFor(time.Second)
		leader := peerpb.GetLeader(s.machines[managerA].running.committed.View)
		isolated := managerB + managerC - leader
		s.scriptFaulty(func(peer int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
			if _, isEnding := findEndingVote(message); isEnding && peer == managerA {
				return message
			}
			return nil
		})
		s.setPartitioned(true, isolated, managerA, managerZ, leader)
		s.network.filter = func(_, _ *machine, message *peerpb.PeerMessage) bool {
			message.Commit = nil
			return message.Ping == nil
		}
		s.submitReconfiguration(s.machines[learner], replaced)
		s.waitUntil("A knows the reconfiguration", time.Second, func() bool { return s.machines[managerA].keys.Trust.Current().Epoch() == 2 })
		s.cutPower(managerA, leader)
		s.healFaults()
		s.requireLiveness()
	}
}

// A client of epoch 1 reaches only Z, the partitioned A and the retired C. The checker fails if all three respond, or
// if all three would confirm a lease.
func TestOldEpochCannotServeAReadOrGrantALease(t *testing.T) {
	s := newScenario(t, 0)
	s.prepareLearner()
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage { return message })
	s.setPartitioned(true, managerA, managerZ, managerB, managerC, learner)
	s.network.filter = func(from, to *machine, message *peerpb.PeerMessage) bool {
		_, isEnding := findEndingVote(message)
		if isEnding && from.id == managerC {
			s.ScheduleAfter(scenarioLatency+time.Millisecond, func() { s.setPartitioned(true, managerC, managerZ, managerB, learner) })
		}
		return to.id != managerC || !isEnding && message.Commit == nil
	}
	s.submitReconfiguration(s.machines[learner], managerC)
	s.waitUntilApplied(time.Second, managerB)
	s.commitCommands(3, managerB, learner)
	s.checker.startRead()
	s.runFor(time.Second)
	retired := s.machines[managerC].running
	if s.requireNoViolation(); retired.committed.EndsEpoch() || len(retired.reads) != 1 || !retired.status.EpochEnding {
		t.Fatalf("C has %d waiting reads and status %+v, expected it to wait without knowing the reconfiguration", len(retired.reads), retired.status)
	}
	s.healFaults()
	s.requireLiveness()
}

func TestManagerThatMissedTwoReconfigurationsCatchesUp(t *testing.T) {
	s := newScenario(t, 1000)
	s.useFrequentSnapshots()
	s.prepareLearner()
	s.cutPower(managerA)
	s.submitReconfiguration(s.machines[learner], managerZ)
	s.commitCommands(20, managerB, learner)
	s.addLearner(s.machines[managerB].keys.Trust)
	s.waitUntilApplied(time.Second, learner+1)
	s.submitReconfiguration(s.machines[learner+1], managerB)
	s.commitCommands(20, managerC, learner+1)
	s.startAllProcesses()
	s.requireLiveness()
}

func TestNewEpochDoesNotWaitForALearnerWithTheFirstView(t *testing.T) {
	measureGap := func(replaced int) time.Duration {
		s := newScenario(t, 0)
		s.prepareLearner()
		s.runFor(time.Second)
		s.setPartitioned(true, learner, 0, 1, 2, 3)
		s.submitReconfiguration(s.machines[learner], replaced)
		s.waitUntil("A is in epoch 2", time.Second, func() bool { return s.machines[managerA].keys.Trust.Current().Epoch() == 2 })
		start := s.Elapsed
		s.commitCommands(1, managerA)
		return s.Elapsed - start
	}
	// The view change takes three message delays.
	first, other := measureGap(peerpb.GetLeader(1)), measureGap(peerpb.GetLeader(3))
	if first > other+4*scenarioLatency {
		t.Errorf("the first commit took %v after the first leader was replaced, and %v after another manager was", first, other)
	}
	t.Logf("%v and %v", first, other)
}
