package state

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/stretchr/testify/require"
)

func buildGrantLogAccess(service string, readerKey []byte) *api.Operation {
	return &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: &api.GrantLogAccess{Service: service, ReaderKey: readerKey}}}
}

// TestEveryOperationNeedsItsRole walks the schema, so that a new operation cannot be added without a decision.
func TestEveryOperationNeedsItsRole(t *testing.T) {
	lowestRoles := map[string]api.Role{
		"scale_service": api.Role_ROLE_SCALER, "deploy_service": api.Role_ROLE_DEPLOYER, "remove_service": api.Role_ROLE_DEPLOYER,
		"rollback_service": api.Role_ROLE_DEPLOYER, "rebalance_service": api.Role_ROLE_DEPLOYER, "put_secret": api.Role_ROLE_DEPLOYER,
		"remove_secret": api.Role_ROLE_DEPLOYER, "grant_log_access": api.Role_ROLE_DEPLOYER, "cancel_command": api.Role_ROLE_SCALER,
		"dry_run": api.Role_ROLE_SCALER, "move_task": api.Role_ROLE_DEPLOYER, "release_secret": api.Role_ROLE_DEPLOYER,
		"grant_exec_access": api.Role_ROLE_DEPLOYER,

		"restore_secret": api.Role_ROLE_DEPLOYER, "purge_service": api.Role_ROLE_DEPLOYER, "purge_secret": api.Role_ROLE_DEPLOYER,
		"remove_volume": api.Role_ROLE_DEPLOYER, "move_volume": api.Role_ROLE_DEPLOYER,
		"run_job": api.Role_ROLE_DEPLOYER, "suspend_job": api.Role_ROLE_DEPLOYER, "resume_job": api.Role_ROLE_DEPLOYER, "restart_task": api.Role_ROLE_DEPLOYER,
		"promote_service": api.Role_ROLE_DEPLOYER, "pause_service": api.Role_ROLE_DEPLOYER, "resume_service": api.Role_ROLE_DEPLOYER,
	}
	c := newCluster(t)
	c.applyOperations(c.buildCreateToken("token", 1), buildAddOperator("limited", api.Role_ROLE_DEPLOYER, "team-"))
	for role := api.Role_ROLE_VIEWER; role <= api.Role_ROLE_ADMIN; role++ {
		c.applyOperations(buildAddOperator(role.FormatName(), role, ""))
	}
	fields := (&api.Operation{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, operation := fields.Get(index), &api.Operation{}
		operation.ProtoReflect().Mutable(field)
		if findDefinition(operation).action == "unknown" {
			t.Errorf("%s has no definition", field.Name())
		}
		isJoin := field.Name() == "join_worker"
		expectDenied := func(keyName string, expected bool) {
			result := c.executeBlock(nil, c.openSession(keyName).buildCommand(operation)).Results[0]
			require.Equal(t, expected, result.Code == codeDenied, fmt.Sprintf("denial of %s for %s", field.Name(), keyName))
		}
		lowestRole, found := lowestRoles[string(field.Name())]
		if !found {
			lowestRole = api.Role_ROLE_ADMIN
		}
		for role := api.Role_ROLE_VIEWER; role <= api.Role_ROLE_ADMIN; role++ {
			expectDenied(role.FormatName(), isJoin || role < lowestRole)
		}
		expectDenied("token", !isJoin)
		expectDenied("limited", field.Name() != "cancel_command" && field.Name() != "dry_run")
	}
}

func TestPrefixLimitsCommandsAndReads(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("team", api.Role_ROLE_DEPLOYER, "team-"), c.buildPutSecret("vault", "1"), buildDeploy("bank", 1))
	c.expectResult("team", codeApplied, "", c.buildPutSecret("team-key", "1"), buildDeploy("team-web", 1, "team-key"))
	c.expectResult("team", codeDenied, `"vault" does not`, buildDeploy("team-thief", 1, "vault"))
	c.expectResult("team", codeDenied, `"bank" does not`, buildScale("bank", 0))
	c.applyOperations(buildScale("bank", 2), buildScale("team-web", 2))

	services := c.queryAs("team", &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}).Services
	secrets := c.queryAs("team", &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS}).Secrets
	if len(services) != 1 || services[0].Spec.Name != "team-web" || len(secrets) != 1 || secrets[0].Name != "team-key" {
		t.Fatalf("the operator sees %v and %v", services, secrets)
	}
	var visible []string
	for _, event := range c.queryAs("team", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS}).Events {
		visible = append(visible, event.Signer+":"+event.Target)
	}
	require.Equal(t, "[team:team-key team:team-web team:team-thief team:bank root:team-web]", fmt.Sprint(visible), "events")
	for _, query := range []*api.Query{
		{Kind: api.QueryKind_QUERY_KIND_SECRETS, Secret: "vault"},
		{Kind: api.QueryKind_QUERY_KIND_OPERATORS},
		{Kind: api.QueryKind_QUERY_KIND_JOIN_TOKENS},
	} {
		require.Equal(t, codeDenied, c.queryAs("team", query).Code, query.String())
	}
	require.Equal(t, codeDenied, c.queryAs("m0/1", &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}).Code, "code for a manager key")
	c.expectResult("root", codeInvalid, "both the role admin and a service prefix", buildAddOperator("boss", api.Role_ROLE_ADMIN, "team-"))
}

