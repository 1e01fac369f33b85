package state

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret"
)

// executeIf runs one command with preconditions in a new session of keyName.
func (c *cluster) executeIf(keyName string, preconditions *api.Preconditions, operations ...*api.Operation) *api.Result {
	body := c.openSession(keyName).buildCommand(operations...).Body
	body.Preconditions = preconditions
	command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: api.Encode(body)})
	require.NoError(c.t, err)
	return c.executeBlock(nil, command).Results[0]
}

func (c *cluster) getSecretInfo(name string) *api.SecretInfo {
	return c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: name}).Secrets[0]
}

func buildStackDeploy(name, stack string) *api.Operation {
	operation := buildDeploy(name, 1)
	operation.GetDeployService().Spec.Stack = stack
	return operation
}

func (c *cluster) buildStackSecret(name, content, stack string) *api.Operation {
	operation := c.buildPutSecret(name, content)
	operation.GetPutSecret().Labels = []*api.Label{{Key: api.StackLabel, Value: stack}}
	return operation
}

func buildReleaseSecret(name string) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ReleaseSecret{ReleaseSecret: &api.ReleaseSecret{Name: name}}}
}

func TestCommandIsRejectedIfAnObjectOfItsPreconditionsHasChanged(t *testing.T) {
	base := newCluster(t)
	base.applyOperations(buildAddWorker("w"), buildAddOperator("ci", roleDeployer, ""), buildStackDeploy("shop_web", "shop"),
		base.buildStackSecret("shop_key", "one", "shop"))
	preconditions := &api.Preconditions{Stacks: []string{"shop"}}
	preconditions.ExpectService("shop_web", base.getService("shop_web"))
	preconditions.ExpectService("absent", nil)
	preconditions.ExpectSecret("shop_key", base.getSecretInfo("shop_key"))
	preconditions.ExpectSecret("absent", nil)
	preconditions.ExpectOperator("ci", base.queryAs("ci", &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}).Cluster.Reader)
	preconditions.ExpectOperator("absent", nil)
	preconditions.ExpectWorker(base.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS}).Workers[0])
	relabel := &api.UpdateWorker{Name: "w", AddLabels: []*api.Label{{Key: "a", Value: "b"}}}
	restrict := &api.UpdateOperator{Name: "ci", Bounds: &api.OperatorBounds{ServiceQuota: 5}}
	for _, test := range []struct {
		changedObject string
		operations    []*api.Operation
	}{
		{"", []*api.Operation{buildScale("shop_web", 3), buildStackDeploy("other", "other"), base.buildPutSecret("other", "x")}},
		{`service "shop_web"`, []*api.Operation{buildDeploy("shop_web", 1)}},
		{`service "shop_web"`, []*api.Operation{buildRemoveService("shop_web"), buildStackDeploy("shop_web", "shop")}},
		{`service "absent"`, []*api.Operation{buildDeploy("absent", 1)}},
		{`service "added"`, []*api.Operation{buildStackDeploy("added", "shop")}},
		{`secret "shop_key"`, []*api.Operation{base.buildPutSecret("shop_key", "two")}},
		{`secret "shop_key"`, []*api.Operation{buildReleaseSecret("shop_key")}},
		{`secret "absent"`, []*api.Operation{base.buildPutSecret("absent", "x")}},
		{`secret "added"`, []*api.Operation{base.buildStackSecret("added", "x", "shop")}},
		{`operator "ci"`, []*api.Operation{{Kind: &api.Operation_UpdateOperator{UpdateOperator: restrict}}}},
		{`operator "absent"`, []*api.Operation{buildAddOperator("absent", roleAdmin, "")}},
		{`worker "w"`, []*api.Operation{{Kind: &api.Operation_UpdateWorker{UpdateWorker: relabel}}}},
	} {
		c := &cluster{t: t, state: reloadState(t, base.state), clockMs: base.clockMs, sessionCount: base.sessionCount}
		c.applyOperations(test.operations...)
		result, hasChanged := c.executeIf("root", preconditions, buildRemoveService("shop_web")), test.changedObject != ""
		require.Equal(t, hasChanged, result.Code == codeConflict && result.PreconditionFailed, "%v after %v", result, test.operations)
		require.Contains(t, result.Message, test.changedObject)
		require.Equal(t, hasChanged, c.state.Fleet().HasService("shop_web"))
	}
}

