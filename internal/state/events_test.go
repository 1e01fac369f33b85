package state

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state/table"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

func (c *cluster) listEvents(keyName string, query *api.Query) (events []*api.Event) {
	c.t.Helper()
	for query.Kind = api.QueryKind_QUERY_KIND_EVENTS; ; {
		page := c.queryAs(keyName, query)
		require.Equal(c.t, codeApplied, page.Code, "code of the page: "+page.Message)
		if events, query.PageToken = append(events, page.Events...), page.NextPageToken; len(query.PageToken) == 0 {
			return events
		}
	}
}

// formatEvents returns the signer, the action, the target and the changes of each event.
func formatEvents(events []*api.Event) string {
	var lines []string
	for _, event := range events {
		lines = append(lines, strings.TrimSpace(strings.Join([]string{event.Signer, event.Action, event.Target, api.FormatChanges(event.Changes)}, " ")))
	}
	return strings.Join(lines, "; ")
}

// buildAlternatingScales returns a full command that changes the replica count with each operation.
func buildAlternatingScales(name string) (operations []*api.Operation) {
	for index := range uint32(MaxOperations) {
		operations = append(operations, buildScale(name, 1+index%2))
	}
	return operations
}

func TestEventsHaveOldAndNewValues(t *testing.T) {
	c := newCluster(t)
	update := buildDeploy("web", 3)
	update.GetDeployService().Spec.Task.Image, update.GetDeployService().Spec.Task.Env = "web:2", []string{"PASSWORD=hunter2"}
	image := buildDeploy("web", 1).GetDeployService().Spec.Task.Image
	rotation := update.CloneVT()
	rotation.GetDeployService().Spec.Task.Env = []string{"PASSWORD=hunter3"}
	drain := &api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{
		Name: "w1", Availability: new(api.Availability_AVAILABILITY_DRAIN), AddLabels: []*api.Label{{Key: "disk", Value: "ssd"}},
	}}}
	for _, step := range []struct {
		operation *api.Operation
		expected  string
	}{
		{buildDeploy("web", 5), "replicas none -> 5, revision none -> 1, image none -> " + image},
		{buildScale("web", 0), "replicas 5 -> 0"},
		{buildScale("web", 0), ""},
		{update, fmt.Sprintf("replicas 0 -> 3, revision 1 -> 2, image %s -> web:2", image)},
		{rotation, "env.PASSWORD hidden -> hidden"},
		{buildRemoveService("web"), "env.PASSWORD hidden -> none"},
		{buildAddWorker("w1"), "availability none -> active, region none -> east"},
		{drain, "availability active -> drain, label.disk none -> ssd"},
		{c.buildPutSecret("db", "a"), "version none -> 1"},
		{c.buildPutSecret("db", "b"), "version 1 -> 2"},
		{buildAddOperator("alice", api.Role_ROLE_SCALER, "web"), "role none -> scaler, prefix none -> web"},
		{buildRemoveOperator("alice"), "role scaler -> none"},
	} {
		commandID := c.applyOperations(step.operation).Results[0].CommandId
		event := c.listEvents("root", &api.Query{CommandId: commandID})[0]
		if actual := api.FormatChanges(event.Changes); !strings.Contains(actual, step.expected) || step.expected == "" && actual != "" || strings.Contains(actual, "hunter2") {
			t.Errorf("the changes of %s are %q, expected %q", event.Action, actual, step.expected)
		}
	}
	c.applyOperations(buildDeploy("api", 1), buildScale("api", 2), buildScale("api", 0))
	c.expectResult("root", codeNotFound, "absent", buildScale("api", 7), buildScale("absent", 1))
	require.Equal(t, "root service.scale api replicas 1 -> 2; root service.scale api replicas 2 -> 0; root service.scale absent", formatEvents(c.listEvents("root", &api.Query{Action: "service.scale", Limit: 3})), "scale events")
}

