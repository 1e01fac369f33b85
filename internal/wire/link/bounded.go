package link

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/transport"
)

// ReceiveBounded is stream.Receive through api.DecodeBounded. It returns the size of the encoding.
// Unlike ReceiveCounted, it does not scan a message that is too short to exceed the limit.
func ReceiveBounded(stream transport.Stream, message api.GeneratedMessage) (int, error) {
	bounded := &boundedMessage{GeneratedMessage: message}
	err := stream.Receive(bounded)
	return bounded.size, err
}

// ReceiveCounted is stream.Receive through api.DecodeCounted. It returns the size of the encoding, and its number of
// fields.
func ReceiveCounted(stream transport.Stream, message api.GeneratedMessage) (size, fieldCount int, err error) {
	counted := &countedMessage{GeneratedMessage: message}
	err = stream.Receive(counted)
	return counted.size, counted.fieldCount, err
}

type countedMessage struct {
	api.GeneratedMessage
	size, fieldCount int
}

func (m *countedMessage) UnmarshalVT(encoded []byte) (err error) {
	m.size = len(encoded)
	m.fieldCount, err = api.DecodeCounted(encoded, m.GeneratedMessage)
	return err
}

type boundedMessage struct {
	api.GeneratedMessage
	size int
}

func (m *boundedMessage) UnmarshalVT(encoded []byte) error {
	m.size = len(encoded)
	return api.DecodeBounded(encoded, m.GeneratedMessage)
}
