package state

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func buildDeployWithLongConstraints(image string) *api.Operation {
	return buildEditedDeploy("shop", 1, func(spec *api.ServiceSpec) {
		spec.Task.Image, spec.Placement = image, &api.Placement{}
		for index := range 31 {
			spec.Placement.Constraints = append(spec.Placement.Constraints, fmt.Sprintf("node.labels.k%d!=%s", index, strings.Repeat("V", 2000)))
		}
	})
}

// measureAllocationPerChargedByte returns the bytes that a constrained deployer's dry runs of operation allocate for each byte
// that they take from its budget, beside two revisions with long constraints.
func measureAllocationPerChargedByte(t *testing.T, operation *api.Operation) float64 {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddBounded("shop", roleDeployer, "shop", &api.OperatorBounds{Constraints: []string{"node.labels.a!=b"}}))
	for _, image := range []string{"first", "second"} {
		c.expectResult("shop", codeApplied, "", buildDeployWithLongConstraints(image))
		c.settleTasks()
	}
	client, block := c.openSession("shop"), Block{Height: c.state.Height() + 1}
	for range 20 {
		block.Commands = append(block.Commands, client.buildCommand(operation, dryRunOperation))
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	next, effects := c.state.Execute(block)
	runtime.ReadMemStats(&after)
	require.Equal(t, api.ResultCode_RESULT_CODE_DRY_RUN, effects.Results[0].Code, effects.Results[0].Message)
	chargedBytes := c.state.GetByteBudget(block.Commands[0].Signer) - next.GetByteBudget(block.Commands[0].Signer)
	require.Positive(t, chargedBytes)
	return float64(after.TotalAlloc-before.TotalAlloc) / float64(chargedBytes)
}

func TestDryRunOfARollbackIsChargedLikeThatOfADeployOfItsTarget(t *testing.T) {
	rollback := &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "shop"}}}
	deployRatio := measureAllocationPerChargedByte(t, buildDeployWithLongConstraints("first"))
	rollbackRatio := measureAllocationPerChargedByte(t, rollback)
	t.Logf("allocated bytes per charged byte: %.1f for the deploy, %.1f for the rollback", deployRatio, rollbackRatio)
	require.Less(t, rollbackRatio, 2*deployRatio)
}
