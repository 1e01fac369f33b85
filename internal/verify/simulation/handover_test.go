package simulation

import (
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/replica/node"
)

const newcomer = certificate.ManagerCount

func (s *scenario) prepareNewcomer() {
	s.startAll()
	s.commitCommands(3, 0, 1, 2, 3)
	s.addNewcomer(getFixture().genesis)
	s.waitUntilApplied(time.Second, newcomer)
}

func findEndingVote(message *api.PeerMessage) (certificate.Checkpoint, bool) {
	checkpoint, err := certificate.DecodeCheckpoint(message.Vote.GetCheckpoint())
	return checkpoint, err == nil && checkpoint.EndsEpoch()
}

func TestHandoverThroughADescendantKeepsItsStateAndHeight(t *testing.T) {
	s := newScenario(t, 0)
	s.prepareNewcomer()
	// C skips the view of Z, which proposes the handover and is then cut off. That gives a lock and no commit.
	s.setCut(true, managerZ, managerC)
	s.commitCommands(1, managerA, managerB, managerC)
	var handover certificate.Checkpoint
	s.network.filter = func(from, to *machine, message *api.PeerMessage) bool {
		if header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader()); err == nil && to.id == managerC && certificate.GetLeader(header.View) == managerZ {
			return false // A and B do not relay the blocks of Z either.
		}
		checkpoint, isEnding := findEndingVote(message)
		if isEnding && handover.View == 0 {
			handover = checkpoint
		}
		return handover.View == 0 || from.id != managerZ
	}
	s.scheduleEvent(scenarioLatency+time.Millisecond, func() { s.setCut(true, managerZ, managerA, managerB) })
	s.submitHandover(s.machines[newcomer], managerZ)
	s.submitCommand()
	s.requireLiveness()
	final := s.checker.final[handover.Height]
	if s.counts["handover through a descendant"] == 0 || final.StateHash != handover.StateHash || !final.EndsEpoch() {
		t.Fatalf("the handover was %+v, and its height is now %+v", handover, final)
	}
	for _, index := range []int{managerA, managerB, managerC} {
		if epoch := s.machines[index].keys.oldestEpoch; epoch != 2 {
			t.Errorf("manager %d still has its key of epoch %d", index, epoch)
		}
	}
	s.healFaults()
	s.waitForPhase(managerZ, node.PhaseRetired)
}

// Z completes the handover only at one manager and falls silent. Another has seen nothing of the block.
func TestHandoverCompletedAtOneManagerStartsTheNewEpoch(t *testing.T) {
	for _, replaced := range []int{managerA, managerZ, managerB, managerC} {
		s := newScenario(t, 0)
		s.prepareNewcomer()
		// The restart ends the term of Z.
		s.cutPower(managerZ)
		s.startAll()
		s.commitCommands(1, 0, 1, 2, 3)
		s.runFor(time.Second)
		leader := certificate.GetLeader(s.machines[managerA].running.committed.View)
		isolated := managerB + managerC - leader
		s.scriptLiar(func(peer int, message *api.PeerMessage) *api.PeerMessage {
			if _, isEnding := findEndingVote(message); isEnding && peer == managerA {
				return message
			}
			return nil
		})
		s.setCut(true, isolated, managerA, managerZ, leader)
		s.network.filter = func(_, _ *machine, message *api.PeerMessage) bool {
			return message.Commit == nil && message.Ping == nil
		}
		s.submitHandover(s.machines[newcomer], replaced)
		s.waitUntil("A knows the handover", time.Second, func() bool { return s.machines[managerA].keys.trust.Current().Epoch() == 2 })
		s.cutPower(managerA, leader)
		s.healFaults()
		s.requireLiveness()
	}
}

// A client of epoch 1 hears only Z, the cut-off A and the retired C. The checker fails if all three answer, or if all
// three would confirm a lease.
func TestOldEpochCannotAnswerAReadOrGrantALease(t *testing.T) {
	s := newScenario(t, 0)
	s.prepareNewcomer()
	s.scriptLiar(func(_ int, message *api.PeerMessage) *api.PeerMessage { return message })
	s.setCut(true, managerA, managerZ, managerB, managerC, newcomer)
	s.network.filter = func(from, to *machine, message *api.PeerMessage) bool {
		_, isEnding := findEndingVote(message)
		if isEnding && from.id == managerC {
			s.scheduleEvent(scenarioLatency+time.Millisecond, func() { s.setCut(true, managerC, managerZ, managerB, newcomer) })
		}
		return to.id != managerC || !isEnding && message.Commit == nil
	}
	s.submitHandover(s.machines[newcomer], managerC)
	s.waitUntilApplied(time.Second, managerB)
	s.commitCommands(3, managerB, newcomer)
	s.checker.startRead()
	s.runFor(time.Second)
	retired := s.machines[managerC].running
	if s.requireNoViolation(); retired.committed.EndsEpoch() || len(retired.reads) != 1 || !retired.status.EpochEnding {
		t.Fatalf("C has %d waiting reads and status %+v, expected it to wait without knowing the handover", len(retired.reads), retired.status)
	}
	s.healFaults()
	s.requireLiveness()
}

func TestManagerThatMissedTwoHandoversCatchesUp(t *testing.T) {
	s := newScenario(t, 1000)
	s.useFrequentSnapshots()
	s.prepareNewcomer()
	s.cutPower(managerA)
	s.submitHandover(s.machines[newcomer], managerZ)
	s.commitCommands(20, managerB, newcomer)
	s.addNewcomer(s.machines[managerB].keys.trust)
	s.waitUntilApplied(time.Second, newcomer+1)
	s.submitHandover(s.machines[newcomer+1], managerB)
	s.commitCommands(20, managerC, newcomer+1)
	s.startAll()
	s.requireLiveness()
}
