package flood

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

const (
	maxDepth = 5
	// maxGeneratedBytes leaves room for the enclosing fields within api.MaxMessageBytes.
	maxGeneratedBytes = 12 << 20
)

// rawMessage is an encoded message of any type.
type rawMessage []byte

func (m *rawMessage) SizeVT() int { return len(*m) }

func (m *rawMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, *m), nil }

func (m *rawMessage) UnmarshalVT(encoded []byte) error {
	*m = append((*m)[:0], encoded...)
	return nil
}

// generator writes random encodings of the schema's messages.
type generator struct {
	random    *rand.Rand
	key       *certificate.PrivateKey
	clusterID certificate.Hash
	// The commands of an administrator are empty, because it has the right to remove the honest services.
	isAdministrator bool
	// knownTexts and knownNumbers map the end of a field's name to values that mean something in the cluster.
	knownTexts   map[string][]string
	knownNumbers map[string][]uint64
	// remainingBytes bounds the repetitions in the current message.
	remainingBytes int
}

func chooseOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// chooseKnown returns, three times in four, one of the known values for field.
func chooseKnown[T any](random *rand.Rand, known map[string][]T, field protoreflect.FieldDescriptor) (value T, found bool) {
	name := string(field.Name())
	values := known[name[strings.LastIndex(name, "_")+1:]]
	if len(values) == 0 || random.IntN(4) == 0 {
		return value, false
	}
	return chooseOne(random, values...), true
}

// generateRequest returns a message that has field, and no other nested one.
func (g *generator) generateRequest(field protoreflect.FieldDescriptor) rawMessage {
	g.remainingBytes = maxGeneratedBytes
	var encoded []byte
	fields := field.ContainingMessage().Fields()
	for index := range fields.Len() {
		other := fields.Get(index)
		isScalar := other.Kind() != protoreflect.MessageKind && other.Kind() != protoreflect.BytesKind
		if other == field || (isScalar && g.random.IntN(4) == 0) {
			encoded = g.appendField(encoded, other, 0)
		}
	}
	return encoded
}

func (g *generator) generateMessage(descriptor protoreflect.MessageDescriptor, depth int) (encoded []byte) {
	if descriptor.Name() == "SignedCommand" && g.random.IntN(8) > 0 {
		return g.generateSignedCommand(depth)
	}
	// A message with many fields is valid only if few of them are set.
	fields := descriptor.Fields()
	probability := min(chooseOne(g.random, 1.0, 2, 8)/float64(fields.Len()), 0.9)
	for index := range fields.Len() {
		// The first field usually selects the meaning of the others.
		isSet := g.random.Float64() < probability || (index == 0 && g.random.IntN(4) > 0)
		if isSet && depth < maxDepth {
			encoded = g.appendField(encoded, fields.Get(index), depth)
		}
	}
	return encoded
}

// generateSignedCommand returns a command that passes authentication, so that the checks behind it are reached.
func (g *generator) generateSignedCommand(depth int) []byte {
	publicKey := g.key.Public()
	command := &api.Command{
		ClusterId: g.clusterID[:], SignerKey: publicKey[:], SessionId: bytes.Repeat([]byte{byte(g.random.Uint32())}, state.SessionIDSize),
		Sequence: chooseOne[uint64](g.random, 1, 1, 2, math.MaxUint64), SessionExpiresAtMs: int64(chooseOne(g.random, g.knownNumbers["ms"]...)),
	}
	encoded := api.Encode(command)
	if g.random.IntN(2) == 0 && !g.isAdministrator {
		fields := command.ProtoReflect().Descriptor().Fields()
		encoded = g.appendField(encoded, fields.Get(g.random.IntN(fields.Len())), depth+1)
	}
	return api.Encode(&api.SignedCommand{Command: encoded, Signature: g.key.Sign(certificate.CommandScope(g.clusterID), encoded)})
}

func (g *generator) appendField(encoded []byte, field protoreflect.FieldDescriptor, depth int) []byte {
	element := g.generateElement(field, depth)
	count := 1
	if field.IsList() || field.IsMap() {
		count = chooseOne(g.random, 1, 1, 2, 64, 64, 256, 256, 4096, 30_000, math.MaxInt32)
	}
	count = max(1, min(count, g.remainingBytes/len(element)))
	g.remainingBytes -= count * len(element)
	return append(encoded, bytes.Repeat(element, count)...)
}

func (g *generator) generateElement(field protoreflect.FieldDescriptor, depth int) []byte {
	tag := func(wireType protowire.Type) []byte { return protowire.AppendTag(nil, field.Number(), wireType) }
	switch field.Kind() {
	case protoreflect.MessageKind:
		return protowire.AppendBytes(tag(protowire.BytesType), g.generateMessage(field.Message(), depth+1))
	case protoreflect.BytesKind, protoreflect.StringKind:
		return protowire.AppendBytes(tag(protowire.BytesType), g.generateBytes(field, depth))
	case protoreflect.BoolKind:
		return protowire.AppendVarint(tag(protowire.VarintType), 1)
	case protoreflect.EnumKind:
		return protowire.AppendVarint(tag(protowire.VarintType), uint64(g.random.IntN(field.Enum().Values().Len()+1)))
	case protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind, protoreflect.FloatKind:
		return protowire.AppendFixed32(tag(protowire.Fixed32Type), uint32(g.generateNumber(field)))
	case protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind, protoreflect.DoubleKind:
		return protowire.AppendFixed64(tag(protowire.Fixed64Type), g.generateNumber(field))
	default:
		return protowire.AppendVarint(tag(protowire.VarintType), g.generateNumber(field))
	}
}

func (g *generator) generateNumber(field protoreflect.FieldDescriptor) uint64 {
	if known, found := chooseKnown(g.random, g.knownNumbers, field); found {
		return known
	}
	return chooseOne[uint64](g.random, 0, 1, 1, 2, 3, 1000, math.MaxInt32, math.MaxUint32, math.MaxInt64, math.MaxUint64)
}

func (g *generator) generateBytes(field protoreflect.FieldDescriptor, depth int) []byte {
	if known, found := chooseKnown(g.random, g.knownTexts, field); found {
		return []byte(known)
	}
	// A field such as "query" holds the encoding of the message of that name.
	name := string(field.Name())
	nested, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName("quorate.v1." + strings.ToUpper(name[:1]) + name[1:]))
	if err == nil && field.Kind() == protoreflect.BytesKind && g.random.IntN(8) > 0 {
		return g.generateMessage(nested.Descriptor(), depth+1)
	}
	size := min(chooseOne(g.random, 0, 0, 0, 1, 16, 32, 32, 64, 60_000, 1<<20), max(g.remainingBytes, 0))
	g.remainingBytes -= size
	return bytes.Repeat([]byte{byte('a' + g.random.IntN(26))}, size)
}
