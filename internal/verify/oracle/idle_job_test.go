package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunOfAnIdleJobRevealsTheRemedyOfAGlobalTask(t *testing.T) {
	history := GenerateHistory(7025163, AtLevel6)
	require.Nil(t, history.Run(NewStatistics()))
	require.Regexp(t, `(?s)'quorate job run' starts.*run_job.*insufficient CPU`, history.FormatTranscript(), "the history no longer waits for an idle job")
}
