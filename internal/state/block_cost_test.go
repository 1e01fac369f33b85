package state

import (
	"runtime"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// buildForkingBlock returns a block with commandCount commands of 32 keys. Each has operationCount operations, and so forks the state.
func buildForkingBlock(t testing.TB, commandCount, operationCount int) (*State, Block) {
	const keyCount = 32
	c := newCluster(t)
	c.applyOperations(append(buildAddOperators(keyCount, roleDeployer, ""), buildEach(operationCount, "s", func(name string) *api.Operation { return buildDeploy(name, 0) })...)...)
	sessions := lo.Map(buildAddOperators(keyCount, roleDeployer, ""), func(add *api.Operation, _ int) *session { return c.openSession(add.GetAddOperator().Name) })
	return c.state, Block{Height: c.state.Height() + 1, Commands: lo.Times(commandCount, func(index int) *Command {
		return sessions[index%keyCount].buildCommand(buildEach(operationCount, "s", func(name string) *api.Operation { return buildScale(name, uint32(index%2)) })...)
	})}
}

// Allocated bytes stand for work, because time depends on the machine's load.
func TestWorkOfABlockIsLinearInItsCommands(t *testing.T) {
	measureBytesPerCommand := func(commandCount int) uint64 {
		parent, block := buildForkingBlock(t, commandCount, 2)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, effects := parent.Execute(block)
		runtime.ReadMemStats(&after)
		require.Len(t, effects.Results, commandCount)
		require.Equal(t, codeApplied, effects.Results[commandCount-1].Code)
		return (after.TotalAlloc - before.TotalAlloc) / uint64(commandCount)
	}
	require.Less(t, measureBytesPerCommand(4096), 3*measureBytesPerCommand(128)/2)
}

func BenchmarkFullBlockOfForkingCommands(b *testing.B) {
	parent, block := buildForkingBlock(b, 4096, 15)
	b.ReportAllocs()
	for b.Loop() {
		parent.Execute(block)
	}
}
