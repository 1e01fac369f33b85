package apijson

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/quorate/quorate/api"
)

// makeNonzeroValue returns a value with the type of zero, which is an element of field.
func makeNonzeroValue(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	if enum := field.Enum(); enum != nil {
		return protoreflect.ValueOfEnum(enum.Values().Get(enum.Values().Len() - 1).Number())
	}
	switch zero.Interface().(type) {
	case bool:
		return protoreflect.ValueOf(true)
	case int32:
		return protoreflect.ValueOf(int32(-7))
	case int64:
		return protoreflect.ValueOf(int64(-7))
	case uint32:
		return protoreflect.ValueOf(uint32(1 << 31))
	case uint64:
		return protoreflect.ValueOf(uint64(1 << 63))
	case string:
		return protoreflect.ValueOf("text")
	case []byte:
		return protoreflect.ValueOf([]byte{0xff})
	}
	return zero
}

func TestEveryFieldOfTheAPIIsDecodedAsItIsWritten(t *testing.T) {
	apiPackage := (&api.ServiceSpec{}).ProtoReflect().Descriptor().ParentFile().Package()
	fieldCount := 0
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if messageType.Descriptor().ParentFile().Package() != apiPackage {
			return true
		}
		for index := range messageType.Descriptor().Fields().Len() {
			original, field := messageType.New(), messageType.Descriptor().Fields().Get(index)
			if field.IsList() {
				list := original.Mutable(field).List()
				list.Append(makeNonzeroValue(field, list.NewElement()))
			} else {
				original.Set(field, makeNonzeroValue(field, original.NewField(field)))
			}
			var document bytes.Buffer
			require.NoError(t, Write(&document, original.Interface(), false))
			decoded := messageType.New().Interface()
			require.NoError(t, Decode(document.Bytes(), decoded), field.FullName())
			require.True(t, proto.Equal(original.Interface(), decoded), field.FullName())
			fieldCount++
		}
		return true
	})
	require.Greater(t, fieldCount, 100)
}
