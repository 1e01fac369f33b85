package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

const codeApprovalRequired = api.ResultCode_RESULT_CODE_APPROVAL_REQUIRED

func buildSetThreshold(threshold uint32) *api.Operation {
	return &api.Operation{Kind: &api.Operation_SetApprovalThreshold{SetApprovalThreshold: &api.SetApprovalThreshold{Threshold: threshold}}}
}

func buildPropose(operations ...*api.Operation) *api.Operation {
	create := &api.CreateProposal{}
	for _, operation := range operations {
		create.Changes = append(create.Changes, operation.ToAccessChange())
	}
	return &api.Operation{Kind: &api.Operation_CreateProposal{CreateProposal: create}}
}

func buildApprove(id []byte) *api.Operation {
	return &api.Operation{Kind: &api.Operation_ApproveProposal{ApproveProposal: &api.ApproveProposal{Id: id}}}
}

func buildWithdraw(id []byte) *api.Operation {
	return &api.Operation{Kind: &api.Operation_WithdrawProposal{WithdrawProposal: &api.WithdrawProposal{Id: id}}}
}

// newThresholdCluster returns a cluster with the threshold 2, the administrators root, bob and carol, and the deployer ci.
func newThresholdCluster(t *testing.T) *cluster {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""), buildAddOperator("carol", roleAdmin, ""), buildAddOperator("ci", roleDeployer, ""),
		buildSetThreshold(2))
	return c
}

func (c *cluster) proposeAs(keyName string, operations ...*api.Operation) (id []byte) {
	c.t.Helper()
	return c.expectResult(keyName, codeApplied, "", buildPropose(operations...)).Results[0].CommandId
}

func (c *cluster) approveAs(keyName string, id []byte, expectsApplied bool) *Effects {
	c.t.Helper()
	effects := c.expectResult(keyName, codeApplied, "", buildApprove(id))
	require.Equal(c.t, expectsApplied, effects.Results[0].ProposalApplied, "ProposalApplied")
	return effects
}

func (c *cluster) applyWithApproval(operations ...*api.Operation) *Effects {
	c.t.Helper()
	return c.approveAs("bob", c.proposeAs("root", operations...), true)
}

// TestEveryOperationHasAnApprovalRule walks the schema, so that a new operation cannot be added without a decision.
func TestEveryOperationHasAnApprovalRule(t *testing.T) {
	c := newThresholdCluster(t)
	var immediate []string
	fields, changeFields := (&api.Operation{}).ProtoReflect().Descriptor().Fields(), (&api.AccessChange{}).ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		field, operation := fields.Get(index), &api.Operation{}
		operation.ProtoReflect().Mutable(field)
		if field.Name() == "suspend_operator" {
			operation = buildSuspend("bob")
		}
		code, isChange := c.executeBlock(nil, c.openSession("root").buildCommand(operation)).Results[0].Code, changeFields.ByName(field.Name()) != nil
		require.Equal(t, isChange, code == codeApprovalRequired, fmt.Sprint("approval of ", field.Name()))
		if isChange {
			require.True(t, operation.ToAccessChange().ToOperation().EqualVT(operation), fmt.Sprint("round trip of ", field.Name()))
		} else {
			immediate = append(immediate, string(field.Name()))
		}
	}
	require.Equal(t, "[deploy_service scale_service remove_service rollback_service rebalance_service "+
		"add_worker update_worker remove_worker join_worker create_join_token revoke_join_token put_secret remove_secret reshare_secret "+
		"stage_manager_set complete_replacement grant_log_access grant_exec_access cancel_command create_proposal approve_proposal withdraw_proposal move_task "+
		"run_job suspend_job resume_job restart_task set_round_trips dry_run release_secret "+
		"select_volume remove_volume move_volume finish_restore promote_service pause_service resume_service restore_secret purge_service purge_secret "+
		"pause_orchestration resume_orchestration]", fmt.Sprint(immediate), "operations without approval")
}

func TestOneAdministratorCannotChangeAccess(t *testing.T) {
	c := newThresholdCluster(t)
	add := buildAddOperator("second", roleAdmin, "")
	c.expectResult("root", codeApprovalRequired, "2 administrators", buildDeploy("web", 1), add)
	id := c.proposeAs("root", add)
	c.expectResult("root", codeConflict, "already approved", buildApprove(id))
	c.expectResult("ci", codeDenied, "needs the role admin", buildApprove(id))
	require.Zero(t, len(c.executeBlock(nil, c.openSession("second").buildCommand(buildApprove(id))).Results), "result count of the proposed key")
	// The rights of an approval must not extend to other operations of its command.
	c.expectResult("bob", codeInvalid, "only operation", buildApprove(id), buildRemoveOperator("root"))
	c.expectResult("bob", codeInvalid, "only operation", buildPropose(add), buildRemoveOperator("root"))
	require.Equal(t, codeDenied, c.queryAs("ci", &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS}).Code, "code of a deployer's read")

	c.state = reloadState(t, c.state)
	shown := c.queryAs("bob", &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS, CommandId: id}).Proposals[0]
	require.True(t, shown.Changes[0].ToOperation().EqualVT(add), "equality of the shown change")
	c.approveAs("bob", id, true)
	c.expectResult("carol", codeNotFound, "not open", buildApprove(id))
	c.expectResult("second", codeApprovalRequired, "", buildRemoveOperator("root"))

	require.True(t, c.applyOperations(buildSuspend("ci")).AccessRevoked, "AccessRevoked")
	c.expectResult("root", codeApprovalRequired, "", buildUpdateOperator(&api.UpdateOperator{Name: "ci", Resume: true}))
	require.True(t, c.applyWithApproval(buildRemoveOperator("second")).AccessRevoked, "AccessRevoked")
}

