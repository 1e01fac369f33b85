package dispatcher

import (
	"context"
	"fmt"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// relayTable matches a worker's responses to the relayed requests that wait for them.
type relayTable struct {
	mutex   sync.Mutex
	lastID  uint64
	waiting map[uint64]chan *api.RelayMessage
}

func (t *relayTable) add() (uint64, chan *api.RelayMessage, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.waiting) == maxWorkerRelays {
		return 0, nil, fmt.Errorf("the worker has %d outstanding requests", maxWorkerRelays)
	}
	if t.waiting == nil {
		t.waiting = map[uint64]chan *api.RelayMessage{}
	}
	t.lastID++
	t.waiting[t.lastID] = make(chan *api.RelayMessage, 1)
	return t.lastID, t.waiting[t.lastID], nil
}

// remove returns the channel of request id, or nil if it is no longer waiting.
func (t *relayTable) remove(id uint64) chan *api.RelayMessage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	replies := t.waiting[id]
	delete(t.waiting, id)
	return replies
}

func (t *relayTable) deliverReply(reply *api.RelayMessage) error {
	if size := reply.SizeVT(); size > maxRelayReplyBytes {
		return fmt.Errorf("relayed reply has %d bytes, limit %d", size, maxRelayReplyBytes)
	}
	if replies := t.remove(reply.Id); replies != nil {
		replies <- reply
	}
	return nil
}

// RelayToWorker passes an opaque request to a worker, which authorizes it itself, and returns the response.
func (d *Dispatcher) RelayToWorker(ctx context.Context, request *api.RelayMessage) (*api.RelayMessage, error) {
	if len(request.Body) > maxRelayRequestBytes {
		return nil, fmt.Errorf("relayed request has %d bytes, limit %d", len(request.Body), maxRelayRequestBytes)
	}
	index, found := d.config.States.GetLatest().State.Fleet().FindWorkerByName(request.Worker)
	worker := d.workers.find(index)
	if !found || worker == nil {
		return nil, fmt.Errorf("worker %q is not connected to this manager", request.Worker)
	}
	id, replies, err := worker.relays.add()
	if err != nil {
		return nil, err
	}
	defer worker.relays.remove(id)
	worker.stream.Send(&workerpb.WorkerResponse{Relay: &api.RelayMessage{Id: id, Body: request.Body}})
	select {
	case reply := <-replies:
		return &api.RelayMessage{Id: request.Id, Body: reply.Body, Error: reply.Error}, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for worker %q: %w", request.Worker, ctx.Err())
	}
}
