package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

// costlyOperations has functions that prepare a state, and return an operation whose work depends on that state.
var costlyOperations = map[string]func(*cluster) *api.Operation{
	"operator.add": func(c *cluster) *api.Operation {
		c.applyOperations(buildEach(1600, "team-", func(name string) *api.Operation { return buildDeploy(name, 0) })...)
		return buildAddOperator("scaler", roleScaler, "team-")
	},
	"worker.add": func(c *cluster) *api.Operation {
		c.addProposals(1)
		return buildAddWorker("new")
	},
	"worker.update": func(c *cluster) *api.Operation {
		add := buildAddWorker("w0")
		add.GetAddWorker().Spec.Labels = buildLabels(127, 50)
		c.applyOperations(add)
		return buildUpdateWorker(&api.UpdateWorker{Name: "w0", AddLabels: []*api.Label{{Key: "a"}}})
	},
	"join-token.create": func(c *cluster) *api.Operation {
		c.applyInCommands(buildEach(1000, "token", c.buildLastingToken), 50)
		return c.buildLastingToken("new")
	},
	"grant.update": func(c *cluster) *api.Operation {
		c.applyOperations(buildUpdateGrant("web", strings.Join(lo.Times(100, func(index int) string { return fmt.Sprint("bind:/", index) }), " "), ""))
		return buildUpdateGrant("web", "privileged", "")
	},
	"secret.reshare": func(c *cluster) *api.Operation {
		put := c.buildPutSecret("key", "value")
		put.GetPutSecret().Labels = buildLabels(128, 4096)
		c.applyOperations(put)
		return c.buildReshares(c.state.Managers())[0]
	},
	"replacement.stage": func(c *cluster) *api.Operation {
		c.stageReplacement(0, "new")
		return c.buildStage()
	},
	"replacement.cancel": func(c *cluster) *api.Operation {
		c.applyOperations(buildEach(100, "secret", func(name string) *api.Operation { return c.buildPutSecret(name, "value") })...)
		c.stageReplacement(0, "new")
		return buildCancel()
	},
	"network.update": func(c *cluster) *api.Operation {
		c.beginRangeChange(20, 100)
		return buildUpdateNetwork(&api.UpdateNetwork{})
	},
	"service.logs": func(c *cluster) *api.Operation {
		c.applyOperations(buildDeploy("web", 0))
		return buildGrantLogAccess("web", deriveSealingKey("reader").PublicKey().Bytes())
	},
}

const dryRunCount = 800

// executeDryRuns executes a block with dryRunCount dry runs of operation, and returns the commands that have no result.
func (c *cluster) executeDryRuns(signer string, operation *api.Operation) (postponed []*Command) {
	client := c.openSession(signer)
	commands := lo.Times(dryRunCount, func(int) *Command { return client.buildCommand(operation, dryRunOperation) })
	results := c.executeBlock(nil, commands...).Results
	require.Equal(c.t, api.ResultCode_RESULT_CODE_DRY_RUN, results[0].Code, results[0].Message)
	return commands[len(results):]
}

// exhaustByteBudget repeats dry runs of operation until the byte budget of signer is empty.
func (c *cluster) exhaustByteBudget(signer string, operation *api.Operation) {
	for blockCount := 0; c.state.GetByteBudget(deriveKey(signer).Public()) > 0; blockCount++ {
		require.Less(c.t, blockCount, 10, "blocks without an empty byte budget")
		require.NotEmpty(c.t, c.executeDryRuns(signer, operation), "the postponed commands")
	}
}

func TestOperationsOfAdministratorsAreLimitedInABlockAndWaitForTheByteBudget(t *testing.T) {
	for name, prepareState := range costlyOperations {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			operation := prepareState(c)
			c.applyOperations(buildContainerDeploy("other", 0, nil))
			c.exhaustByteBudget("root", operation)
			waiting := c.openSession("root").buildCommand(operation)
			require.Equal(t, Future, c.state.Classify(waiting))
			require.Empty(t, c.executeBlock(nil, waiting).Results)
			c.applyOperations(buildScale("other", 0))
			c.advanceTime(4000)
			require.Equal(t, codeApplied, c.executeBlock(nil, waiting).Results[0].Code)
		})
	}
}

func TestLevel5DoesNotLimitOperationsOfAdministrators(t *testing.T) {
	for name, prepareState := range costlyOperations {
		t.Run(name, func(t *testing.T) {
			c := newClusterAtLevel(t, 5)
			require.Empty(t, c.executeDryRuns("root", prepareState(c)))
		})
	}
}

