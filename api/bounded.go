package api

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// MaxMessageFields is the most fields, nested ones included, that DecodeBounded accepts.
const MaxMessageFields = 1 << 17

// decodedFieldBytes is about the memory of one decoded field beyond its encoding. An empty submessage takes two bytes
// on the wire, and 60 to 130 when decoded.
const decodedFieldBytes = 64

// GeneratedMessage is a Message with a descriptor, as every message of the schema is.
type GeneratedMessage interface {
	Message
	proto.Message
}

// DecodeBounded is UnmarshalVT with a limit on the number of fields. Without it, every two bytes from a peer could
// cost one decoded struct.
func DecodeBounded(encoded []byte, message GeneratedMessage) error {
	if err := CheckFieldCount(encoded, message, MaxMessageFields); err != nil {
		return err
	}
	return message.UnmarshalVT(encoded)
}

// DecodeCounted is DecodeBounded that also returns the number of fields, for a message that stays in memory.
func DecodeCounted(encoded []byte, message GeneratedMessage) (fieldCount int, err error) {
	if err := countFields(&fieldCount, encoded, message.ProtoReflect().Descriptor(), MaxMessageFields); err != nil {
		return 0, err
	}
	return fieldCount, message.UnmarshalVT(encoded)
}

// EstimateMemory returns the bytes to charge for a decoded message whose encoding has size bytes and fieldCount fields.
func EstimateMemory(size, fieldCount int) int { return size + fieldCount*decodedFieldBytes }

// CheckFieldCount fails if encoded, a message of the type of message, has more than limit fields.
func CheckFieldCount(encoded []byte, message GeneratedMessage, limit int) error {
	// A field takes at least two bytes, so a short message needs no count.
	if len(encoded) <= 2*limit {
		return nil
	}
	return countFields(new(int), encoded, message.ProtoReflect().Descriptor(), limit)
}

// countFields adds the fields of encoded and its nested messages to count. The schema is not recursive, which bounds
// the depth.
func countFields(count *int, encoded []byte, descriptor protoreflect.MessageDescriptor, limit int) error {
	for len(encoded) > 0 {
		if *count++; *count > limit {
			return fmt.Errorf("message has more than %d fields", limit)
		}
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if err := countFields(count, nested, field.Message(), limit); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}
