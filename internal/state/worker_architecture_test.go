package state

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestReportsGiveAWorkerItsArchitectureFromLevel5(t *testing.T) {
	for level, expected := range map[uint32]string{4: "", 5: "arm64"} {
		c := newClusterAtLevel(t, level)
		c.applyOperations(buildAddWorker("w0"))
		condition := &statepb.WorkerCondition{WorkerKey: c.state.Fleet().GetWorkerSpec(0).GetKey(), Architecture: "arm64"}
		c.executeReports(&statepb.Report{WorkerConditions: []*statepb.WorkerCondition{condition}}, 0, 1)
		require.Equal(t, expected, c.state.Fleet().GetWorkerSpec(0).GetArchitecture(), "architecture at level %d", level)
	}
}

// A manager repeats a condition until the state has all of it, so a dropped field would fill every report.
func TestCopyOfAConditionKeepsEveryField(t *testing.T) {
	condition := &statepb.WorkerCondition{}
	message := condition.ProtoReflect()
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		message.Set(field, makeNonzeroValue(message, field))
	}
	copied := newCluster(t).state.getWitnesses().copyConditions([]*statepb.WorkerCondition{condition})[0].ProtoReflect()
	for index := range fields.Len() {
		require.True(t, copied.Has(fields.Get(index)), "the copy has the field %s", fields.Get(index).Name())
	}
}

func makeNonzeroValue(message protoreflect.Message, field protoreflect.FieldDescriptor) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(true)
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(1)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(1)
	case protoreflect.StringKind:
		return protoreflect.ValueOfString("x")
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes([]byte{1})
	case protoreflect.Fixed64Kind:
		list := message.NewField(field)
		list.List().Append(protoreflect.ValueOfUint64(1))
		return list
	default:
		return message.NewField(field)
	}
}
