package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newTeamCluster returns a cluster with one worker, the deployer team with the prefix "team", and two secrets.
func newTeamCluster(t *testing.T, level uint32) *cluster {
	c := newClusterAtLevel(t, level)
	c.applyOperations(buildAddWorker("w0"), buildAddOperator("team", roleDeployer, "team"),
		c.buildPutSecret("team-script", "a"), c.buildPutSecret("team2-key", "a"))
	return c
}

// foreignReferences holds one edit for each kind of name that the prefix "team" does not cover.
var foreignReferences = map[string]func(*api.ServiceSpec){
	"secret": func(spec *api.ServiceSpec) {
		spec.Task.Secrets = append(spec.Task.Secrets, &api.SecretReference{Name: "team2-key"})
	},
	"volume": func(spec *api.ServiceSpec) {
		spec.Task.Container = &api.ContainerSpec{Mounts: []*api.Mount{{Source: "team2-data", Target: "/data"}}}
	},
	"network": func(spec *api.ServiceSpec) { spec.Task.Networks = []*api.NetworkAttachment{{Name: "team2-net"}} },
	"stack":   func(spec *api.ServiceSpec) { spec.Stack = "team2" },
}

// buildTeamDeploy returns a deploy of team-app, which uses team-script and rolls back by itself.
func buildTeamDeploy(image string, edits ...func(*api.ServiceSpec)) *api.Operation {
	operation := buildDeploy("team-app", 1, "team-script")
	spec := operation.GetDeployService().Spec
	spec.Task.Image, spec.Update = image, &api.UpdatePolicy{FailureAction: api.FailureAction_FAILURE_ACTION_ROLLBACK}
	for _, edit := range edits {
		edit(spec)
	}
	return operation
}

// failUpdate lets each new task of the worker exit with an error, until the update of team-app has ended.
func (c *cluster) failUpdate() {
	c.t.Helper()
	for range 100 {
		if c.getService("team-app").RolloutState != api.RolloutState_ROLLOUT_STATE_UPDATING {
			return
		}
		report := &statepb.Report{}
		for _, taskID := range c.listTaskIDs(0) {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true, ExitCode: 1})
		}
		for taskID := range c.state.Fleet().ListStoppingTasks(0) {
			report.StatusUpdates = append(report.StatusUpdates, &statepb.TaskStatusUpdate{TaskId: taskID, Exited: true})
		}
		c.clockMs += 250
		c.executeReports(report, 0, 1, 2, 3)
	}
	c.t.Fatal("the update of team-app has not failed")
}

func (c *cluster) raiseToLevel3() (events []*api.Event) {
	c.t.Helper()
	c.executeReports(&statepb.Report{FeatureLevel: 3}, 0, 1, 2, 3)
	effects := c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 3}}})
	return c.listEvents("root", &api.Query{CommandId: effects.Results[0].CommandId})
}

func TestNoOperationProducesASpecBeyondThePrefix(t *testing.T) {
	for kind, addReference := range foreignReferences {
		t.Run(kind, func(t *testing.T) {
			c := newTeamCluster(t, FeatureLevel)
			c.expectResult("team", codeDenied, `"team2`, buildTeamDeploy("app:1", addReference))
			c.applyOperations(buildTeamDeploy("app:1", addReference))
			c.settleTasks()
			if kind != "stack" {
				c.expectResult("team", codeDenied, `changes service "team-app"`, c.buildPutSecret("team-script", "b"))
			}
			c.applyOperations(buildTeamDeploy("app:2"))
			c.settleTasks()
			for _, revision := range []uint64{0, 1} {
				c.expectResult("team", codeDenied, `"team2`, buildRollbackTo("team-app", revision))
			}
			require.Equal(t, uint64(2), c.getService("team-app").Revision, "revision")
			c.expectResult("team", codeApplied, "", c.buildPutSecret("team-script", "b"))
			c.applyOperations(buildRollbackTo("team-app", 1))
		})
	}
}

func TestAutomaticRollbackRestoresNothingBeyondADeployersPrefix(t *testing.T) {
	for kind, addReference := range foreignReferences {
		for _, signer := range []string{"team", "root"} {
			t.Run(kind+" removed by "+signer, func(t *testing.T) {
				c := newTeamCluster(t, FeatureLevel)
				c.applyOperations(buildTeamDeploy("app:1", addReference))
				c.settleTasks()
				c.expectResult(signer, codeApplied, "", buildTeamDeploy("app:2"))
				c.state = reloadState(t, c.state)
				c.failUpdate()
				service := c.getService("team-app")
				require.Equal(t, "app:2 ROLLOUT_STATE_PAUSED", fmt.Sprint(service.Spec.Task.Image, " ", service.RolloutState))
				events := c.listEvents("team", &api.Query{Action: "rollout.rollback-disabled"})
				require.Len(t, events, 1)
				require.Contains(t, events[0].Message, "restore the "+kind)
			})
		}
	}
}

