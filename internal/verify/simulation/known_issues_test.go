package simulation

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestCommitsResumeAfterAForgingManagerRestartsBesideALostJournal(t *testing.T) {
	require.True(t, newScenarioWithFaultyZ(t, nil).canCommitAfterRestartOfZ(), "without a forged vote")
	s := newScenarioWithFaultyZ(t, nil)
	s.sendEarlySkipOfZ()
	knownissue.ExpectFailure(t, "HALT-124", lo.Validate(s.canCommitAfterRestartOfZ(), "no command has applied within %v", livenessBound))
}

func TestCommitsResumeAfterAnEquivocatingManagerRestartsBesideALostJournal(t *testing.T) {
	s := newScenarioWithFaultyZ(t, signSkipOfZ)
	s.sendEarlySkipOfZ()
	knownissue.ExpectFailure(t, "HALT-124", lo.Validate(s.canCommitAfterRestartOfZ(), "no command has applied within %v", livenessBound))
}
