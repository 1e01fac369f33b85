package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"pgregory.net/rapid"
)

func TestLeaderCannotReorderOrRepeatCommands(t *testing.T) {
	base := newCluster(t)
	base.applyOperations(buildDeploy("web", 0))
	client := base.openSession("root")
	var commands []*Command
	for replicas := range uint32(6) {
		commands = append(commands, client.buildCommand(buildScale("web", replicas+1)))
	}
	rapid.Check(t, func(r *rapid.T) {
		c := *base
		var executedIDs []certificate.Hash
		blocks := rapid.SliceOf(rapid.SliceOf(rapid.SampledFrom(commands))).Draw(r, "blocks")
		for _, block := range append(blocks, commands, commands) {
			for _, result := range c.executeBlock(nil, block...).Results {
				executedIDs = append(executedIDs, certificate.Hash(result.CommandId))
			}
		}
		if !slices.EqualFunc(executedIDs, commands, func(id certificate.Hash, command *Command) bool { return id == command.ID }) {
			r.Fatalf("results are for %v, expected one for each command in send order", executedIDs)
		}
		expectEqual(t, "replicas", c.getService("web").Spec.GetReplicas(), 6)
	})
}

func TestClassifyFollowsTheLifeOfACommand(t *testing.T) {
	c := newCluster(t)
	client := c.openSession("root")
	first, second := client.buildCommand(buildDeploy("web", 1)), client.buildCommand(buildScale("web", 2))
	client.sequence = 0
	rival := client.buildCommand(buildDeploy("other", 1))
	expectEqual(t, "first", c.state.Classify(first), Executable)
	expectEqual(t, "second", c.state.Classify(second), Future)
	expectEqual(t, "command of an unknown key", c.state.Classify(c.openSession("stranger").buildCommand(buildScale("web", 1))), Dead)
	expectEqual(t, "command of a manager key", c.state.Classify(c.openSession("m0/1").buildCommand(buildScale("web", 1))), Dead)

	c.executeBlock(nil, first)
	expectEqual(t, "first", c.state.Classify(first), Executed)
	expectEqual(t, "second", c.state.Classify(second), Executable)
	expectEqual(t, "another command with the first sequence number", c.state.Classify(rival), Dead)
	nextSequence, _ := c.state.GetSessionProgress(first.Session)
	expectEqual(t, "next sequence", nextSequence, 2)

	c.jumpTime(hourMs)
	expectEqual(t, "session count", c.state.sessions.sessions.Len(), 0)
	expectEqual(t, "charged bytes", c.state.sessions.totalUsage, 0)
	expectEqual(t, "first after the session's expiry", c.state.Classify(first), Dead)
	expectEqual(t, "result count of a replay", len(c.executeBlock(nil, first, second).Results), 0)
}

func TestCommandWaitsForClusterTime(t *testing.T) {
	c := newUntimedCluster(t)
	command := c.openSession("root").buildCommand(buildDeploy("web", 1))
	expectEqual(t, "class at time 0", c.state.Classify(command), Future)
	expectEqual(t, "result count with one clock", len(c.executeBlock(c.buildReports(nil, 0), command).Results), 0)
	expectEqual(t, "result count with two clocks", len(c.executeBlock(c.buildReports(nil, 1), command).Results), 1)

	c.clockMs += 24 * hourMs
	command = c.openSession("root").buildCommand(buildScale("web", 2))
	expectEqual(t, "class after an outage", c.state.Classify(command), Future)
	expectEqual(t, "code with fresh reports", c.executeBlock(c.buildReports(nil, 0, 1), command).Results[0].Code, codeApplied)
}

func TestRejectedCommandConsumesItsSequenceNumber(t *testing.T) {
	c := newCluster(t)
	client := c.openSession("root")
	client.deadlineAtMs = c.clockMs - 1
	late := client.buildCommand(buildDeploy("late", 1))
	client.deadlineAtMs = c.clockMs
	effects := c.executeBlock(nil, late, client.buildCommand(), client.buildCommand(&api.Operation{}), client.buildCommand(buildDeploy("web", 1)))
	expectEqual(t, "result count", len(effects.Results), 4)
	for index, expected := range []api.ResultCode{codeExpired, codeInvalid, codeInvalid, codeApplied} {
		expectEqual(t, fmt.Sprint("code ", index), effects.Results[index].Code, expected)
		expectEqual(t, "result index", effects.Results[index].Index, uint32(index))
		if err := certificate.VerifyMerkleProof(effects.ResultsTree.Root(), api.Encode(effects.Results[index]), effects.ResultsTree.Prove(index)); err != nil {
			t.Fatal(err)
		}
	}
	expectEqual(t, "the late service exists", c.state.Fleet().HasService("late"), false)
}

func TestOperationsOfACommandApplyAtomically(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddOperator("alice", api.Role_ROLE_VIEWER, ""))
	operations := []*api.Operation{c.buildPutSecret("key", "1"), buildDeploy("web", 3, "key"), buildRemoveOperator("alice"), buildScale("web", 4)}
	effects := c.expectResult("root", codeNotFound, "operation 5 of 5", append(slices.Clip(operations), buildScale("absent", 1))...)
	_, aliceExists := c.state.FindOperator(deriveKey("alice").Public())
	if len(effects.TaskChanges) > 0 || effects.AccessRevoked || len(effects.Results[0].ServiceVersions) > 0 ||
		!aliceExists || c.state.Fleet().HasService("web") || c.state.secrets.Len() > 0 || c.state.header.SecretBytes > 0 {
		t.Fatalf("the rejected command had an effect: %+v", effects)
	}
	effects = c.applyOperations(operations...)
	expectEqual(t, "started tasks", len(effects.TaskChanges), 4)
	expectEqual(t, "service versions", fmt.Sprint(effects.Results[0].ServiceVersions), "[1 2]")
	expectEqual(t, "AccessRevoked", effects.AccessRevoked, true)
}

