package takeover

import (
	"context"
	"net"
	"os"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A traffic file holds a manager's decrypted messages. Each record is a label and a message, both length-prefixed.
// The label is the channel, followed by the direction.
const (
	directionSent     = " sent"
	directionReceived = " received"
)

func openTraffic(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// tappedNetwork records every message of every stream.
type tappedNetwork struct {
	transport.Network
	traffic *os.File
	// rewrite, if set, returns the message to send in place of one to a peer.
	rewrite func(*peerpb.PeerMessage) *peerpb.PeerMessage
}

func (n *tappedNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return &tappedStream{stream, n, channel}, nil
}

func (n *tappedNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		handler(ctx, channel, &tappedStream{stream, n, channel})
	})
}

type tappedStream struct {
	transport.Stream
	network *tappedNetwork
	channel transport.Channel
}

func (s *tappedStream) recordMessage(direction string, encoded []byte) {
	record := protowire.AppendBytes(protowire.AppendString(nil, string(s.channel)+direction), encoded)
	_, _ = s.network.traffic.Write(record) // The positive controls fail if records are missing.
}

func (s *tappedStream) Send(message api.Message) {
	if peerMessage, isPeerMessage := message.(*peerpb.PeerMessage); isPeerMessage && s.network.rewrite != nil {
		message = s.network.rewrite(peerMessage)
	}
	s.recordMessage(directionSent, api.Encode(message))
	s.Stream.Send(message)
}

func (s *tappedStream) Receive(message api.Message) error {
	return s.Stream.Receive(tappedMessage{message, s})
}

type tappedMessage struct {
	api.Message
	stream *tappedStream
}

func (m tappedMessage) UnmarshalVT(encoded []byte) error {
	m.stream.recordMessage(directionReceived, encoded)
	return m.Message.UnmarshalVT(encoded)
}

// listRecordedCommands returns the commands that the manager received from clients, in order of arrival.
func listRecordedCommands(t *testing.T, trafficPath string) (commands []*api.SignedCommand) {
	t.Helper()
	traffic, err := os.ReadFile(trafficPath)
	require.NoError(t, err)
	for {
		label, labelLength := protowire.ConsumeString(traffic)
		if labelLength < 0 {
			return commands
		}
		encoded, length := protowire.ConsumeBytes(traffic[labelLength:])
		if length < 0 {
			return commands
		}
		traffic = traffic[labelLength+length:]
		if request := (&api.ClientRequest{}); label == string(transport.ChannelClient)+directionReceived && request.UnmarshalVT(encoded) == nil {
			commands = append(commands, request.Commands...)
		}
	}
}
