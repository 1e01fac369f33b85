package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// clientStream is a stream of an operator or a join token, in one epoch.
type clientStream struct {
	stream transport.Stream
	epoch  uint64
	// endEpoch ends the stream after a reconfiguration.
	endEpoch func(*certificate.Trust)
	// requestBytes is shared by all streams of the key.
	requestBytes *semaphore.Weighted
}

// keyUsage is what the streams of one key hold together.
type keyUsage struct {
	streamCount  int
	requestBytes *semaphore.Weighted
}

// clientRegistry holds the open client streams.
type clientRegistry struct {
	mutex   sync.Mutex
	streams map[*clientStream]struct{}
	usage   map[certificate.PublicKey]keyUsage
}

func newClientRegistry() *clientRegistry {
	return &clientRegistry{streams: map[*clientStream]struct{}{}, usage: map[certificate.PublicKey]keyUsage{}}
}

func (r *clientRegistry) add(client *clientStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[client] = struct{}{}
	key := client.stream.PeerKey()
	usage := r.usage[key]
	if usage.streamCount++; usage.streamCount == 1 {
		usage.requestBytes = semaphore.NewWeighted(maxKeyRequestBytes)
	}
	r.usage[key], client.requestBytes = usage, usage.requestBytes
}

func (r *clientRegistry) remove(client *clientStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.streams, client)
	key := client.stream.PeerKey()
	if usage := r.usage[key]; usage.streamCount > 1 {
		usage.streamCount--
		r.usage[key] = usage
	} else {
		delete(r.usage, key)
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
	return r.usage[key].streamCount
}

func (m *Manager) sendReadiness(clients ...*clientStream) {
	status := m.replica.GetStatus()
	clockMs, credits := m.config.Now().UnixMilli(), uint32(m.pool.GetCredits())
	committed := m.states.GetLatest()
	for _, client := range clients {
		if status.Ready && committed != nil {
			// The key's commands would wait without a result, so its clients are made to refuse them.
			if err := committed.State.CheckSessionLimit(client.stream.PeerKey()); err != nil {
				client.stream.Send(&api.ClientResponse{Readiness: &api.Readiness{Reason: link.KeyLimitPrefix + err.Error()}})
				continue
			}
		}
		client.stream.Send(&api.ClientResponse{Readiness: &api.Readiness{
			Ready: status.Ready, Reason: status.Reason, ClockMs: clockMs, Credits: credits, ReadHeight: m.replica.GetReadHeight(client.epoch),
		}})
	}
}

func (m *Manager) authorizeClient(key certificate.PublicKey) error {
	// Readiness is read first: a manager that replays its log or catches up may not have reached the key's enrolment.
	if readyErr := m.CheckReady(); !m.canSignCommands(key) {
		explanation := ""
		if committed := m.states.GetLatest(); committed != nil {
			explanation = committed.State.ExplainInactiveKey(key)
		}
		return cmp.Or(readyErr, fmt.Errorf("key %s %s%s", key, explanation, link.UnknownKeyReason))
	}
	if m.clients.countStreams(key) >= maxOperatorStreams {
		return fmt.Errorf("key %s already has %d open streams", key, maxOperatorStreams)
	}
	return nil
}

func (m *Manager) serveClient(ctx context.Context, stream *link.ServerStream) error {
	status, key := m.replica.GetStatus(), stream.PeerKey()
	if err := stream.Accept(status.Trust, status.Keys.Signing, func() error { return m.authorizeClient(key) }); err != nil {
		return err
	}
	client := &clientStream{stream: stream, epoch: status.Trust.Current().Epoch(), endEpoch: stream.EndEpoch}
	m.clients.add(client)
	defer m.clients.remove(client)
	// closeInvalidStreams may have run between the authorization and the registration.
	if !m.canSignCommands(key) || m.replica.GetStatus().Trust.Current().Epoch() != client.epoch {
		return errStreamOutdated
	}
	m.sendReadiness(client)

	ctx, cancel := context.WithCancel(ctx)
	requests := requestgroup.New(ctx, maxClientRequests)
	defer requests.Wait()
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
		if !needsResponse(request) {
			if request.ReadHeight {
				stream.Send(m.respondToRequest(ctx, client, request))
			}
			continue
		}
		if err := m.startRequest(client, requests, request); err != nil {
			stream.Send(&api.ClientResponse{Id: request.Id, Error: err.Error()})
		}
	}
}

// startRequest responds to request in the background, unless the stream or its key has too much in progress.
func (m *Manager) startRequest(client *clientStream, requests requestgroup.Group, request *api.ClientRequest) error {
	request.Commands = nil
	size := int64(request.SizeVT() + requestOverheadBytes)
	if !client.requestBytes.TryAcquire(size) {
		return fmt.Errorf("the requests of this key that are in progress would exceed %d bytes", maxKeyRequestBytes)
	}
	if !requests.TryStart(func(ctx context.Context) {
		defer client.requestBytes.Release(size)
		client.stream.Send(m.respondToRequest(ctx, client, request))
	}) {
		client.requestBytes.Release(size)
		return fmt.Errorf("more than %d requests are in progress", maxClientRequests)
	}
	return nil
}

var errStreamOutdated = errors.New("the key was revoked or the epoch changed while the stream opened")