func TestLastAdminCannotBeRemoved(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_DEPLOYER, ""))
	c.expectResult("root", codeConflict, "last admin", buildRemoveOperator("root"))
	c.applyOperations(buildAddOperator("bob", api.Role_ROLE_ADMIN, ""))
	c.expectResult("root", codeConflict, "last admin", buildRemoveOperator("bob"), buildRemoveOperator("root"))
	c.applyOperations(buildRemoveOperator("root"))
	c.expectResult("bob", codeConflict, "last admin", buildRemoveOperator("bob"))
}

func TestNoKeyHasTwoKindsOfRights(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), c.buildCreateToken("token", 9))
	c.replaceManager(3)
	c.stageReplacement(0, "m5")
	for _, keyName := range []string{"root", "w0", "token", "m3/1", "m1/2", "m1/3", "m5/3"} {
		key := derivePublicKey(keyName)
		operator, token, worker := buildAddOperator("fresh", api.Role_ROLE_VIEWER, ""), c.buildCreateToken("fresh", 1), buildAddWorker("fresh")
		operator.GetAddOperator().Key, token.GetCreateJoinToken().Key, worker.GetAddWorker().Spec.Key = key, key, key
		for _, operation := range []*api.Operation{operator, token, worker} {
			c.expectResult("root", codeConflict, "already belongs to", operation)
		}
		c.expectResult("token", codeConflict, "already belongs to", c.buildProvenJoin("token", keyName))
	}
	smallOrder := buildAddOperator("fresh", api.Role_ROLE_VIEWER, "")
	smallOrder.GetAddOperator().Key = make([]byte, 32)
	c.expectResult("root", codeInvalid, "not a valid Ed25519 key", smallOrder)
}

func TestJoinTokenFixesLabelsUsesAndExpiry(t *testing.T) {
	c := newCluster(t)
	create := c.buildCreateToken("rack", 2)
	create.GetCreateJoinToken().Region, create.GetCreateJoinToken().Labels = "west", []*api.Label{{Key: "disk", Value: "hdd"}}
	c.applyOperations(create, c.buildCreateToken("spare", 5))

	labelled := buildWorkerSpec("w0")
	labelled.Labels = []*api.Label{{Key: "trusted", Value: "yes"}}
	c.expectResult("rack", codeDenied, "cannot choose labels", buildJoinWorker(labelled))
	c.expectResult("rack", codeApplied, "", c.buildProvenJoin("rack", "w0"))
	if spec := c.state.Fleet().GetWorkerSpec(0); spec.Region != "west" || len(spec.Labels) != 1 || spec.Labels[0].Value != "hdd" {
		t.Fatalf("the worker is %v", spec)
	}
	c.expectResult("rack", codeDenied, "no uses left", c.buildProvenJoin("rack", "w1"), c.buildProvenJoin("rack", "w2"))
	lastID := c.expectResult("rack", codeApplied, "", c.buildProvenJoin("rack", "w1")).Results[0].CommandId
	require.Equal(t, codeApplied, c.queryAs("rack", &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: lastID}).Code, "the used-up token reads its result")
	require.Equal(t, codeNotFound, c.queryAs("spare", &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: lastID}).Code, "another token reads it")
	require.Equal(t, codeDenied, c.queryAs("spare", &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICES}).Code, "a token lists services")

	c.jumpTime(60_000)
	c.expectResult("spare", codeDenied, "has expired", c.buildProvenJoin("spare", "w2"))
	revoke := &api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: "rack"}}}
	require.True(t, c.applyOperations(revoke).AccessRevoked, "AccessRevoked")
	require.False(t, c.state.IsJoinToken(deriveKey("rack").Public()), "the revoked token is known")
	c.jumpTime(joinTokenRetentionMs)
	require.False(t, c.state.IsJoinToken(deriveKey("spare").Public()), "the token past retention is known")
	c.applyOperations(c.buildCreateToken("next", 1))
	require.Equal(t, 1, c.state.joinTokens.byName.Len(), "stored tokens")
}

