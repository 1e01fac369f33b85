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

// FieldSummary describes the fields of an encoding, nested ones included.
type FieldSummary struct {
	Count int
	// UnknownFieldError names the first field that the schema does not define. It is nil if there is none.
	UnknownFieldError error
}

// DecodeSummarized is UnmarshalVT for an encoding of at most limit fields, and returns their summary.
func DecodeSummarized(encoded []byte, message GeneratedMessage, limit int) (FieldSummary, error) {
	summary, err := summarizeFields(encoded, message, limit)
	if err != nil {
		return FieldSummary{}, err
	}
	return summary, message.UnmarshalVT(encoded)
}

// DecodeCounted is DecodeBounded that also returns the number of fields, for a message that stays in memory.
func DecodeCounted(encoded []byte, message GeneratedMessage) (fieldCount int, err error) {
	summary, err := DecodeSummarized(encoded, message, MaxMessageFields)
	return summary.Count, err
}

// EstimateMemory returns the bytes to charge for a decoded message whose encoding has size bytes and fieldCount fields.
func EstimateMemory(size, fieldCount int) int { return size + fieldCount*decodedFieldBytes }

// CheckFieldCount fails if encoded, a message of the type of message, has more than limit fields.
func CheckFieldCount(encoded []byte, message GeneratedMessage, limit int) error {
	// A field takes at least two bytes, so a short message needs no count.
	if len(encoded) <= 2*limit {
		return nil
	}
	_, err := summarizeFields(encoded, message, limit)
	return err
}

func summarizeFields(encoded []byte, message GeneratedMessage, limit int) (summary FieldSummary, err error) {
	err = summary.addFields(encoded, message.ProtoReflect().Descriptor(), limit)
	return summary, err
}

// addFields adds the fields of encoded and its nested messages. The schema is not recursive, which bounds the depth.
func (s *FieldSummary) addFields(encoded []byte, descriptor protoreflect.MessageDescriptor, limit int) error {
	for len(encoded) > 0 {
		if s.Count++; s.Count > limit {
			return fmt.Errorf("message has more than %d fields", limit)
		}
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return protowire.ParseError(length)
		}
		switch field := descriptor.Fields().ByNumber(number); {
		case field == nil && s.UnknownFieldError == nil:
			// The text is part of a command's hashed result.
			s.UnknownFieldError = fmt.Errorf("field %d of %s is unknown", number, descriptor.Name())
		case field != nil && field.Message() != nil && wireType == protowire.BytesType:
			_, _, tagLength := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			if err := s.addFields(nested, field.Message(), limit); err != nil {
				return err
			}
		}
		encoded = encoded[length:]
	}
	return nil
}
