package state

import (
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
)

const (
	scannedServiceCount = 9600
	// allowedDeployerCount is the number of deployers without a prefix whose scans reach maxScanCost.
	allowedDeployerCount = maxScanCost/(scannedServiceCount/store.RowsPerScanCost) + 1
)

func newClusterWithManyServices(t *testing.T, level uint32) *cluster {
	c := newClusterAtLevel(t, level)
	for _, deploys := range lo.Chunk(lo.Times(scannedServiceCount, func(index int) *api.Operation { return buildDeploy(fmt.Sprint("s", index), 0) }), MaxOperations) {
		c.applyOperations(deploys...)
		c.jumpTime(60_000)
	}
	return c
}

func buildAddOperators(count int, role api.Role, prefix string) []*api.Operation {
	return lo.Times(count, func(index int) *api.Operation { return buildAddOperator(fmt.Sprint("key", index), role, prefix) })
}

// The addition or update of a deployer scans the services that it may deploy.
func TestScansForChangedDeployersAreLimited(t *testing.T) {
	const exceeded = api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED
	base := newClusterWithManyServices(t, FeatureLevel)
	additions := buildAddOperators(allowedDeployerCount+1, roleDeployer, "")
	for name, runCase := range map[string]func(*cluster){
		"additions in a command": func(c *cluster) {
			c.expectResult("root", exceeded, "in separate commands", additions...)
			c.applyOperations(additions[1:]...)
			c.applyOperations(additions[0])
		},
		"updates in a command": func(c *cluster) {
			c.applyOperations(additions[0])
			updates := lo.Times(len(additions), func(int) *api.Operation {
				return buildUpdateOperator(&api.UpdateOperator{Name: "key0", ExpiresAtMs: new(int64(0))})
			})
			c.expectResult("root", exceeded, "in separate commands", updates...)
			c.applyOperations(updates[1:]...)
		},
		"additions in a proposal": func(c *cluster) {
			c.applyOperations(buildAddOperator("second", roleAdmin, ""), buildAddOperator("third", roleAdmin, ""), buildSetThreshold(2))
			c.expectResult("root", exceeded, "in separate commands", buildPropose(additions...))
			first := c.openSession("root").buildCommand(buildPropose(additions[1:]...))
			second := c.openSession("root").buildCommand(buildPropose(additions[0]))
			approver := c.openSession("second")
			for _, commands := range [][]*Command{{first, second}, {approver.buildCommand(buildApprove(first.ID[:])), approver.buildCommand(buildApprove(second.ID[:]))}} {
				for index := range commands {
					results := c.executeBlock(nil, commands[index:]...).Results
					require.Len(c.t, results, 1)
					require.Equal(c.t, codeApplied, results[0].Code, results[0].Message)
				}
			}
			require.Equal(c.t, len(additions)+3, c.state.operators.byName.Len())
		},
		"additions in a block": func(c *cluster) {
			client := c.openSession("root")
			commands := lo.Map(additions, func(addition *api.Operation, _ int) *Command { return client.buildCommand(addition) })
			suspension := c.openSession("root").buildCommand(buildSuspend("key0"))
			results := c.executeBlock(nil, append(commands, suspension)...).Results
			require.Len(c.t, results, allowedDeployerCount+1)
			require.Equal(c.t, suspension.ID[:], results[allowedDeployerCount].CommandId, "a suspension is never postponed")
			require.Equal(c.t, codeApplied, c.executeBlock(nil, commands[allowedDeployerCount]).Results[0].Code)
		},
		"deployers of an unused prefix": func(c *cluster) { c.applyOperations(buildAddOperators(500, roleDeployer, "team")...) },
		"scalers":                       func(c *cluster) { c.applyOperations(buildAddOperators(500, roleScaler, "")...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.state, c.sessionCount = base.state, base.sessionCount
			runCase(c)
		})
	}
}

func TestLevel3DoesNotLimitChangesOfDeployers(t *testing.T) {
	newClusterWithManyServices(t, 3).applyOperations(buildAddOperators(allowedDeployerCount+1, roleDeployer, "")...)
}