func TestLogGrantNamesServiceReaderAndExpiry(t *testing.T) {
	c := newCluster(t)
	readerKey := deriveSealingKey("reader").PublicKey().Bytes()
	c.expectResult("root", codeNotFound, "web", buildGrantLogAccess("web", readerKey))
	c.applyOperations(buildDeploy("web", 1))
	c.expectResult("root", codeInvalid, "reader_key", buildGrantLogAccess("web", make([]byte, 32)))
	grant := c.applyOperations(buildGrantLogAccess("web", readerKey)).Results[0].LogGrant
	if !grant.EqualVT(&api.LogGrant{OperatorKey: derivePublicKey("root"), Service: "web", ReaderKey: readerKey, ExpiresAtMs: c.clockMs + logGrantLifetimeMs}) {
		t.Fatalf("the grant is %v", grant)
	}
}

func TestScalingCannotPushChangesOfAccessOutOfTheTrailAtLevel1(t *testing.T) {
	c := newClusterAtLevel(t, 1)
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_ADMIN, ""), buildDeploy("web", 0))
	scales := make([]*api.Operation, MaxOperations)
	for index := range scales {
		scales[index] = buildScale("web", 0)
	}
	for range 6 {
		c.applyOperations(scales...)
	}
	listAll := func(query *api.Query) (events []*api.Event) {
		for query.Kind = api.QueryKind_QUERY_KIND_EVENTS; ; {
			page := c.queryAs("root", query)
			if events, query.PageToken = append(events, page.Events...), page.NextPageToken; len(query.PageToken) == 0 {
				return events
			}
		}
	}
	events := listAll(&api.Query{Limit: 1 << 31})
	require.Equal(t, eventsPerClass+2, len(events), "event count")
	require.Equal(t, "root operator.add alice role admin", events[0].Signer+" "+events[0].Action+" "+events[0].Target+" "+events[0].Message, "oldest event")
	newest := events[len(events)-1].Number
	require.Equal(t, newest-2, listAll(&api.Query{Limit: 3})[0].Number, "first of the newest 3")
	require.Equal(t, "service.deploy", listAll(&api.Query{AfterEvent: 1, Limit: 1})[0].Action, "first event after number 1")
	require.Zero(t, len(listAll(&api.Query{AfterEvent: newest})), "events after the newest")
}

func TestLargeListsArePaged(t *testing.T) {
	c := newCluster(t)
	var operations []*api.Operation
	for index := range 3000 {
		operation := c.buildPutSecret(fmt.Sprintf("secret-%04d", index), "")
		operation.GetPutSecret().Labels = []*api.Label{{Key: "note", Value: fmt.Sprintf("%0200d", index)}}
		operations = append(operations, operation)
	}
	c.applyOperations(operations[:1500]...)
	c.applyOperations(operations[1500:]...)
	query, itemCount, pageCount := &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS}, 0, 0
	for ; pageCount == 0 || len(query.PageToken) > 0; pageCount++ {
		page := c.queryAs("root", query)
		if page.SizeVT() > pageBytes*9/8 {
			t.Fatalf("page has %d bytes", page.SizeVT())
		}
		for _, info := range page.Secrets {
			require.Equal(t, fmt.Sprintf("secret-%04d", itemCount), info.Name, "name")
			itemCount++
		}
		query.PageToken = page.NextPageToken
	}
	require.Equal(t, 3000, itemCount, "item count")
	require.Equal(t, 2, pageCount, "page count")
}

func TestKeyOfARemovedWorkerNeverReturns(t *testing.T) {
	c, worker := newCluster(t), &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: buildWorkerSpec("w0")}}}
	c.expectResult("root", codeApplied, "", worker)
	c.expectResult("root", codeApplied, "", &api.Operation{Kind: &api.Operation_RemoveWorker{RemoveWorker: &api.RemoveWorker{Name: "w0"}}})
	c.expectResult("root", codeConflict, "has been removed", worker)
}
