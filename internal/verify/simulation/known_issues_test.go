package simulation

import (
	"testing"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// canCommitAfterRestartOfZ loses the journal of A and restarts Z with the honest program. If isForging, Z has sent a skip vote that its journal lacks.
func canCommitAfterRestartOfZ(t *testing.T, isForging bool) bool {
	s := newScenario(t, 0)
	s.scriptFaulty(func(_ int, message *peerpb.PeerMessage) *peerpb.PeerMessage { return message })
	s.startAllProcesses()
	s.commitCommands(1, managerA, managerB, managerC)
	s.runFor(time.Second)
	if isForging {
		view := s.machines[managerB].running.node.Describe().View + 3
		for _, peer := range []int{managerB, managerC} {
			s.sendFromFaulty(peer, &peerpb.PeerMessage{Vote: s.getSigner(managerZ).SignSkipVote(view)})
		}
	}
	s.runFor(4 * scenarioLatency)
	s.loseJournalOfA()
	s.makeFaultyHonest()
	s.runFor(livenessBound)
	s.submitCommand()
	s.runFor(livenessBound)
	s.requireNoViolation()
	return s.machines[managerB].running.IsApplied(s.commands[len(s.commands)-1])
}

func TestCommitsResumeAfterAForgingManagerRestartsBesideALostJournal(t *testing.T) {
	if !canCommitAfterRestartOfZ(t, false) {
		t.Fatal("commits have stopped without a forged vote")
	}
	knownissue.ExpectFailure(t, "HALT-124", lo.Validate(canCommitAfterRestartOfZ(t, true), "no command has applied within %v", livenessBound))
}