func TestResultIsStoredUntilAcknowledged(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("team", api.Role_ROLE_VIEWER, "team-"))
	client := c.openSession("root")
	command := client.buildCommand(buildDeploy("web", 1))
	expected := c.executeBlock(nil, command).EncodedResults[0]
	query := &api.Query{Kind: api.QueryKind_QUERY_KIND_COMMAND, CommandId: command.ID[:]}
	c.state = reloadState(t, c.state)
	if actual := c.queryAs("root", query); !bytes.Equal(api.Encode(actual.CommandResult), expected) {
		t.Fatalf("the stored result is %v", actual)
	}
	expectEqual(t, "code for an operator with a prefix", c.queryAs("team", query).Code, codeNotFound)

	client.acknowledged = 1
	c.executeBlock(nil, client.buildCommand(buildScale("web", 2)))
	expectEqual(t, "code after the acknowledgement", c.queryAs("root", query).Code, codeNotFound)
	expectEqual(t, "class after the acknowledgement", c.state.Classify(command), Executed)
	events := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: command.ID[:]}).Events
	expectEqual(t, "event count of the command", len(events), 1)
}

func TestAddingARemovedKeyAgainReplaysNothing(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 0), buildAddOperator("alice", api.Role_ROLE_SCALER, ""))
	client := c.openSession("alice")
	first, second := client.buildCommand(buildScale("web", 5)), client.buildCommand(buildScale("web", 6))
	effects := c.executeBlock(nil, first, c.openSession("root").buildCommand(buildRemoveOperator("alice")), second)
	expectEqual(t, "result count", len(effects.Results), 2)
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_SCALER, ""))
	expectEqual(t, "result count of the replay", len(c.executeBlock(nil, first).Results), 0)
}

func TestSessionQuotaBoundsOneKeyAndSparesOthers(t *testing.T) {
	t.Parallel()
	checkSessionQuota(t, newClusterAtLevel(t, 1))
	checkSessionQuota(t, newCluster(t))
}

func checkSessionQuota(t *testing.T, c *cluster) {
	c.applyOperations(buildAddOperator("flood", api.Role_ROLE_VIEWER, ""))
	steady := c.openSession("flood")
	c.executeBlock(nil, steady.buildCommand(buildScale("web", 1)))
	template := c.openSession("flood")
	var lastResult *api.Result
	for hasProgress := true; hasProgress; {
		var commands []*Command
		for range 1024 {
			c.sessionCount++
			template.id, template.sequence = fmt.Appendf(nil, "%016d", c.sessionCount), 0
			commands = append(commands, template.buildCommand(buildScale("web", 1)))
		}
		effects := c.executeBlock(nil, commands...)
		if count := len(effects.Results); count > 0 {
			lastResult = effects.Results[count-1]
		}
		hasProgress = len(effects.Results)+len(effects.EvictedResults) > 0
	}
	expectEqual(t, "last code", lastResult.GetCode(), codeQuota)
	if usage := c.state.sessions.totalUsage; usage > signerLimitBytes+4096 {
		t.Fatalf("%d bytes are charged, limit %d", usage, signerLimitBytes)
	}
	expectEqual(t, "class of a new session", c.state.Classify(c.openSession("flood").buildCommand(buildScale("web", 1))), Future)
	if err := c.state.CheckSessionLimit(deriveKey("flood").Public()); err == nil || !strings.Contains(err.Error(), "40 MiB per key") {
		t.Fatalf("CheckSessionLimit returns %v, expected an error that names the limit", err)
	}
	expectEqual(t, "CheckSessionLimit of another key", c.state.CheckSessionLimit(deriveKey("root").Public()), nil)
	steady.acknowledged = 1
	expectEqual(t, "class of a command that frees a result", c.state.Classify(steady.buildCommand(buildScale("web", 1))), Executable)
	c.applyOperations(buildRemoveOperator("flood"))

	c.jumpTime(hourMs)
	c.advanceTime(90_000)
	expectEqual(t, "charged bytes after expiry", c.state.sessions.totalUsage, 0)
	expectEqual(t, "indexed results after expiry", c.state.sessions.resultKeys.Len(), 0)
}

func TestDecodeCommandNamesTheMalformedField(t *testing.T) {
	c := newCluster(t)
	valid := c.openSession("root").buildCommand(buildScale("web", 1)).Body
	for messagePart, mutate := range map[string]func(*api.Command){
		"is for cluster": func(command *api.Command) { command.ClusterId[0]++ },
		"signer_key":     func(command *api.Command) { command.SignerKey = nil },
		"session_id":     func(command *api.Command) { command.SessionId = []byte{1} },
		"sequence 0":     func(command *api.Command) { command.Sequence = 0 },
		"apart":          func(command *api.Command) { command.Sequence = api.MaxUnacknowledgedCommands + 1 },
		"bytes, limit":   func(command *api.Command) { command.SessionId = make([]byte, api.MaxCommandBytes) },
	} {
		command := valid.CloneVT()
		mutate(command)
		if _, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: api.Encode(command)}); err == nil || !strings.Contains(err.Error(), messagePart) {
			t.Errorf("error is %v, expected one that contains %q", err, messagePart)
		}
	}
}
