package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/manager/requestgroup"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// clientStream is a stream of an operator or a join token, in one epoch.
type clientStream struct {
	stream transport.Stream
	epoch  uint64
	// endEpoch ends the stream after a reconfiguration.
	endEpoch func(*certificate.Trust)
	// processingTime is resources.clientTime.
	processingTime *fairshare.Rate[certificate.PublicKey]
	// cancelFunctions maps the ID of each request in progress to its context.CancelFunc.
	cancelFunctions sync.Map
}

// cancelRequests ends the requests ids, so that they free their slots.
func (c *clientStream) cancelRequests(ids []uint64) {
	for _, id := range ids[:min(len(ids), api.MaxCanceledRequests)] {
		if cancel, found := c.cancelFunctions.Load(id); found {
			cancel.(context.CancelFunc)()
		}
	}
}

// Send implements pool.Subscriber. It charges the client for the bytes, because a short message can ask for a long one.
func (c *clientStream) Send(message api.Message) {
	c.processingTime.Charge(c.stream.PeerKey(), float64(message.SizeVT())*float64(sentByteTime), time.Now())
	c.stream.Send(message)
}

// CountResults implements pool.ResultCounter. One key can thus send as many commands as the cluster applies, and few others.
func (c *clientStream) CountResults(appliedCount, rejectedCount int) {
	cost := time.Duration(rejectedCount)*rejectedCommandTime - time.Duration(appliedCount)*commandTime
	c.processingTime.Charge(c.stream.PeerKey(), float64(cost), time.Now())
}

// clientRegistry holds the open client streams.
type clientRegistry struct {
	mutex   sync.Mutex
	streams map[*clientStream]struct{}
}

func newClientRegistry() *clientRegistry {
	return &clientRegistry{streams: map[*clientStream]struct{}{}}
}

func (r *clientRegistry) add(client *clientStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.streams[client] = struct{}{}
}

func (r *clientRegistry) remove(client *clientStream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.streams, client)
}

func (r *clientRegistry) list() []*clientStream {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.streams))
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
			Ready: status.Ready, Reason: status.Reason, ClockMs: clockMs, Credits: credits, ReadHeight: m.getReadHeight(client),
		}})
	}
}

// authorizeClient acquires one of the key's streams, which the caller must release.
func (m *Manager) authorizeClient(key certificate.PublicKey) error {
	// Readiness is read first: a manager that replays its log or catches up may not have reached the key's enrolment.
	if readyErr := m.CheckReady(); !m.canSignCommands(key) {
		explanation := ""
		if committed := m.states.GetLatest(); committed != nil {
			explanation = committed.State.ExplainInactiveKey(key)
		}
		return cmp.Or(readyErr, fmt.Errorf("key %s %s%s", key, explanation, link.UnknownKeyReason))
	}
	return m.resources.clientStreams.Acquire(key, 1)
}

func (m *Manager) serveClient(ctx context.Context, stream *link.ServerStream) error {
	status, key := m.replica.GetStatus(), stream.PeerKey()
	if err := stream.Accept(status.Trust, status.Keys.Signing, func(_ *streampb.Hello, welcome *streampb.Welcome) error {
		err := m.authorizeClient(key)
		if err == nil {
			welcome.ConcentratorAddresses = m.dispatcher.ListConcentratorAddresses()
		}
		return err
	}); err != nil {
		if reconfiguration := stream.GetReconfiguration(); reconfiguration != nil && m.authorizeSalvage(key) == nil {
			// The managers that have stored the reconfiguration may all be lost.
			return errors.Join(err, m.replica.AdoptReconfiguration(reconfiguration))
		}
		return err
	}
	defer m.resources.clientStreams.Release(key, 1)
	client := &clientStream{
		stream: stream, epoch: status.Trust.Current().Epoch(), endEpoch: stream.EndEpoch, processingTime: m.resources.clientTime,
	}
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
	for {
		err := m.serveClientMessage(ctx, client, requests)
		if err != nil {
			return err
		}
	}
}

// serveClientMessage receives one message, admits its commands, and starts its request. An error ends the stream.
func (m *Manager) serveClientMessage(ctx context.Context, client *clientStream, requests requestgroup.Group) error {
	key, request := client.stream.PeerKey(), &clientRequest{ClientRequest: &api.ClientRequest{}}
	size, fieldCount, charge, err := link.ReceiveCharged(ctx, client.stream, request.ClientRequest, m.resources.clientTime)
	if err != nil {
		return err
	}
	// The transport accounts for the encoded message until the next one is read.
	fieldBytes := int64(api.EstimateMemory(0, fieldCount))
	err = m.resources.clientMemory.Acquire(key, fieldBytes)
	if err != nil {
		client.Send(&api.ClientResponse{Id: request.Id, Error: err.Error()})
		return err
	}
	defer m.resources.clientMemory.Release(key, fieldBytes)
	client.cancelRequests(request.CanceledIds)
	queryFieldCount, queryError := request.decodeQuery()
	fieldCount += queryFieldCount
	cost := link.EstimateDecodeTime(size, fieldCount)
	m.resources.clientTime.Charge(key, float64(cost-charge), time.Now())

	hasNewCommands, err := m.admitClientCommands(ctx, client, request.ClientRequest)
	if err != nil {
		client.Send(&api.ClientResponse{Id: request.Id, Error: err.Error()})
		return err
	}
	request.Commands = nil
	if !hasNewCommands || needsResponse(request) {
		err = m.resources.clientTime.ChargeAndWait(ctx, key, float64(estimateRequestTime(request)))
	}
	switch {
	case err != nil:
		return err
	case queryError != nil:
		client.Send(&api.ClientResponse{Id: request.Id, Error: queryError.Error()})
	case needsResponse(request):
		m.startRequest(client, requests, request, api.EstimateMemory(size, fieldCount))
	case request.ReadHeight:
		client.Send(m.respondToRequest(ctx, client, request))
	}
	return nil
}

// startRequest responds to request, which holds heldBytes, in the background. It sends a refusal instead if the stream
// or its key has too much in progress.
func (m *Manager) startRequest(client *clientStream, requests requestgroup.Group, request *clientRequest, heldBytes int) {
	key, size := client.stream.PeerKey(), int64(heldBytes+requestOverheadBytes)
	err := m.resources.clientMemory.Acquire(key, size)
	if err != nil {
		client.Send(&api.ClientResponse{Id: request.Id, Error: err.Error()})
		return
	}
	// The next message may cancel the request before its goroutine runs.
	canceled, cancel := context.WithCancel(context.Background())
	client.cancelFunctions.Store(request.Id, cancel)
	release := func() {
		client.cancelFunctions.Delete(request.Id)
		m.resources.clientMemory.Release(key, size)
	}
	isStarted := requests.TryStart(func(ctx context.Context) {
		defer release()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(canceled, cancel)()
		response := m.respondToRequest(ctx, client, request)
		// Package query has its own shares for pages and backups, so that they do not delay the key's commands.
		bulkBytes := len(response.Read.GetResult()) + len(response.Backup.GetChunk())
		m.resources.clientTime.Charge(key, float64(response.SizeVT()-bulkBytes)*float64(sentByteTime), time.Now())
		client.stream.Send(response)
	})
	if !isStarted {
		release()
		refusal := fmt.Sprintf("more than %d requests are in progress", maxClientRequests)
		client.Send(&api.ClientResponse{Id: request.Id, Error: refusal})
	}
}

var errStreamOutdated = errors.New("the key was revoked or the epoch changed while the stream opened")
