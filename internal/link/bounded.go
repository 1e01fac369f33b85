package link

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/transport"
)

// Message is a generated message of the schema.
type Message interface {
	api.Message
	proto.Message
}

// ReceiveBounded is stream.Receive with a limit on the number of fields, and returns the size of the encoding.
// Without the limit, a peer could make every two bytes of a message cost one decoded struct.
func ReceiveBounded(stream transport.Stream, message Message) (int, error) {
	bounded := &boundedMessage{Message: message}
	err := stream.Receive(bounded)
	return bounded.size, err
}

type boundedMessage struct {
	Message
	size int
}

func (m *boundedMessage) UnmarshalVT(encoded []byte) error {
	m.size = len(encoded)
	// A field takes at least two bytes, so a short message needs no count.
	if len(encoded) > 2*maxMessageFields {
		if _, err := countFields(encoded, m.ProtoReflect().Descriptor(), maxMessageFields); err != nil {
			return err
		}
	}
	return m.Message.UnmarshalVT(encoded)
}

// countFields subtracts the fields of encoded and its nested messages from budget. The schema is not recursive,
// which bounds the depth.
func countFields(encoded []byte, descriptor protoreflect.MessageDescriptor, budget int) (int, error) {
	for len(encoded) > 0 {
		if budget--; budget < 0 {
			return 0, fmt.Errorf("message has more than %d fields", maxMessageFields)
		}
		number, wireType, length := protowire.ConsumeField(encoded)
		if length < 0 {
			return 0, protowire.ParseError(length)
		}
		if field := descriptor.Fields().ByNumber(number); field != nil && field.Message() != nil && wireType == protowire.BytesType {
			_, _, tagLength := protowire.ConsumeTag(encoded)
			nested, _ := protowire.ConsumeBytes(encoded[tagLength:])
			var err error
			if budget, err = countFields(nested, field.Message(), budget); err != nil {
				return 0, err
			}
		}
		encoded = encoded[length:]
	}
	return budget, nil
}