func TestOneAdministratorCannotPreventItsRemoval(t *testing.T) {
	c := newThresholdCluster(t)
	id := c.proposeAs("root", buildRemoveOperator("carol"))
	c.expectResult("carol", codeConflict, "nothing to withdraw", buildWithdraw(id))
	c.expectResult("carol", codeApprovalRequired, "", buildSuspend("bob"))
	c.expectResult("carol", codeApplied, "", buildSuspend("ci"))
	for range maxOpenProposals {
		c.proposeAs("carol", buildRemoveOperator("root"))
	}
	c.expectResult("carol", codeQuota, "open proposals", buildPropose(buildRemoveOperator("root")))
	c.proposeAs("root", buildRemoveOperator("ci"))
	c.approveAs("bob", id, true)
	require.Equal(t, 1, len(c.queryAs("bob", &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS}).Proposals), "open proposals")
}

func TestOneAdministratorCannotTakeAProposedKeyOrName(t *testing.T) {
	c := newThresholdCluster(t)
	learner := deriveManager("m4", 2)
	id := c.proposeAs("root", buildAddOperator("dave", roleAdmin, ""), buildBegin(3, learner))
	for _, key := range [][]byte{derivePublicKey("dave"), learner.SigningKey} {
		token, worker := c.buildCreateToken("token", 1), buildAddWorker("w0")
		token.GetCreateJoinToken().Key, worker.GetAddWorker().Spec.Key = key, key
		c.expectResult("carol", codeConflict, "open proposal", token)
		c.expectResult("carol", codeConflict, "open proposal", worker)
	}
	token := c.buildCreateToken("token", 1)
	token.GetCreateJoinToken().Name = "dave"
	c.expectResult("carol", codeConflict, "open proposal", token)
	c.approveAs("bob", id, true)
}

func TestStaleProposalDoesNotApply(t *testing.T) {
	replacement := buildAddOperator("ci", roleAdmin, "")
	replacement.GetAddOperator().Key = derivePublicKey("new ci")
	for name, outdate := range map[string]func(*cluster, []byte){
		"subject replaced": func(c *cluster, _ []byte) { c.applyWithApproval(buildRemoveOperator("ci"), replacement) },
		"proposer replaced": func(c *cluster, _ []byte) {
			c.applyWithApproval(buildRemoveOperator("carol"), buildAddOperator("carol", roleAdmin, ""))
		},
		"proposer suspended": func(c *cluster, _ []byte) { c.applyWithApproval(buildSuspend("carol")) },
		"threshold set":      func(c *cluster, _ []byte) { c.applyWithApproval(buildSetThreshold(1)) },
		"withdrawn":          func(c *cluster, id []byte) { c.expectResult("carol", codeApplied, "", buildWithdraw(id)) },
		"expired":            func(c *cluster, _ []byte) { c.jumpTime(proposalLifetimeMs) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newThresholdCluster(t)
			id := c.proposeAs("carol", buildRemoveOperator("ci"))
			outdate(c, id)
			c.expectResult("bob", codeNotFound, "not open", buildApprove(id))
			require.Zero(t, len(c.queryAs("bob", &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS}).Proposals), "open proposals")
		})
	}
	c := newThresholdCluster(t)
	c.expectResult("root", codeConflict, "not suspended", buildPropose(buildUpdateOperator(&api.UpdateOperator{Name: "ci", Resume: true})))
	unrelated := c.proposeAs("root", buildAddOperator("dave", roleAdmin, ""))
	c.applyWithApproval(buildAddOperator("erin", roleAdmin, ""))
	c.approveAs("bob", unrelated, true)
}

func TestOnlyCurrentApprovalsCount(t *testing.T) {
	c := newCluster(t)
	temporary := buildAddOperator("temporary", roleAdmin, "")
	temporary.GetAddOperator().ExpiresAtMs = c.clockMs + 1000
	c.applyOperations(temporary, buildAddOperator("bob", roleAdmin, ""), buildAddOperator("carol", roleAdmin, ""), buildSetThreshold(3))
	id := c.proposeAs("temporary", buildAddOperator("ci", roleDeployer, ""))
	c.approveAs("root", id, false)
	c.jumpTime(1000)
	c.approveAs("bob", id, false)
	c.expectResult("root", codeApplied, "", buildWithdraw(id))
	c.approveAs("carol", id, false)
	c.approveAs("root", id, true)
}

