package state

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func encodeResources(t testing.TB, state *State) []byte {
	var encoded []byte
	for _, kind := range []api.QueryKind{
		api.QueryKind_QUERY_KIND_SERVICES, api.QueryKind_QUERY_KIND_TASKS, api.QueryKind_QUERY_KIND_WORKERS,
		api.QueryKind_QUERY_KIND_OPERATORS, api.QueryKind_QUERY_KIND_JOIN_TOKENS, api.QueryKind_QUERY_KIND_SECRETS,
	} {
		result := state.Query(deriveKey("root").Public(), &api.Query{Kind: kind})
		require.Equal(t, codeApplied, result.Code, "query code")
		encoded = api.AppendEncoded(encoded, result)
	}
	return api.AppendEncoded(encoded, state.membership)
}

// checkExecution executes any operations, report and query on c. It checks that a rejected command changes nothing,
// and that the outcome survives a snapshot. selector chooses the signer and the number of reporting managers.
func checkExecution(c *cluster, selector uint8, operations []*api.Operation, report *statepb.Report, query *api.Query) {
	t, keyName := c.t, []string{"root", "root", "alice", "token"}[selector%4]
	// This release could not read the snapshot of a cluster that has moved to a higher level.
	report.FeatureLevel = min(report.FeatureLevel, FeatureLevel)
	reports := c.buildReports(report, []int{0, 1, 2, 3}[:selector/4%5]...)
	withoutCommand, _ := c.state.Execute(Block{Height: c.state.Height() + 1, Reports: reports})
	results := c.executeBlock(reports, c.openSession(keyName).buildCommand(operations...)).Results
	isApplied := slices.ContainsFunc(results, func(result *api.Result) bool { return result.Code == codeApplied })
	if !isApplied && !bytes.Equal(encodeResources(t, c.state), encodeResources(t, withoutCommand)) {
		t.Fatalf("the command with results %v changed the state", results)
	}
	reloaded := reloadState(t, c.state)
	if !reloaded.Query(deriveKey(keyName).Public(), query).EqualVT(c.queryAs(keyName, query)) {
		t.Fatalf("the response to %v differs after a snapshot", query)
	}
	next := Block{Height: c.state.Height() + 1, Reports: c.buildReports(report, 0, 1, 2)}
	reloaded, _ = reloaded.Execute(next)
	c.executeBlock(next.Reports)
	require.Equal(t, c.state.Hash(), reloaded.Hash(), "hash after a snapshot")
}

func FuzzExecute(f *testing.F) {
	base, random := newPopulatedCluster(f), rand.New(rand.NewPCG(1, 2))
	for index := range 64 {
		command := &api.Command{Operations: []*api.Operation{drawOperation(base, random), drawOperation(base, random)}[:1+index%2]}
		f.Add(uint8(index), api.Encode(command), api.Encode(drawReport(base, random, 2)), api.Encode(&api.Query{Kind: api.QueryKind(index % 13)}))
	}
	f.Fuzz(func(t *testing.T, selector uint8, encodedCommand, encodedReport, encodedQuery []byte) {
		body, report, query := &api.Command{}, &statepb.Report{}, &api.Query{}
		_, err := api.DecodeCounted(encodedCommand, body)
		err = errors.Join(err, report.UnmarshalVT(encodedReport), query.UnmarshalVT(encodedQuery))
		if err != nil || len(encodedCommand) > api.MaxMessageFields {
			return
		}
		c := *base
		c.t = t
		checkExecution(&c, selector, body.Operations, report, query)
	})
}

var (
	mutationStrings = []string{"", "web", "web0", "web1", "w0", "w1", "w2", "key", "east", "\xff", "A=1", "node.region!=east", "node.labels.key"}
	mutationNumbers = []uint64{0, 1, 1, 2, 2, 3, 7, 80, 1000, math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxUint64}
)

func drawScalar(field protoreflect.FieldDescriptor, random *rand.Rand) protoreflect.Value {
	number, text := mutationNumbers[random.IntN(len(mutationNumbers))], mutationStrings[random.IntN(len(mutationStrings))]
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: number%2 == 1, protoreflect.EnumKind: protoreflect.EnumNumber(number),
		protoreflect.Int32Kind: int32(number), protoreflect.Int64Kind: int64(number),
		protoreflect.Sint32Kind: int32(number), protoreflect.Sint64Kind: int64(number),
		protoreflect.Uint32Kind: uint32(number), protoreflect.Fixed32Kind: uint32(number), protoreflect.Uint64Kind: number,
		protoreflect.Fixed64Kind: number,
		protoreflect.StringKind:  text, protoreflect.BytesKind: bytes.Repeat([]byte(text), 16),
	}[field.Kind()])
}

// mutateMessage clears or sets one field of message or of a message within it.
func mutateMessage(message protoreflect.Message, random *rand.Rand) {
	fields := message.Descriptor().Fields()
	if fields.Len() == 0 {
		return
	}
	field := fields.Get(random.IntN(fields.Len()))
	if oneof := field.ContainingOneof(); oneof != nil && message.WhichOneof(oneof) != nil {
		field = message.WhichOneof(oneof)
	}
	switch {
	case random.IntN(12) == 0:
		message.Clear(field)
	case field.IsList() && field.Message() != nil:
		mutateMessage(message.Mutable(field).List().AppendMutable().Message(), random)
	case field.IsList():
		message.Mutable(field).List().Append(drawScalar(field, random))
	case field.Message() != nil:
		mutateMessage(message.Mutable(field).Message(), random)
	default:
		message.Set(field, drawScalar(field, random))
	}
}

// Most of the fuzzer's inputs do not decode. These always do, and differ from valid ones by a few boundary values.
func TestExecutionIsTotalForBoundaryValues(t *testing.T) {
	base, random := newPopulatedCluster(t), rand.New(rand.NewPCG(3, 4))
	for range 40 {
		c := *base
		for range 40 {
			operation := &api.Operation{}
			if random.IntN(3) > 0 {
				operation = drawOperation(&c, random).CloneVT()
			}
			report, query := drawReport(&c, random, 2), &api.Query{Kind: api.QueryKind(random.IntN(13))}
			for range random.IntN(6) {
				mutateMessage(operation.ProtoReflect(), random)
				mutateMessage(report.ProtoReflect(), random)
				mutateMessage(query.ProtoReflect(), random)
			}
			// A huge clock from several managers would expire every later command.
			c.clockMs += 250
			report.ClockMs = c.clockMs
			checkExecution(&c, uint8(random.Uint32()), []*api.Operation{operation, drawOperation(&c, random)}[:1+random.IntN(2)], report, query)
			if next := c.state.NextManagers(); next != nil {
				c.state = c.state.EnterEpoch(next)
			}
		}
	}
}
