package oracle

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancellationOfAWaitingMoveReleasesTheRemediesOfOtherReplicas(t *testing.T) {
	history := GenerateHistory(201015, AtLevel6)
	require.Nil(t, history.Run(NewStatistics()))
	require.Contains(t, history.FormatTranscript(), "cannot change while volume", "the history no longer has a waiting move")
}
