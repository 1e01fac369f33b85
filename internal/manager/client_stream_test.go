package manager

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/wire/transport"
)

// blockingStream passes on the error of each response. A response without one keeps its request in progress until ctx
// ends.
type blockingStream struct {
	transport.Stream
	ctx        context.Context
	key        certificate.PublicKey
	errorTexts chan string
}

func (s blockingStream) PeerKey() certificate.PublicKey { return s.key }

func (s blockingStream) Send(message api.Message) {
	errorText := message.(*api.ClientResponse).Error
	s.errorTexts <- errorText
	if errorText == "" {
		<-s.ctx.Done()
	}
}

func TestStreamsOfOneKeyShareTheirRequestBudget(t *testing.T) {
	chain := managertest.NewChain(t)
	manager := newDetachedManager(chain)
	manager.resources, manager.states = newResources(nil), statestore.New()
	manager.states.Publish(&statestore.Committed{State: chain.State})
	// startLargeRequest returns the error of a request for over half of a key's budget, on a new stream.
	startLargeRequest := func(keyIndex int) string {
		stream := blockingStream{ctx: t.Context(), key: chain.Keys[keyIndex].Public(), errorTexts: make(chan string, 1)}
		client := &clientStream{stream: stream, processingTime: manager.resources.clientTime}
		requests := requestgroup.New(t.Context(), maxClientRequests)
		t.Cleanup(requests.Wait)
		request := &clientRequest{ClientRequest: &api.ClientRequest{Id: 1}}
		manager.startRequest(client, requests, request, int(clientMemoryLimits.KeyLimit/2))
		return <-stream.errorTexts
	}
	require.Empty(t, startLargeRequest(0), "the first stream of a key")
	require.Contains(t, startLargeRequest(0), "client_request_bytes", "the second stream of that key")
	require.Empty(t, startLargeRequest(1), "a stream of another key")
}