func TestKeyThatFloodsItsBudgetIsRejectedAndDisplacesNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("the test writes 256 MiB of events")
	}
	c, name := newCluster(t), "team-"+strings.Repeat("x", 50)
	c.applyOperations(buildAddOperator("thief", api.Role_ROLE_SCALER, "team-"), buildDeploy(name, 5), buildDeploy("web", 2))
	c.applyOperations(buildScale("web", 3))
	c.expectResult("thief", codeApplied, "", buildScale(name, 0))
	flood, thief := buildAlternatingScales(name), c.openSession("thief")
	for result := (&api.Result{Code: codeApplied}); result.Code == codeApplied; thief.acknowledged = thief.sequence {
		// The byte budget would stop the flood sooner.
		c.state.byteUsages = table.Table[string, *statepb.ByteUsage]{}
		result = c.executeBlock(nil, thief.buildCommand(flood...)).Results[0]
	}
	c.expectResult("thief", api.ResultCode_RESULT_CODE_QUOTA_EXCEEDED, "exhausted its budget in the event stream commands", buildScale(name, 0))
	streams := c.state.ListStreams()
	commands, overflow := streams[api.EventStream_EVENT_STREAM_COMMANDS-1], streams[api.EventStream_EVENT_STREAM_OVERFLOW-1]
	require.Nil(t, commands.Expired)
	require.InDelta(t, 32<<20, commands.RetainedBytes, 1<<20, "bytes of the commands")
	require.Equal(t, uint64(256), (commands.RetainedBytes+overflow.RetainedBytes)>>20, "MiB with the overflow")
	require.Equal(t, c.state.Hash(), reloadState(t, c.state).Hash())
	require.Equal(t, overflow.Head.Number, c.listEvents("root", &api.Query{OmitRejections: true, Limit: 1})[0].Number, "the newest change")
	require.Equal(t, "thief service.scale "+name+" replicas 5 -> 0", formatEvents(c.listEvents("root", &api.Query{Service: name, Change: "replicas=0"})), "the thief's event")
	require.Equal(t, "root service.scale web replicas 2 -> 3", formatEvents(c.listEvents("root", &api.Query{Signer: "root", Action: "service.scale"})), "the other key's event")
	// Every segment has both keys, so this search counts its events in several pages before it lists them.
	require.Equal(t, api.MaxQueryEvents, len(c.listEvents("root", &api.Query{Change: "replicas=1", Limit: 1 << 30})), "events of a search in several pages")
	c.applyOperations(buildScale("web", 4))
	require.Equal(t, api.EventStream_EVENT_STREAM_COMMANDS, c.listEvents("root", &api.Query{Limit: 1})[0].Stream, "the other key's stream")
	c.jumpTime(20_000)
	c.expectResult("thief", codeApplied, "", buildScale(name, 1))
}

func TestExhaustedBudgetDelaysNoRevocation(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("alice", roleDeployer, ""), buildAddOperator("bob", roleScaler, ""), c.buildCreateToken("rack", 1))
	updates := slices.Repeat([]*api.Operation{buildUpdateOperator(&api.UpdateOperator{Name: "bob", Bounds: &api.OperatorBounds{}})}, MaxOperations)
	for result := (&api.Result{Code: codeApplied}); result.Code == codeApplied; {
		// The byte budget would stop the updates sooner.
		c.state.byteUsages = table.Table[string, *statepb.ByteUsage]{}
		result = c.executeBlock(nil, c.openSession("root").buildCommand(updates...)).Results[0]
	}
	const exhausted = "exhausted its budget in the event stream access"
	revokeToken := &api.Operation{Kind: &api.Operation_RevokeJoinToken{RevokeJoinToken: &api.RevokeJoinToken{Name: "rack"}}}
	c.applyOperations(buildSuspend("alice"))
	c.applyOperations(buildRemoveOperator("bob"), revokeToken)
	require.Equal(t, 1, len(c.listEvents("root", &api.Query{Action: "operator.suspend"})), "events of the suspension")
	// Whatever would allow another revocation has to wait, so the exemption cannot fill the stream.
	for _, operation := range []*api.Operation{
		buildSuspend("alice"), buildUpdateOperator(&api.UpdateOperator{Name: "alice", Resume: true}),
		buildAddOperator("bob", roleScaler, ""), c.buildCreateToken("rack", 1),
	} {
		c.expectResult("root", codeQuota, exhausted, operation)
	}
}

