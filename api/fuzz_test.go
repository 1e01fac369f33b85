package api

import (
	"bytes"
	"cmp"
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func FuzzDecodeEveryMessageType(f *testing.F) {
	var types []protoreflect.MessageType
	protoregistry.GlobalTypes.RangeMessages(func(messageType protoreflect.MessageType) bool {
		if _, isOwn := messageType.New().Interface().(GeneratedMessage); isOwn {
			types = append(types, messageType)
		}
		return true
	})
	slices.SortFunc(types, func(a, b protoreflect.MessageType) int {
		return cmp.Compare(a.Descriptor().FullName(), b.Descriptor().FullName())
	})
	for index := range types {
		f.Add(uint16(index), []byte("\x0a\x02\x08\x01\x10\x01"))
	}
	f.Fuzz(func(t *testing.T, typeIndex uint16, encoded []byte) {
		messageType := types[int(typeIndex)%len(types)]
		decoded, decodedAgain := messageType.New().Interface().(GeneratedMessage), messageType.New().Interface().(GeneratedMessage)
		if _, err := DecodeCounted(encoded, decoded); err != nil {
			return
		}
		canonical := Encode(decoded)
		if err := DecodeBounded(canonical, decodedAgain); err != nil || !bytes.Equal(Encode(decodedAgain), canonical) {
			t.Fatalf("%T encodes as %x, and then as %x with error %v", decoded, canonical, Encode(decodedAgain), err)
		}
	})
}