func TestCommandWithTooManyOperationsOfAdministratorsIsRejected(t *testing.T) {
	c := newCluster(t)
	addition := costlyOperations["operator.add"](c)
	pair := []*api.Operation{addition, buildRemoveOperator("scaler")}
	c.expectResult("root", codeQuota, "in separate commands", slices.Repeat(pair, 400)...)
	c.applyOperations(slices.Repeat(pair, 300)...)
}

// A client sends a fixed number of shares in each command, and a replacement needs all of them.
func TestResharingIsNotRejectedForItsCost(t *testing.T) {
	c := newCluster(t)
	effects := c.applyOperations(slices.Repeat([]*api.Operation{costlyOperations["secret.reshare"](c)}, 100)...)
	require.Greater(t, effects.scanCost, maxScanCost)
}

// The command line changes all workers of a filter in one command.
func TestRelabelingOfAFleetIsNotRejectedForItsCost(t *testing.T) {
	c := newCluster(t)
	c.applyInCommands(buildEach(2000, "w", func(name string) *api.Operation {
		add := buildAddWorker(name)
		add.GetAddWorker().Spec.Labels = buildLabels(20, 1)
		return add
	}), 1000)
	effects := c.applyOperations(buildEach(2000, "w", func(name string) *api.Operation {
		return buildUpdateWorker(&api.UpdateWorker{Name: name, AddLabels: []*api.Label{{Key: "patched"}}})
	})...)
	require.Greater(t, effects.scanCost, maxScanCost)
}

func TestRevocationsAndThePauseDoNotWaitForAnyBudget(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddAdministrator("first"), buildAddAdministrator("second"), c.buildLastingToken("token"))
	c.exhaustByteBudget("root", costlyOperations["grant.update"](c))
	c.applyOperations(buildSuspend("first"), buildRemoveOperator("second"),
		&api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: "token"}}})
	c.applyOperations(&api.Operation{Kind: &api.Operation_PauseOrchestration{PauseOrchestration: &api.PauseOrchestration{}}})
}

func TestRevocationReadsNoOtherKeys(t *testing.T) {
	measureBytes := func(administratorCount int, operation *api.Operation) uint64 {
		c := newCluster(t)
		c.applyInCommands(buildEach(administratorCount, "admin", buildAddAdministrator), 1000)
		return c.measureCommandBytes(t, "root", api.ResultCode_RESULT_CODE_DRY_RUN, operation, dryRunOperation)
	}
	for _, operation := range []*api.Operation{buildRemoveOperator("admin0"), buildSuspend("admin0"), buildSetThreshold(1)} {
		require.Less(t, measureBytes(4000, operation), 2*measureBytes(100, operation), "bytes for %v", operation)
	}
}

func TestRepeatedFeatureLevelRunsNoMigration(t *testing.T) {
	measureBytes := func(workerCount int) uint64 {
		c := newCluster(t)
		c.applyOperations(append(buildEach(workerCount, "w", buildAddWorker), buildDeploy("web", uint32(workerCount)))...)
		c.settleTasks()
		// The migration of the reservations copies each worker with a stopping task.
		c.applyOperations(buildScale("web", 0))
		repetition := &api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: FeatureLevel}}}
		return c.measureCommandBytes(t, "root", api.ResultCode_RESULT_CODE_DRY_RUN, repetition, dryRunOperation)
	}
	require.Less(t, measureBytes(200), 2*measureBytes(1))
}

// Each of these commands is too small for a charge by its size.
func TestAdmissionOfVolumesWaitsForTheByteBudget(t *testing.T) {
	for name, operation := range map[string]*api.Operation{"deploy": buildMountingDeploy("db", 2000, perSlotMount), "scale": buildScale("db", 2000)} {
		t.Run(name, func(t *testing.T) {
			c := newStoreCluster(t, 2)
			c.applyOperations(buildMountingDeploy("db", 1, perSlotMount), buildContainerDeploy("web", 0, nil))
			c.exhaustByteBudget("root", operation)
			require.Empty(t, c.executeBlock(nil, c.openSession("root").buildCommand(operation)).Results)
			c.applyOperations(buildScale("web", 1), buildScale("db", 0))
			c.advanceTime(4000)
			c.applyOperations(operation)
		})
	}
}

func TestSearchOfThePreviousAddressRangeBeginsAtTheWorkerThatHasLeftIt(t *testing.T) {
	const workerCount = 200
	c := newCluster(t)
	c.beginRangeChange(workerCount, 1)
	isInUse, readCount := c.state.getStore().SearchPreviousRange(workerCount - 2)
	require.True(t, isInUse)
	require.Equal(t, 2, readCount)
	isInUse, _ = c.state.getStore().SearchPreviousRange(0)
	require.True(t, isInUse)
	c.applyOperations(buildRemoveService("old"))
	c.settleTasks()
	require.False(t, c.state.getStore().Network.HasPreviousAddressRange)
}