func TestRejectionsBeyondTheBudgetLeaveOneEventAMinute(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("thief", api.Role_ROLE_SCALER, "team-"), buildDeploy("team-web", 1))
	c.expectResult("thief", api.ResultCode_RESULT_CODE_PERMISSION_DENIED, "", buildRemoveOperator("root"))
	thief, query := c.openSession("thief"), &api.Query{Action: "history.throttled"}
	executeRejections := func(blockCount int) {
		for range blockCount {
			var commands []*Command
			for range 256 {
				commands = append(commands, thief.buildCommand(buildScale(strings.Repeat("x", 200), 0)))
			}
			c.executeBlock(nil, commands...)
			thief.acknowledged = thief.sequence
		}
	}
	executeRejections(450)
	require.Equal(t, "thief history.throttled", formatEvents(c.listEvents("root", query)), "reports")
	require.True(t, c.state.ListStreams()[api.EventStream_EVENT_STREAM_REJECTIONS-1].RetainedBytes>>20 <= 32, "MiB of rejections")
	c.jumpTime(61_000)
	executeRejections(10)
	require.Equal(t, 2, len(c.listEvents("root", query)), "reports after a minute")
	require.Equal(t, "thief operator.remove root", formatEvents(c.listEvents("root", &api.Query{Signer: "thief", FromOldest: true, Limit: 1})), "first rejection")
	c.expectResult("thief", codeApplied, "", buildScale("team-web", 2))
}

func TestEventPagesAreCompleteAndInOrder(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddOperator("alice", api.Role_ROLE_VIEWER, "api"), buildDeploy("web", 0), buildDeploy("api", 0))
	for range 8 {
		c.applyOperations(buildAlternatingScales("web")...)
		c.applyOperations(buildScale("api", 0))
	}
	newest := c.listEvents("root", &api.Query{Limit: 1})[0].Number
	require.Equal(t, uint64(3+8*(MaxOperations+1)), newest, "newest event")
	for _, test := range []struct {
		query             *api.Query
		first, eventCount uint64
	}{
		{&api.Query{}, newest - defaultEventCount + 1, defaultEventCount},
		{&api.Query{Limit: 1 << 31}, newest - api.MaxQueryEvents + 1, api.MaxQueryEvents},
		{&api.Query{Limit: 20_000, BeforeEvent: 25_000}, 5000, 20_000},
		{&api.Query{FromOldest: true}, 1, api.MaxQueryEvents},
		{&api.Query{AfterEvent: 20_000}, 20_001, newest - 20_000},
		{&api.Query{AfterEvent: 7, BeforeEvent: 9000}, 8, 8992},
		{&api.Query{AfterEvent: newest}, 0, 0},
		{&api.Query{SinceMs: c.state.TimeMs() + 1}, 0, 0},
		{&api.Query{UntilMs: c.state.TimeMs()}, 0, 0},
	} {
		events := c.listEvents("root", test.query.CloneVT())
		require.Equal(t, test.eventCount, uint64(len(events)), fmt.Sprint("event count of ", test.query))
		for index, event := range events {
			require.Equal(t, test.first+uint64(index), event.Number, "event number")
		}
	}
	require.Equal(t, 9, len(c.listEvents("alice", &api.Query{})), "events visible with a prefix")
	require.Zero(t, len(c.listEvents("alice", &api.Query{Service: "web"})), "events of a service outside the prefix")
	for _, query := range []*api.Query{{PageToken: []byte{1}}, {PageToken: make([]byte, 24)}, {PageToken: bytes.Repeat([]byte{0xff}, 24)}, {Stream: 99}, {Stream: -1}} {
		query.Kind = api.QueryKind_QUERY_KIND_EVENTS
		require.Equal(t, codeInvalid, c.queryAs("root", query).Code, fmt.Sprint("code of ", query))
	}
}