func TestAutomaticRollbackWithinThePrefixStillHappens(t *testing.T) {
	c := newTeamCluster(t, FeatureLevel)
	c.expectResult("team", codeApplied, "", buildTeamDeploy("app:1"))
	c.settleTasks()
	c.expectResult("team", codeApplied, "", buildTeamDeploy("app:2", func(spec *api.ServiceSpec) { spec.Task.Secrets = nil }))
	c.failUpdate()
	require.Equal(t, "app:1", c.getService("team-app").Spec.Task.Image)
}

func TestAutomaticRollbackKeepsTheSignersConstraints(t *testing.T) {
	c := newTeamCluster(t, FeatureLevel)
	c.applyOperations(buildTeamDeploy("app:1"),
		buildUpdateOperator(&api.UpdateOperator{Name: "team", Bounds: &api.OperatorBounds{Constraints: []string{"node.region==east"}}}))
	c.settleTasks()
	c.expectResult("team", codeApplied, "", buildTeamDeploy("app:2"))
	c.failUpdate()
	require.Equal(t, []string{"node.region==east"}, c.getService("team-app").Spec.GetPlacement().GetConstraints())
}

func TestSecretWriteCannotChangeAForeignServiceOrStack(t *testing.T) {
	c := newTeamCluster(t, FeatureLevel)
	c.applyOperations(buildDeploy("payments", 1, "team-script"))
	c.expectResult("team", codeDenied, "its name does not", c.buildPutSecret("team-script", "b"))
	put := c.buildPutSecret("team-other", "a")
	put.GetPutSecret().Labels = []*api.Label{{Key: api.StackLabel, Value: "payments"}}
	c.expectResult("team", codeDenied, `the stack "payments"`, put)
	put.GetPutSecret().Labels[0].Value = "team"
	c.expectResult("team", codeApplied, "", put)
}

func TestKeyOfOneServiceKeepsItInItsStack(t *testing.T) {
	c := newCluster(t)
	setStack := func(spec *api.ServiceSpec) { spec.Stack = "shop" }
	c.applyOperations(buildAddOperator("ci", roleDeployer, "shop_web"), buildEditedDeploy("shop_web", 1, setStack))
	c.expectResult("ci", codeApplied, "", buildEditedDeploy("shop_web", 2, setStack))
	c.expectResult("ci", codeDenied, `the stack "shop"`, buildEditedDeploy("shop_web-2", 1, setStack))
}

// listVisibleNames returns what the operator team reads of each kind of object.
func (c *cluster) listVisibleNames() map[string]string {
	names := map[string]string{}
	read := func(kind api.QueryKind) *api.QueryResult { return c.queryAs("team", &api.Query{Kind: kind}) }
	for _, service := range read(api.QueryKind_QUERY_KIND_SERVICES).Services {
		names["services"] += service.Spec.Name + " "
	}
	for _, task := range read(api.QueryKind_QUERY_KIND_TASKS).Tasks {
		names["tasks"] += task.Service + " "
	}
	for _, secret := range read(api.QueryKind_QUERY_KIND_SECRETS).Secrets {
		names["secrets"] += secret.Name + " "
	}
	for _, grant := range read(api.QueryKind_QUERY_KIND_GRANTS).Grants {
		names["grants"] += grant.Service + " "
	}
	for _, event := range c.listEvents("team", &api.Query{Action: "service.deploy"}) {
		names["events"] += event.Target + " "
	}
	return names
}

func TestRaiseToLevel3NarrowsAPrefixToWholeParts(t *testing.T) {
	c := newTeamCluster(t, 2)
	// team2 sorts between the other two.
	for _, name := range []string{"team-a", "team2", "team_b"} {
		c.applyOperations(buildDeploy(name, 1), buildUpdateGrant(name, "host-pid", ""))
	}
	c.applyOperations(c.buildPutSecret("team_key", "a"), buildAddOperator("exact", roleDeployer, "team-"))
	require.Equal(t, "team-a team2 team_b ", c.listVisibleNames()["services"], "services at level 2")

	events := c.raiseToLevel3()
	require.Len(t, events, 2)
	require.Equal(t, `operator.narrow team the prefix "team" no longer covers names such as "team2"`,
		strings.Join([]string{events[1].Action, events[1].Target, events[1].Message}, " "))
	const services = "team-a team_b "
	require.Equal(t, map[string]string{
		"services": services, "tasks": services, "grants": services, "events": services, "secrets": "team-script team_key ",
	}, c.listVisibleNames())
	for _, query := range []*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: "team2"}, {Kind: api.QueryKind_QUERY_KIND_TASK_HISTORY, Service: "team2"},
		{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: "team2-key"},
	} {
		require.Equal(t, codeDenied, c.queryAs("team", query).Code, "code of %v", query)
	}
	c.expectResult("team", codeDenied, `follows "team"`, buildScale("team2", 0))

	c.applyOperations(buildScale("team2", 5))
	used := c.state.measureUsage("team", true)
	require.Equal(t, "2 2", fmt.Sprint(used[store.ResourceReplicas], used[resourceSecrets]), "replicas and secrets of the prefix")
	require.Equal(t, reloadState(t, c.state).measureUsage("team", true), used, "usage after a restart")
}

