package state

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// measureAllocatedBytes executes one command with operations beside a service with variableCount variables. Allocated
// bytes stand for work, because time depends on the machine's load.
func measureAllocatedBytes(t *testing.T, variableCount int, expectedCode api.ResultCode, operations ...*api.Operation) uint64 {
	c := newCluster(t)
	deploy := buildContainerDeploy("web", 0, nil)
	task := deploy.GetDeployService().Spec.Task
	for index := range variableCount {
		task.Env = append(task.Env, fmt.Sprintf("V%d=1", index))
	}
	c.applyOperations(deploy)
	client, block := c.openSession("root"), Block{Height: c.state.Height() + 1}
	for range 100 {
		block.Commands = append(block.Commands, client.buildCommand(operations...))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, effects := c.state.Execute(block)
	runtime.ReadMemStats(&after)
	require.Equal(t, expectedCode, effects.Results[0].Code, effects.Results[0].Message)
	return (after.TotalAlloc - before.TotalAlloc) / uint64(len(effects.Results))
}

// No budget of bytes covers a stored spec, and a command that does not apply can be repeated without end.
func TestCommandThatDoesNotApplyCostsNothingForTheStoredSpec(t *testing.T) {
	for code, last := range map[api.ResultCode]*api.Operation{
		api.ResultCode_RESULT_CODE_DRY_RUN:   {Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}},
		api.ResultCode_RESULT_CODE_NOT_FOUND: buildScale("missing", 1),
	} {
		for _, first := range []*api.Operation{buildRemoveService("web"), buildContainerDeploy("web", 0, nil)} {
			small, large := measureAllocatedBytes(t, 1, code, first, last), measureAllocatedBytes(t, 1024, code, first, last)
			require.Less(t, large, 2*small, "bytes for %v with the result %v", first, code)
		}
	}
}