func TestRaisingTheFeatureLevelKeepsTheTrailsAndCertifiesThem(t *testing.T) {
	c := newClusterAtLevel(t, 1)
	c.applyOperations(buildDeploy("web", 1), buildAddOperator("alice", api.Role_ROLE_VIEWER, ""), buildScale("web", 2))
	c.expectResult("root", codeNotFound, "", buildScale("absent", 1))
	c.executeReports(&statepb.Report{FeatureLevel: 2}, 0, 1, 2, 3)
	before := formatEvents(c.listEvents("root", &api.Query{}))
	c.applyOperations(&api.Operation{Kind: &api.Operation_SetFeatureLevel{SetFeatureLevel: &api.SetFeatureLevel{Level: 2}}}, buildScale("web", 0))
	c.state = reloadState(t, c.state)
	require.Equal(t, before+"; root cluster.feature-level 2; root service.scale web replicas 2 -> 0", formatEvents(c.listEvents("root", &api.Query{})), "events")
	described := c.queryAs("root", &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENT_HISTORY}).EventHistory
	require.Equal(t, c.state.Hash(), certificate.HashState(described), "state hash")
}

func TestRestoredClusterContinuesTheChainsWithoutTheOldArchive(t *testing.T) {
	old := newCluster(t)
	old.applyOperations(buildDeploy("web", 0))
	for range 3 {
		old.applyOperations(buildAlternatingScales("web")...)
	}
	snapshot, genesis := encodeSnapshot(t, old.state), buildGenesis("n", "successor")
	digest := sha256.Sum256(snapshot)
	genesis.RestoredSnapshotDigest = digest[:]
	restored, err := Restore(buildTrust(t, genesis), bytes.NewReader(snapshot))
	require.NoError(t, err)
	c := &cluster{t: t, state: restored}
	stream := restored.ListStreams()[api.EventStream_EVENT_STREAM_COMMANDS-1]
	events := c.listEvents("successor", &api.Query{FromOldest: true, Stream: stream.Stream})
	require.Zero(t, len(slices.Collect(restored.ListSegments())), "segments")
	require.Equal(t, slices.Collect(old.state.ListSegments())[0].Last.Sequence+1, events[0].Sequence, "first retained sequence")
	require.Equal(t, events[0].Sequence-1, stream.Expired.Sequence, "expired sequence")
	require.Equal(t, uint64(1+3*MaxOperations), events[len(events)-1].Sequence, "last sequence")
}

func TestScalingWritesNothingToTheStreamOfOtherTaskEnds(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w1"), buildDeploy("web", 0))
	for _, replicas := range []uint32{20, 0, 20, 5} {
		c.applyOperations(buildScale("web", replicas))
		c.settleTasks()
	}
	streams := c.state.ListStreams()
	require.Equal(t, uint64(35), streams[api.EventStream_EVENT_STREAM_SCALE_DOWNS-1].Head.GetSequence(), "scale-downs")
	require.Zero(t, streams[api.EventStream_EVENT_STREAM_TASKS-1].Head.GetSequence(), "other task events")
}

func TestEventCountsTheChangesThatItOmits(t *testing.T) {
	c, update := newCluster(t), buildDeploy("web", 1)
	c.applyOperations(update)
	task := update.GetDeployService().Spec.Task
	for index := range maxEventChanges + 4 {
		task.Env = append(task.Env, fmt.Sprintf("KEY%d=value", index))
	}
	changes := c.listEvents("root", &api.Query{CommandId: c.applyOperations(update).Results[0].CommandId})[0].Changes
	// The revision has changed too.
	require.Equal(t, "omitted_changes none -> 5", api.FormatChanges(changes[maxEventChanges:]))
}
