package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
)

// encodeWithContent returns the last field of path, which holds content, within the other fields of path.
func encodeWithContent(path []protoreflect.FieldDescriptor, content []byte) []byte {
	for _, field := range slices.Backward(path) {
		content = protowire.AppendBytes(protowire.AppendTag(nil, field.Number(), protowire.BytesType), content)
	}
	return content
}

// listLaterFieldEncodings returns well-formed and malformed encodings of every command field that level lacks.
func listLaterFieldEncodings(level uint32) (encodings [][]byte) {
	// Field 999 is unknown in every message, and counts only if its message is known.
	nestedFields := bytes.Repeat(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1), 10)
	for _, path := range listLaterFields((&api.Command{}).ProtoReflect().Descriptor(), level) {
		encodings = append(append(encodings, encodeWithContent(path, nestedFields)), encodeAtPath(path)...)
	}
	return encodings
}

func TestEachLevelChargesALaterFieldAsOneUnknownField(t *testing.T) {
	// The container spec is of level 2, so the count of level 1 differs from that of all later levels.
	deploy := buildDeploy("web", 1)
	deploy.GetDeployService().Spec.Task.Container = &api.ContainerSpec{Groups: make([]string, 200)}
	for level := uint32(2); level < FeatureLevel; level++ {
		for _, suffix := range listLaterFieldEncodings(level) {
			c := newClusterAtLevel(t, level)
			encoded := slices.Concat(c.openSession("root").buildCommand(deploy).Signed.Command, suffix)
			command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: encoded})
			require.NoError(t, err)
			fields, err := commandTypes[level].Summarize(encoded, api.MaxMessageFields)
			require.NoError(t, err)

			c.executeBlock(nil, command)
			usage, _ := c.state.byteUsages.Get(string(command.Signer[:]))
			expected := len(encoded) + chargedBytesPerField*fields.FieldCount - FreeCommandBytes
			require.EqualValues(t, expected, usage.GetByteCount(), "charge for the field %x at level %d", suffix, level)
		}
	}
}

func TestFieldCountOfEachLevelEqualsThatOfItsDecoding(t *testing.T) {
	c := newCluster(t)
	prefix := c.openSession("root").buildCommand().Signed.Command
	for _, first := range listLaterFieldEncodings(1) {
		for _, second := range listLaterFieldEncodings(2) {
			command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: slices.Concat(prefix, first, second)})
			require.NoError(t, err)
			for level := uint32(1); level <= FeatureLevel; level++ {
				var decoded Command
				require.NoError(t, decoded.decodeBody(command.Signed.Command, level))
				require.Equal(t, decoded.FieldCount, command.countFields(level), "count for the fields %x and %x at level %d", first, second, level)
			}
		}
	}
}

// A later field can be malformed at its own level, whose decoding then keeps only the fields of level 1.
func TestLaterFieldDoesNotChangeTheChargeForScanCost(t *testing.T) {
	for _, suffix := range listLaterFieldEncodings(4) {
		c := newClusterAtLevel(t, 4)
		body := c.openSession("root").buildCommand(buildDeploy("web", 1)).Body
		body.Preconditions = &api.Preconditions{Secrets: []*api.ObjectDigest{{Name: "key"}}}
		command, err := DecodeCommand(c.state.ClusterID(), &api.SignedCommand{Command: slices.Concat(api.Encode(body), suffix)})
		require.NoError(t, err)
		require.Equal(t, 1, c.state.GetChargedBytes(command), "charge for the field %x", suffix)
	}
}
