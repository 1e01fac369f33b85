package link

import (
	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/transport"
)

// ReceiveBounded is stream.Receive through api.DecodeBounded. It returns the size of the encoding.
func ReceiveBounded(stream transport.Stream, message api.GeneratedMessage) (int, error) {
	bounded := &boundedMessage{GeneratedMessage: message}
	err := stream.Receive(bounded)
	return bounded.size, err
}

type boundedMessage struct {
	api.GeneratedMessage
	size int
}

func (m *boundedMessage) UnmarshalVT(encoded []byte) error {
	m.size = len(encoded)
	return api.DecodeBounded(encoded, m.GeneratedMessage)
}
