package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/streampb"
)

func TestOnlyTheEndsOfOneConnectionShareAChannelBinding(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		dialed, accepted := openPair(t, n)
		other, _ := openPair(t, n)
		var bindings [3][]byte
		for index, stream := range []Stream{dialed, accepted, other} {
			var err error
			bindings[index], err = stream.ExportChannelBinding()
			require.NoError(t, err)
		}
		if !bytes.Equal(bindings[0], bindings[1]) || bytes.Equal(bindings[0], bindings[2]) {
			t.Errorf("the bindings are %x, expected only the first two to be equal", bindings)
		}
	})
}

func TestEpochEndAndHelloDoNotOvertakeBulkData(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, n *network) {
		dialed, accepted := openPair(t, n)
		dialed.Send(&api.ClientRequest{Commands: []*api.SignedCommand{{Command: make([]byte, largeMessageBytes)}}})
		dialed.Send(&streampb.EpochEnd{NextEpoch: 2})
		dialed.Send(&streampb.Hello{Epoch: 2})
		request, end, hello := &api.ClientRequest{}, &streampb.EpochEnd{}, &streampb.Hello{}
		for _, message := range []api.Message{request, end, hello} {
			require.NoError(t, accepted.Receive(message))
		}
		if len(request.Commands) != 1 || end.NextEpoch != 2 || hello.Epoch != 2 {
			t.Error("the messages arrived out of order")
		}
	})
}