func TestPreconditionsRevealNothingOutsideTheSignersRights(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("team", roleDeployer, "team"), buildAddOperator("scaler", roleScaler, ""), buildStackDeploy("hidden", "team"))
	for _, preconditions := range []*api.Preconditions{
		{Services: []*api.ServiceRevision{{Name: "hidden"}}},
		{Secrets: []*api.ObjectDigest{{Name: "hidden"}}},
		{Operators: []*api.ObjectDigest{{Name: "team"}}},
		{Workers: []*api.ObjectDigest{{Name: "team"}}},
	} {
		require.Equal(t, codeDenied, c.executeIf("team", preconditions, buildDeploy("team-web", 1)).Code)
		require.Equal(t, codeDenied, c.executeIf("scaler", preconditions, buildScale("hidden", 1)).Code)
	}
	require.Equal(t, codeApplied, c.executeIf("team", &api.Preconditions{Stacks: []string{"team"}}, buildDeploy("team-web", 1)).Code)
	require.Equal(t, codeInvalid, newClusterAtLevel(t, 3).executeIf("root", &api.Preconditions{}, buildDeploy("web", 1)).Code)
}

func TestResultNamesTheRevisionsAndTheProposalOfItsCommand(t *testing.T) {
	c := newThresholdCluster(t)
	c.applyOperations(c.buildPutSecret("key", "one"), buildDeploy("web", 1, "key"), buildDeploy("other", 1))
	result := c.applyOperations(c.buildPutSecret("key", "two"), buildScale("other", 2)).Results[0]
	require.Len(t, result.ServiceRevisions, 1)
	require.True(t, result.ServiceRevisions[0].EqualVT(&api.ServiceRevision{Name: "web", Id: c.getService("web").Id, Revision: 2,
		Replicas: c.getService("web").DesiredTasks}), "%v", result)
	require.False(t, result.ProposalCreated)
	require.True(t, c.applyOperations(buildPropose(buildRemoveOperator("bob"))).Results[0].ProposalCreated)
}

func TestDryRunHasTheOutcomeOfItsOperations(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 1))
	dryRun := &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}}
	for _, operations := range [][]*api.Operation{
		{{Kind: &api.Operation_CancelCommand{CancelCommand: &api.CancelCommand{CommandId: make([]byte, 32)}}}},
		slices.Repeat([]*api.Operation{buildScale("web", 1)}, MaxOperations),
		{buildPropose(buildRemoveOperator("root"))},
		{buildScale("absent", 1)},
	} {
		predicted, actual := c.executeIf("root", nil, append(operations, dryRun)...), c.executeIf("root", nil, operations...)
		if predicted.Code == api.ResultCode_RESULT_CODE_DRY_RUN {
			predicted.Code, predicted.Message = codeApplied, ""
		}
		require.Equal(t, actual.Code, predicted.Code, predicted.Message)
		require.Equal(t, actual.Message, predicted.Message)
	}
}

func TestVersionWithVoidSharesIsNotReadable(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(c.buildPutSecret("key", "one"))
	require.True(t, c.getSecretInfo("key").Versions[0].IsReadable())
	reshare := c.buildReshares(c.state.Managers())[0]
	reshare.GetReshareSecret().Shares = secret.CreateVoidShares(c.state.managers)
	c.applyOperations(reshare)
	require.False(t, c.getSecretInfo("key").Versions[0].IsReadable())
}
