package state

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

func buildExec(task string, edits ...func(*api.GrantExecAccess)) *api.Operation {
	reference, err := api.ParseTaskReference(task)
	if err != nil {
		panic(err)
	}
	access := &api.GrantExecAccess{Task: reference, ClientKey: derivePublicKey("client"), Program: "sh"}
	for _, edit := range edits {
		edit(access)
	}
	return &api.Operation{Kind: &api.Operation_GrantExecAccess{GrantExecAccess: access}}
}

// newExecCluster runs the containers bank and team-web, and has the deployer team with the prefix team.
func newExecCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.applyOperations(buildAddContainerWorker("w0"), buildAddOperator("team", roleDeployer, "team"),
		buildContainerDeploy("bank", 1, &api.ContainerSpec{}), buildContainerDeploy("team-web", 1, &api.ContainerSpec{}))
	c.settleTasks()
	return c
}

func (c *cluster) getFirstTaskID(service string) uint64 {
	return c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Service: service}).Tasks[0].Id
}

func TestExecGrantNamesItsTaskAndLeavesAnEvent(t *testing.T) {
	c := newExecCluster(t)
	id := c.getFirstTaskID("team-web")
	for _, task := range []string{"team-web.1", fmt.Sprint(id)} {
		grant := c.expectResult("team", codeApplied, "", buildExec(task, func(access *api.GrantExecAccess) { access.User = "root" })).Results[0].ExecGrant
		expected := &api.ExecGrant{
			Access:    &api.GrantExecAccess{Task: &api.TaskReference{Id: id}, ClientKey: derivePublicKey("client"), Program: "sh", User: "root"},
			WorkerKey: buildWorkerSpec("w0").Key, OperatorKey: derivePublicKey("team"), ExpiresAtMs: c.state.TimeMs() + 60_000,
		}
		require.True(t, grant.EqualVT(expected), "grant %v, expected %v", grant, expected)
		require.Equal(t, map[certificate.PublicKey]int64{deriveKey("team").Public(): grant.ExpiresAtMs}, maps.Collect(c.state.ListLogReaders()))
	}
	events := c.queryAs("team", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Action: "task.exec", Service: "team-web"}).Events
	require.Len(t, events, 2)
	for _, event := range events {
		require.Equal(t, fmt.Sprintf("team: task %d of slot 1 on w0, user root, program sh", id), event.Signer+": "+event.Message)
	}
}

func TestExecGrantKeepsALongerLogGrantRevocable(t *testing.T) {
	c := newExecCluster(t)
	logs := &api.GrantLogAccess{Service: "team-web", ReaderKey: deriveSealingKey("reader").PublicKey().Bytes()}
	result := c.expectResult("team", codeApplied, "", &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: logs}}).Results[0]
	c.expectResult("team", codeApplied, "", buildExec("team-web.1"))
	require.Equal(t, result.LogGrant.ExpiresAtMs, maps.Collect(c.state.ListLogReaders())[deriveKey("team").Public()])
}

