package state

import (
	"fmt"
	"runtime"
	"strings"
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
	return c.measureCommandBytes(t, "root", expectedCode, operations...)
}

func (c *cluster) measureCommandBytes(t *testing.T, signer string, expectedCode api.ResultCode, operations ...*api.Operation) uint64 {
	client, block := c.openSession(signer), Block{Height: c.state.Height() + 1}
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

// measureConstrainedDryRun returns the bytes that a constrained deployer's dry run of operation allocates, beside a service
// whose two revisions have constraintCount long constraints.
func measureConstrainedDryRun(t *testing.T, constraintCount int, operation *api.Operation) uint64 {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{Constraints: []string{"node.labels.a!=b"}}))
	for _, image := range []string{"first", "second"} {
		c.expectResult("shop", codeApplied, "", buildEditedDeploy("shop", 1, func(spec *api.ServiceSpec) {
			spec.Task.Image, spec.Placement = image, &api.Placement{}
			for index := range constraintCount {
				spec.Placement.Constraints = append(spec.Placement.Constraints, fmt.Sprintf("node.labels.k%d!=%s", index, strings.Repeat("V", 2000)))
			}
		}))
		c.settleTasks()
	}
	return c.measureCommandBytes(t, "shop", api.ResultCode_RESULT_CODE_DRY_RUN, operation, &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}})
}

func TestDryRunParsesNoStoredConstraints(t *testing.T) {
	update := buildEditedDeploy("shop", 1, func(spec *api.ServiceSpec) {
		spec.Update = &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
	})
	for _, operation := range []*api.Operation{buildScale("shop", 2), update} {
		require.Less(t, measureConstrainedDryRun(t, 31, operation), 2*measureConstrainedDryRun(t, 0, operation), "bytes for %v", operation)
	}
}
