package manager

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/link"
	"github.com/quorate/quorate/internal/transport"
)

// clientStream is a stream of an operator or a join token, in one epoch.
type clientStream struct {
	stream transport.Stream
	epoch  uint64
}

// clientRegistry holds the open client streams.
type clientRegistry struct {
	mutex        sync.Mutex
	streams      map[*clientStream]struct{}
	streamCounts map[certificate.PublicKey]int
}

func newClientRegistry() *clientRegistry {
	return &clientRegistry{streams: map[*clientStream]struct{}{}, streamCounts: map[certificate.PublicKey]int{}}
}

func (r *clientRegistry) add(client *clientStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[client] = struct{}{}
	r.streamCounts[client.stream.PeerKey()]++
}

func (r *clientRegistry) remove(client *clientStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.streams, client)
	key := client.stream.PeerKey()
	if r.streamCounts[key]--; r.streamCounts[key] == 0 {
		delete(r.streamCounts, key)
	}
}

func (r *clientRegistry) list() []*clientStream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.streams))
}

func (r *clientRegistry) countStreams(key certificate.PublicKey) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.streamCounts[key]
}

func (m *Manager) sendReadiness(clients ...*clientStream) {
	status := m.replica.GetStatus()
	response := &api.ClientResponse{Readiness: &api.Readiness{
		Ready: status.Ready, Reason: status.Reason, ClockMs: m.config.Now().UnixMilli(), Credits: uint32(m.pool.GetCredits()),
	}}
	for _, client := range clients {
		client.stream.Send(response)
	}
}

func (m *Manager) authorizeClient(key certificate.PublicKey) error {
	if !m.canSignCommands(key) {
		return fmt.Errorf("key %s is not the key of an operator or of a valid join token", key)
	}
	if m.clients.countStreams(key) >= maxOperatorStreams {
		return fmt.Errorf("key %s already has %d open streams", key, maxOperatorStreams)
	}
	return nil
}

func (m *Manager) serveClient(ctx context.Context, stream transport.Stream) error {
	trust, key := m.replica.GetStatus().Trust, stream.PeerKey()
	if err := link.Accept(stream, trust, func() error { return m.authorizeClient(key) }); err != nil {
		return err
	}
	client := &clientStream{stream: stream, epoch: trust.Current().Epoch()}
	m.clients.add(client)
	defer m.clients.remove(client)
	// closeInvalidStreams may have run between the authorization and the registration.
	if !m.canSignCommands(key) || m.replica.GetStatus().Trust.Current().Epoch() != client.epoch {
		return errStreamOutdated
	}
	m.sendReadiness(client)

	ctx, cancel := context.WithCancel(ctx)
	requests := newRequestGroup(ctx, maxClientRequests)
	defer requests.wait()
	defer cancel()
	limiter := rate.NewLimiter(clientItemsPerSecond, clientItemsPerSecond)
	isOwnKey := func(signer certificate.PublicKey) bool { return signer == key }
	for {
		request := &api.ClientRequest{}
		if _, err := link.ReceiveBounded(stream, request); err != nil {
			return err
		}
		// A message above the burst size is an error.
		if err := limiter.WaitN(ctx, max(1, len(request.Commands))); err != nil {
			return err
		}
		if len(request.Commands) > 0 {
			if err := m.admitCommands(request.Commands, isOwnKey, stream, request.UnreachedManagers); err != nil {
				stream.Send(&api.ClientResponse{Id: request.Id, Error: err.Error()})
				return err
			}
		}
		if !needsAnswer(request) {
			continue
		}
		if !requests.tryStart(func(ctx context.Context) { stream.Send(m.answerRequest(ctx, key, request)) }) {
			stream.Send(&api.ClientResponse{Id: request.Id, Error: fmt.Sprintf("more than %d requests are in progress", maxClientRequests)})
		}
	}
}
