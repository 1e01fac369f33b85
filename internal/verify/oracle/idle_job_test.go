package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/knownissue"
)

func TestRunOfAnIdleJobRevealsTheRemedyOfAGlobalTask(t *testing.T) {
	history := GenerateHistory(7025163, AtLevel6)
	require.Nil(t, history.Run(NewStatistics()))
	require.Regexp(t, `(?s)'quorate job run' starts.*run_job.*insufficient CPU`, history.FormatTranscript(), "the history no longer waits for an idle job")
}

func TestMessageOfAPendingRunWithoutReplicasNamesARemedy(t *testing.T) {
	var err error
	if violation := GenerateHistory(7000763, WithControls).Run(NewStatistics()); violation != nil {
		err = violation
	}
	knownissue.ExpectFailure(t, "TASK-248", err)
}
