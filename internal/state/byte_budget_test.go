package state

import (
	"strings"
	"testing"
)

func TestByteBudgetDelaysOnlyLargeCommandsAndSurvivesASnapshot(t *testing.T) {
	for level, expected := range map[uint32]Class{1: Executable, 2: Future} {
		c := newClusterAtLevel(t, level)
		buildLargeCommand := func() *Command {
			return c.openSession("root").buildCommand(buildScale(strings.Repeat("x", 2_000_000), 1))
		}
		for range 4 {
			expectEqual(t, "result count", len(c.executeBlock(nil, buildLargeCommand()).Results), 1)
		}
		c.state = reloadState(t, c.state)
		expectEqual(t, "class of a large command", c.state.Classify(buildLargeCommand()), expected)
		c.applyOperations(buildDeploy("web", 0))
		c.advanceTime(1500)
		expectEqual(t, "class after 1.5 s", c.state.Classify(buildLargeCommand()), expected)
		c.advanceTime(500)
		expectEqual(t, "class after 2 s", c.state.Classify(buildLargeCommand()), Executable)
		c.advanceTime(6000)
		expectEqual(t, "row count after the refill", c.state.byteUsages.Len(), 0)
	}
}
