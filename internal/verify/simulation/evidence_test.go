package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Z's node is honest, so only the evidence can keep it from leading. Only B sees the conflict, and its first copies of
// the evidence are lost.
func TestEvidenceReachesEveryManagerAndEndsTheTermsOfItsSigner(t *testing.T) {
	s := newScenario(t, 0)
	var proposal *peerpb.Block
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage {
		if message.Block != nil {
			proposal = message.Block
		}
		return message
	})
	s.startAllProcesses()
	s.commitCommands(1, managerA, managerB, managerC)
	s.network.filter = func(_, _ *machine, message *peerpb.PeerMessage) bool { return message.Evidence == nil }
	header := s.archive.recordBlock(proposal).Header
	header.Height += 2
	for _, payload := range [][]byte{nil, make([]byte, emptyCommandBytes)} {
		s.sendFromFaulty(managerB, &peerpb.PeerMessage{Block: s.getSigner(managerZ).SignProposal(header, payload, nil)})
	}
	s.runFor(100 * time.Millisecond)
	s.network.filter = func(_, to *machine, message *peerpb.PeerMessage) bool {
		return message.Evidence == nil || to.id != managerZ
	}
	s.setPartitioned(true, managerB, managerA, managerC)
	s.setPartitioned(false, managerB, managerA, managerC)
	s.runFor(time.Second)
	s.cutPower(managerA)
	s.startAllProcesses()

	for range 150 {
		s.commitCommands(1, managerA, managerB, managerC)
		require.NotEqual(t, managerZ, peerpb.GetLeader(s.checker.highest.View), "the leader of the commit at %v", s.Elapsed)
		s.runFor(time.Second)
	}
}