func TestThresholdStaysReachable(t *testing.T) {
	c := newCluster(t)
	temporary := buildAddOperator("temporary", roleAdmin, "")
	temporary.GetAddOperator().ExpiresAtMs = c.clockMs + hourMs
	c.applyOperations(temporary)
	c.expectResult("root", codeInvalid, "at least 1", buildSetThreshold(0))
	c.expectResult("root", codeConflict, "the cluster has 1", buildSetThreshold(2))
	c.expectResult("temporary", codeConflict, "add another admin first", buildRemoveOperator("root"))
	c.expectResult("root", codeConflict, "need no proposal", buildPropose(buildRemoveOperator("temporary")))
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""), buildSetThreshold(2))
	expire := buildUpdateOperator(&api.UpdateOperator{Name: "bob", ExpiresAtMs: new(c.clockMs + hourMs)})
	for _, operation := range []*api.Operation{buildRemoveOperator("bob"), buildSuspend("bob"), expire, buildSetThreshold(3)} {
		c.expectResult("root", codeConflict, "", buildPropose(operation))
	}
	// Each of two proposals would leave enough administrators.
	c.applyWithApproval(buildAddOperator("carol", roleAdmin, ""))
	second := c.proposeAs("root", buildAddOperator("ci", roleDeployer, ""), buildRemoveOperator("bob"))
	c.applyWithApproval(buildRemoveOperator("carol"))
	c.expectResult("bob", codeConflict, "change 2 of 2", buildApprove(second))
	require.False(t, c.state.operators.byName.Has("ci"), "existence of the first change")
}

func TestApprovedReplacementNeedsNoFurtherApproval(t *testing.T) {
	c := newThresholdCluster(t)
	c.applyWithApproval(buildBegin(3, deriveManager("m4", 2)))
	cancel := c.proposeAs("carol", buildCancel())
	c.applyOperations(c.buildStage())
	c.applyOperations(c.buildComplete())
	c.state = c.state.EnterEpoch(c.state.NextManagers())
	c.advanceTime(500)
	require.Equal(t, 2, c.state.getApprovalThreshold(), "threshold in the next epoch")
	c.applyWithApproval(buildBegin(0, deriveManager("m5", 3)))
	c.expectResult("bob", codeNotFound, "not open", buildApprove(cancel))
}

func TestRestoreKeepsBoundsAndDropsProposals(t *testing.T) {
	c := newThresholdCluster(t)
	c.applyWithApproval(buildAddBounded("team", roleDeployer, "t-", &api.OperatorBounds{ReplicaQuota: 3}))
	c.applyOperations(buildSuspend("ci"), buildDeploy("t-a", 3))
	id := c.proposeAs("root", buildAddOperator("second", roleAdmin, ""))
	snapshot, genesis := encodeSnapshot(t, c.state), buildGenesis("restored", "root")
	genesis.RestoredSnapshotDigest = new(sha256.Sum256(snapshot))[:]
	c.state = lo.Must(Restore(buildTrust(t, genesis), bytes.NewReader(snapshot)))
	c.advanceTime(500)
	c.applyOperations(buildAddOperator("bob", roleAdmin, ""))
	c.expectResult("bob", codeNotFound, "not open", buildApprove(id))
	c.expectResult("team", codeQuota, "4 replicas", buildDeploy("t-b", 1))
	require.Equal(t, codeDenied, c.queryAs("ci", &api.Query{Kind: api.QueryKind_QUERY_KIND_CLUSTER}).Code, "code for the suspended key")
}

func TestEventsShowApprovalsWithOldAndNewValues(t *testing.T) {
	c := newThresholdCluster(t)
	c.applyOperations(buildSuspend("ci"))
	c.proposeAs("carol", buildRemoveOperator("ci"))
	c.applyWithApproval(buildUpdateOperator(&api.UpdateOperator{Name: "ci", Resume: true, Bounds: &api.OperatorBounds{ReplicaQuota: 7}}))
	var lines []string
	for _, event := range c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, Limit: 7}).Events {
		line := fmt.Sprintf("%s by %s: %.40s", event.Action, event.Signer, event.Message)
		for _, change := range event.Changes {
			line += fmt.Sprintf(" %s %s>%s", change.Field, change.OldValue, change.NewValue)
		}
		if event.Action == "proposal.discard" {
			line = event.Action
		}
		lines = append(lines, line)
	}
	require.Equal(t, `cluster.approval-threshold by root:  threshold 1>2
operator.suspend by root:  status active>suspended
proposal.create by carol: operator.remove ci
proposal.create by root: operator.update ci
proposal.approve by bob: 
operator.update by bob: approved by root, bob status suspended>active replica_quota >7
proposal.discard`, strings.Join(lines, "\n"), "events")
}