func TestRaiseToLevel3GrantsWhatServicesUse(t *testing.T) {
	c := newClusterAtLevel(t, 2)
	buildRouter := func(name, sysctl string) *api.Operation {
		return buildContainerDeploy(name, 1, &api.ContainerSpec{Sysctls: []*api.Label{{Key: sysctl, Value: "1"}}})
	}
	c.applyOperations(buildAddContainerWorker("w0"), buildRouter("router", "net.ipv4.ip_forward"))
	c.expectResult("root", codeInvalid, "unknown permission", buildUpdateGrant("router", "sysctl:net.ipv4.ip_forward", ""))
	c.settleTasks()
	taskIDs := c.listTaskIDs(0)

	require.Contains(t, c.raiseToLevel3()[1].Message, "already uses: sysctl:net.ipv4.ip_forward")
	c.applyOperations(buildRouter("router", "net.ipv4.ip_forward"))
	require.Equal(t, taskIDs, c.listTaskIDs(0), "tasks")
	c.expectResult("root", codeDenied, "grant add other sysctl:net.ipv4.ip_forward", buildRouter("other", "net.ipv4.ip_forward"))
	c.expectResult("root", codeDenied, "grant add router sysctl:net.ipv6.x", buildRouter("router", "net.ipv6.x"))
	require.Equal(t, uint64(1), c.getService("router").Revision, "revision")
}

func TestExpectedRevisionIgnoresScaling(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 1))
	read := c.getService("web")
	update := buildEditedDeploy("web", 0, func(spec *api.ServiceSpec) { spec.Replicas, spec.Task.Image = nil, "next" })
	update.GetDeployService().ExpectedServiceId, update.GetDeployService().ExpectedRevision = read.Id, read.Revision
	c.applyOperations(buildScale("web", 7))
	c.applyOperations(update)
	require.Equal(t, uint32(7), c.getService("web").DesiredTasks, "replicas")
	c.expectResult("root", codeConflict, "has revision 2, expected 1", update)
	c.applyOperations(buildRemoveService("web"))
	c.expectResult("root", codeNotFound, "", update)
	c.applyOperations(buildDeploy("web", 1))
	c.expectResult("root", codeConflict, "created again", update)
}

func TestDryRunHasTheOutcomeOfItsOperationsAndChangesNothing(t *testing.T) {
	c := newTeamCluster(t, FeatureLevel)
	c.applyOperations(buildAddContainerWorker("engine"))
	dryRun := &api.Operation{Kind: &api.Operation_DryRun{DryRun: &api.DryRun{}}}
	eventCount := len(c.listEvents("root", &api.Query{}))
	for _, signer := range []string{"root", "team"} {
		c.expectResult(signer, api.ResultCode_RESULT_CODE_DRY_RUN, "", dryRun)
		c.expectResult(signer, api.ResultCode_RESULT_CODE_DRY_RUN, "", c.buildPutSecret("team-new", "a"), buildContainerDeploy("team-a", 1, nil), dryRun)
		c.expectResult(signer, codeDenied, "grant add team-a privileged", buildContainerDeploy("team-a", 1, &api.ContainerSpec{Privileged: true}), dryRun)
	}
	c.expectResult("team", codeQuota, "1001 replicas", buildContainerDeploy("team-a", 1001, nil), dryRun)
	require.Len(t, c.listEvents("root", &api.Query{}), eventCount, "events")
	c.expectResult("root", codeInvalid, "must be the last", dryRun, buildContainerDeploy("team-a", 1, nil))
	require.Equal(t, map[string]string{"secrets": "team-script "}, c.listVisibleNames())
}

func TestOnlyAWriterOfASecretMayCompareIt(t *testing.T) {
	c := newTeamCluster(t, FeatureLevel)
	c.applyOperations(buildAddOperator("scaler", roleScaler, ""), buildAddOperator("other", roleDeployer, "team2"),
		buildAddOperator("former", roleDeployer, ""), buildSuspend("former"))
	for keyName, isAllowed := range map[string]bool{
		"root": true, "team": true, "scaler": false, "other": false, "former": false, "w0": false, "m0/1": false,
	} {
		_, share, err := c.state.GetShareForComparison(deriveKey(keyName).Public(), "team-script", 1, 0)
		require.Equal(t, isAllowed, err == nil, "%s: %v", keyName, err)
		require.Equal(t, isAllowed, share != nil, keyName)
	}
}
