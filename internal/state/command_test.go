package state

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/schema"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func TestCommandWithAnUnknownFieldIsRejectedInSequence(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
	for messageName, selectMessage := range map[string]func(*api.Command) api.Message{
		"Command":    func(body *api.Command) api.Message { return body },
		"Operation":  func(body *api.Command) api.Message { return body.Operations[1] },
		"WorkerSpec": func(body *api.Command) api.Message { return body.Operations[0].GetAddWorker().Spec },
		"TaskSpec":   func(body *api.Command) api.Message { return body.Operations[1].GetDeployService().Spec.Task },
	} {
		t.Run(messageName, func(t *testing.T) {
			c := newCluster(t)
			session, resources := c.openSession("root"), encodeResources(t, c.state)
			body := session.buildCommand(buildAddWorker("w0"), buildDeploy("web", 1)).Body
			require.NoError(t, selectMessage(body).UnmarshalVT(unknownField))
			command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: api.Encode(body)})
			require.NoError(t, err)

			results := c.executeBlock(nil, command).Results
			require.Equal(t, 1, len(results), "result count")
			require.Equal(t, codeInvalid, results[0].Code, "code")
			require.Equal(t, fmt.Sprintf("field 99 of %s is unknown at feature level %d", messageName, FeatureLevel), results[0].Message, "message")
			if !bytes.Equal(encodeResources(t, c.state), resources) {
				t.Error("the rejected command changed the state")
			}

			results = c.executeBlock(nil, session.buildCommand(buildAddWorker("w0"), buildDeploy("web", 1))).Results
			require.Equal(t, 1, len(results), "result count of the next command")
			require.Equal(t, codeApplied, results[0].Code, "code of the next command")
		})
	}
}

// listLaterFields returns, for each field within message that level lacks, the path of fields that leads to it.
func listLaterFields(message protoreflect.MessageDescriptor, level uint32) (paths [][]protoreflect.FieldDescriptor) {
	pinnedType := schema.LoadMessage(level, string(message.Name()))
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		if !pinnedType.Defines(int32(field.Number())) {
			paths = append(paths, []protoreflect.FieldDescriptor{field})
		} else if field.Message() != nil {
			for _, path := range listLaterFields(field.Message(), level) {
				paths = append(paths, slices.Insert(path, 0, field))
			}
		}
	}
	return paths
}

// encodeAtPath returns the last field of path with each wire type, and with content that is no valid message.
func encodeAtPath(path []protoreflect.FieldDescriptor) (encodings [][]byte) {
	for wireType, value := range map[protowire.Type]string{protowire.VarintType: "\x01", protowire.BytesType: "\x01\xff", protowire.Fixed32Type: "1234"} {
		encoded := append(protowire.AppendTag(nil, path[len(path)-1].Number(), wireType), value...)
		for _, outer := range slices.Backward(path[:len(path)-1]) {
			encoded = protowire.AppendBytes(protowire.AppendTag(nil, outer.Number(), protowire.BytesType), encoded)
		}
		encodings = append(encodings, encoded)
	}
	return encodings
}

func TestEachLevelTreatsEveryLaterFieldAsUnknown(t *testing.T) {
	commandDescriptor := (&api.Command{}).ProtoReflect().Descriptor()
	require.NotEmpty(t, listLaterFields(commandDescriptor, 1), "later fields of commands")
	for level := uint32(1); level < FeatureLevel; level++ {
		c := newClusterAtLevel(t, level)
		for _, path := range listLaterFields(commandDescriptor, level) {
			field := path[len(path)-1]
			for _, suffix := range encodeAtPath(path) {
				encoded := slices.Concat(c.openSession("root").buildCommand().Signed.Command, suffix)
				command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: encoded})
				require.NoError(t, err)
				expected := fmt.Sprintf("field %d of %s is unknown at feature level %d", field.Number(), field.ContainingMessage().Name(), level)
				require.Equal(t, expected, c.executeBlock(nil, command).Results[0].Message, "message")
			}
		}
		for _, path := range listLaterFields((&statepb.Report{}).ProtoReflect().Descriptor(), level) {
			for _, encoded := range encodeAtPath(path) {
				require.Greater(t, GetReportLevel(encoded), level, "level of the report %x", encoded)
			}
		}
	}
}
