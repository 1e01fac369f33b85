package state

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestByteBudgetDelaysOnlyLargeCommandsAndSurvivesASnapshot(t *testing.T) {
	for level, expected := range map[uint32]Class{1: Executable, 2: Future} {
		c := newClusterAtLevel(t, level)
		buildLargeCommand := func() *Command {
			return c.openSession("root").buildCommand(buildScale(strings.Repeat("x", 2_000_000), 1))
		}
		for range 4 {
			require.Equal(t, 1, len(c.executeBlock(nil, buildLargeCommand()).Results), "result count")
		}
		c.state = reloadState(t, c.state)
		require.Equal(t, expected, c.state.Classify(buildLargeCommand()), "class of a large command")
		c.applyOperations(buildDeploy("web", 0))
		c.advanceTime(1500)
		require.Equal(t, expected, c.state.Classify(buildLargeCommand()), "class after 1.5 s")
		c.advanceTime(500)
		require.Equal(t, Executable, c.state.Classify(buildLargeCommand()), "class after 2 s")
		c.advanceTime(6000)
		require.Zero(t, c.state.byteUsages.Len(), "row count after the refill")
	}
}
