package simulation

import (
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// markBlock returns a copy of Z's proposal that marks A.
func (s *scenario) markBlock(proposal *peerpb.Block) *peerpb.PeerMessage {
	header := lo.Must(certificate.DecodeHeader(proposal.Header.Header))
	header.Mark = managerA + 1
	return &peerpb.PeerMessage{Block: s.getSigner(managerZ).SignProposal(header, proposal.Payload, proposal.Justification)}
}

func TestForkOfMarkedBlocksCausesNoTieDuringARejoin(t *testing.T) {
	s := newScenario(t, 0)
	x, conflicting := s.captureConflictingBlocks()
	s.loseJournalOfA()
	s.startAllProcesses()
	s.runFor(4 * scenarioLatency)
	s.sendFromFaulty(managerB, s.markBlock(x))
	s.sendFromFaulty(managerC, s.markBlock(conflicting))
	s.runFor(time.Second)
	require.NotEmpty(t, s.findSentVote(managerB, 1).Checkpoint)
	require.NotEmpty(t, s.findSentVote(managerC, 1).Checkpoint)
	s.makeFaultyHonest()
	s.requireLiveness()
}

// The leader still marks the manager that has returned, in blocks that can no longer commit.
func TestCommitsResumeIfAMarkedManagerHasReturnedAndAnotherFails(t *testing.T) {
	s := newScenario(t, 0)
	s.startAllProcesses()
	s.startLoad(5*time.Millisecond, time.Minute)
	for _, order := range [][2]int{{managerA, managerB}, {managerB, managerC}, {managerC, managerA}} {
		for range 2 {
			s.startAllProcesses()
			s.runFor(time.Second)
			s.cutPower(order[0])
			s.runFor(time.Second)
		}
		s.startAllProcesses()
		s.runFor(time.Second)
		s.cutPower(order[1])
		height := s.checker.highest.Height
		s.waitUntil("commits have resumed", time.Second, func() bool { return s.checker.highest.Height > height+20 })
	}
}

// The followers compare no header until they have each other's report.
func TestAbsenceIsReportedAtOnce(t *testing.T) {
	for _, phase := range []time.Duration{0, 50 * time.Millisecond} {
		s := newScenario(t, 0)
		s.startAllProcesses()
		s.runFor(time.Second + phase)
		isReported := false
		s.network.filter = func(from, _ *machine, message *peerpb.PeerMessage) bool {
			isReported = isReported || from.id == managerB && message.Ping.GetUnavailablePeers() == 1<<managerA
			return true
		}
		s.cutPower(managerA)
		s.waitUntil("B has reported A", 2*scenarioLatency, func() bool { return isReported })
	}
}