func TestExecGrantGivesNothingThatADeployWouldNot(t *testing.T) {
	c := newExecCluster(t)
	withSecret := buildContainerDeploy("team-audit", 1, &api.ContainerSpec{})
	withSecret.GetDeployService().Spec.Task.Secrets = []*api.SecretReference{{Name: "vault"}}
	buildBounded := func(name, constraint string) *api.Operation {
		return buildAddBounded(name, roleDeployer, "team", &api.OperatorBounds{Constraints: []string{constraint}})
	}
	c.applyOperations(c.buildPutSecret("vault", "1"), withSecret, buildAddOperator("viewer", api.Role_ROLE_VIEWER, ""),
		buildBounded("inside", "node.hostname==w0"), buildBounded("outside", "node.hostname!=w0"), buildBounded("labeled", "node.labels.team==a"))
	c.settleTasks()
	// The new revision has no foreign secret, but the task still has.
	update := buildContainerDeploy("team-audit", 1, &api.ContainerSpec{})
	update.GetDeployService().Spec.Update = &api.UpdatePolicy{StartFirst: true}
	auditID, bankID := c.getFirstTaskID("team-audit"), c.getFirstTaskID("bank")
	c.expectResult("team", codeApplied, "", update)
	for _, test := range []struct {
		signer, task string
		code         api.ResultCode
		message      string
	}{
		{"viewer", "team-web.1", codeDenied, "needs the role deployer"},
		{"team", "bank.1", codeDenied, `"bank" does not`},
		{"team", "missing.1", codeDenied, `"missing" does not`},
		{"team", fmt.Sprint(bankID), codeNotFound, "does not exist, or has ended"},
		{"team", fmt.Sprint(bankID + 1<<40), codeNotFound, "does not exist, or has ended"},
		{"team", "18446744073709551615", codeNotFound, "does not exist, or has ended"},
		{"team", "team-audit.1", codeDenied, `"vault" does not`},
		{"team", fmt.Sprint(auditID), codeDenied, `"vault" does not`},
		{"outside", "team-web.1", codeDenied, "only where"},
		{"labeled", "team-web.1", codeDenied, "only where"},
		{"inside", "team-web.1", codeApplied, ""},
	} {
		operation := buildExec(test.task)
		result := c.expectResult(test.signer, test.code, test.message, operation).Results[0]
		require.Equal(t, test.code == codeApplied, result.ExecGrant != nil)
		_, _, err := c.state.FindExecTask(deriveKey(test.signer).Public(), operation.GetGrantExecAccess().Task)
		require.Equal(t, test.code == codeApplied, err == nil, "a manager's check of %s for %s: %v", test.task, test.signer, err)
	}
}

func TestNoExecRefusesGrantsUntilItIsCleared(t *testing.T) {
	c := newExecCluster(t)
	setNoExec := func(value bool) {
		c.applyOperations(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "team", NoExec: &value}}})
		c.state = reloadState(t, c.state)
	}
	setNoExec(true)
	c.expectResult("team", codeDenied, "--no-exec=false", buildExec("team-web.1"))
	c.expectResult("team", codeDenied, "--no-exec=false", buildExec(fmt.Sprint(c.getFirstTaskID("team-web"))))
	setNoExec(false)
	c.expectResult("team", codeApplied, "", buildExec("team-web.1"))
}

func TestInvalidExecGrantsAreRejected(t *testing.T) {
	c := newExecCluster(t)
	bankID := c.getFirstTaskID("bank")
	global := buildContainerDeploy("agent", 0, &api.ContainerSpec{})
	global.GetDeployService().Spec.Global, global.GetDeployService().Spec.Replicas = true, nil
	c.applyOperations(global, buildScale("team-web", 2), buildRemoveService("bank"))
	c.expectResult("root", codeConflict, "has not started", buildExec("team-web.2"))
	c.expectResult("root", codeInvalid, "is global", buildExec("agent.0"))
	c.expectResult("root", codeNotFound, "has ended", buildExec(fmt.Sprint(bankID)))
	for _, slot := range []string{"0", "3", "4294967295"} {
		c.expectResult("root", codeNotFound, "has no task in slot", buildExec("team-web."+slot))
	}
	c.expectResult("root", codeInvalid, "only one task.exec", buildExec("team-web.1"), buildExec("team-web.1"))
	for message, edit := range map[string]func(*api.GrantExecAccess){
		"client_key":        func(access *api.GrantExecAccess) { access.ClientKey = make([]byte, 32) },
		"either a program":  func(access *api.GrantExecAccess) { access.Port = 80 },
		"or a port":         func(access *api.GrantExecAccess) { access.Program = "" },
		"port is 65536":     func(access *api.GrantExecAccess) { access.Program, access.Port = "", 65536 },
		"at most 200 bytes": func(access *api.GrantExecAccess) { access.Program = strings.Repeat("p", 201) },
		"control":           func(access *api.GrantExecAccess) { access.Program = "sh\x00" },
		"no space":          func(access *api.GrantExecAccess) { access.User = "root, program ls" },
		"either its ID":     func(access *api.GrantExecAccess) { access.Task.Id = 1 },
	} {
		c.expectResult("root", codeInvalid, message, buildExec("team-web.1", edit))
	}
	c = newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildDeploy("stand-in", 1))
	c.expectResult("root", codeConflict, "is a stand-in", buildExec("stand-in.1"))
	newClusterAtLevel(t, 4).expectResult("root", codeInvalid, "feature level 4", buildExec("web.1"))
}
