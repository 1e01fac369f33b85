package state

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/stretchr/testify/require"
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
		require.Equal(t, uint32(6), c.getService("web").Spec.GetReplicas(), "replicas")
	})
}

func TestClassifyFollowsTheLifeOfACommand(t *testing.T) {
	c := newCluster(t)
	client := c.openSession("root")
	first, second := client.buildCommand(buildDeploy("web", 1)), client.buildCommand(buildScale("web", 2))
	client.sequence = 0
	conflicting := client.buildCommand(buildDeploy("other", 1))
	require.Equal(t, Executable, c.state.Classify(first), "first")
	require.Equal(t, Future, c.state.Classify(second), "second")
	require.Equal(t, Dead, c.state.Classify(c.openSession("stranger").buildCommand(buildScale("web", 1))), "command of an unknown key")
	require.Equal(t, Dead, c.state.Classify(c.openSession("m0/1").buildCommand(buildScale("web", 1))), "command of a manager key")

	c.executeBlock(nil, first)
	require.Equal(t, Executed, c.state.Classify(first), "first")
	require.Equal(t, Executable, c.state.Classify(second), "second")
	require.Equal(t, Dead, c.state.Classify(conflicting), "another command with the first sequence number")
	nextSequence, _ := c.state.GetSessionProgress(first.Session)
	require.Equal(t, uint64(2), nextSequence, "next sequence")

	c.jumpTime(hourMs)
	require.Zero(t, c.state.sessions.sessions.Len(), "session count")
	require.Zero(t, c.state.sessions.totalUsage, "charged bytes")
	require.Equal(t, Dead, c.state.Classify(first), "first after the session's expiry")
	require.Zero(t, len(c.executeBlock(nil, first, second).Results), "result count of a replay")
}

func TestCommandWaitsForClusterTime(t *testing.T) {
	c := newUntimedCluster(t)
	command := c.openSession("root").buildCommand(buildDeploy("web", 1))
	require.Equal(t, Future, c.state.Classify(command), "class at time 0")
	require.Zero(t, len(c.executeBlock(c.buildReports(nil, 0), command).Results), "result count with one clock")
	require.Equal(t, 1, len(c.executeBlock(c.buildReports(nil, 1), command).Results), "result count with two clocks")

	c.clockMs += 24 * hourMs
	command = c.openSession("root").buildCommand(buildScale("web", 2))
	require.Equal(t, Future, c.state.Classify(command), "class after an outage")
	require.Equal(t, codeApplied, c.executeBlock(c.buildReports(nil, 0, 1), command).Results[0].Code, "code with fresh reports")
}

func TestRejectedCommandConsumesItsSequenceNumber(t *testing.T) {
	c := newCluster(t)
	client := c.openSession("root")
	client.deadlineAtMs = c.clockMs - 1
	late := client.buildCommand(buildDeploy("late", 1))
	client.deadlineAtMs = c.clockMs
	effects := c.executeBlock(nil, late, client.buildCommand(), client.buildCommand(&api.Operation{}), client.buildCommand(buildDeploy("web", 1)))
	require.Equal(t, 4, len(effects.Results), "result count")
	for index, expected := range []api.ResultCode{codeExpired, codeInvalid, codeInvalid, codeApplied} {
		require.Equal(t, expected, effects.Results[index].Code, fmt.Sprint("code ", index))
		require.Equal(t, uint32(index), effects.Results[index].Index, "result index")
		if err := certificate.VerifyMerkleProof(effects.ResultsTree.Root(), api.Encode(effects.Results[index]), effects.ResultsTree.Prove(index)); err != nil {
			t.Fatal(err)
		}
	}
	require.False(t, c.state.Fleet().HasService("late"), "the late service exists")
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
	require.Equal(t, 4, len(effects.TaskChanges), "started tasks")
	require.Equal(t, "[1 2]", fmt.Sprint(effects.Results[0].ServiceVersions), "service versions")
	require.True(t, effects.AccessRevoked, "AccessRevoked")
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
	require.Equal(t, codeNotFound, c.queryAs("team", query).Code, "code for an operator with a prefix")

	client.acknowledged = 1
	c.executeBlock(nil, client.buildCommand(buildScale("web", 2)))
	require.Equal(t, codeNotFound, c.queryAs("root", query).Code, "code after the acknowledgement")
	require.Equal(t, Executed, c.state.Classify(command), "class after the acknowledgement")
	events := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS, CommandId: command.ID[:]}).Events
	require.Equal(t, 1, len(events), "event count of the command")
}

func TestAddingARemovedKeyAgainReplaysNothing(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildDeploy("web", 0), buildAddOperator("alice", api.Role_ROLE_SCALER, ""))
	client := c.openSession("alice")
	first, second := client.buildCommand(buildScale("web", 5)), client.buildCommand(buildScale("web", 6))
	effects := c.executeBlock(nil, first, c.openSession("root").buildCommand(buildRemoveOperator("alice")), second)
	require.Equal(t, 2, len(effects.Results), "result count")
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_SCALER, ""))
	require.Zero(t, len(c.executeBlock(nil, first).Results), "result count of the replay")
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
	require.Equal(t, codeQuota, lastResult.GetCode(), "last code")
	if usage := c.state.sessions.totalUsage; usage > signerLimitBytes+4096 {
		t.Fatalf("%d bytes are charged, limit %d", usage, signerLimitBytes)
	}
	require.Equal(t, Future, c.state.Classify(c.openSession("flood").buildCommand(buildScale("web", 1))), "class of a new session")
	if err := c.state.CheckSessionLimit(deriveKey("flood").Public()); err == nil || !strings.Contains(err.Error(), "40 MiB per key") {
		t.Fatalf("CheckSessionLimit returns %v, expected an error that names the limit", err)
	}
	require.NoError(t, c.state.CheckSessionLimit(deriveKey("root").Public()), "CheckSessionLimit of another key")
	steady.acknowledged = 1
	require.Equal(t, Executable, c.state.Classify(steady.buildCommand(buildScale("web", 1))), "class of a command that frees a result")
	c.applyOperations(buildRemoveOperator("flood"))

	c.jumpTime(hourMs)
	c.advanceTime(90_000)
	require.Zero(t, c.state.sessions.totalUsage, "charged bytes after expiry")
	require.Zero(t, c.state.sessions.index.keysByCommand.Len(), "indexed results after expiry")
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
