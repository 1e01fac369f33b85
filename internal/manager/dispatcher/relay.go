package dispatcher

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// relayTable matches a worker's responses to the relayed requests that wait for them.
type relayTable struct {
	mutex sync.Mutex
	// slots divides the worker's maxWorkerRelays among the keys of clients. It is nil before the first request.
	slots   *fairshare.Semaphore[certificate.PublicKey]
	lastID  uint64
	waiting map[uint64]chan *api.RelayMessage
}

func (t *relayTable) getSlots(resource fairshare.Resource) *fairshare.Semaphore[certificate.PublicKey] {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil {
		t.slots = fairshare.NewSemaphore[certificate.PublicKey](resource, maxWorkerRelays)
		t.waiting = map[uint64]chan *api.RelayMessage{}
	}
	return t.slots
}

func (t *relayTable) addRequest() (id uint64, replies chan *api.RelayMessage) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.lastID++
	t.waiting[t.lastID] = make(chan *api.RelayMessage, 1)
	return t.lastID, t.waiting[t.lastID]
}

// removeRequest returns the channel of request id, or nil if it is no longer waiting.
func (t *relayTable) removeRequest(id uint64) chan *api.RelayMessage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	replies := t.waiting[id]
	delete(t.waiting, id)
	return replies
}

// deliverReply reports whether a request has been waiting for reply.
func (t *relayTable) deliverReply(reply *api.RelayMessage) (isAwaited bool, _ error) {
	if size := reply.SizeVT(); size > maxRelayReplyBytes {
		return false, fmt.Errorf("relayed reply has %d bytes, limit %d", size, maxRelayReplyBytes)
	}
	replies := t.removeRequest(reply.Id)
	if replies != nil {
		replies <- reply
	}
	return replies != nil, nil
}

// RelayToWorker passes the log request of the client with clientKey to a worker, and returns the response. The request
// needs a valid grant, which the worker checks again.
func (d *Dispatcher) RelayToWorker(
	ctx context.Context, clientKey certificate.PublicKey, request *api.RelayMessage,
) (*api.RelayMessage, error) {
	committed := d.config.States.GetLatest().State
	err := tasklog.CheckRequest(request.Body, d.config.GetStatus().Trust.Current(), committed.TimeMs(), clientKey)
	if err != nil {
		return nil, err
	}
	index, found := committed.Fleet().FindWorkerByName(request.Worker)
	worker := d.workers.find(index)
	if !found || worker == nil {
		return nil, fmt.Errorf("worker %.128q is not connected to this manager", request.Worker)
	}
	var reply *api.RelayMessage
	var relayError error
	err = worker.relays.getSlots(d.resources.relaySlots).Run(ctx, clientKey, func() {
		reply, relayError = d.relayToWorker(ctx, worker, request.Body)
	})
	err = cmp.Or(err, relayError)
	if err != nil {
		return nil, fmt.Errorf("wait for worker %q: %w", request.Worker, err)
	}
	return &api.RelayMessage{Id: request.Id, Body: reply.Body, Error: reply.Error}, nil
}

// relayToWorker runs in one of the worker's slots. The end of the client's stream does not free that slot, because the
// request stays in the worker's stream.
func (d *Dispatcher) relayToWorker(ctx context.Context, worker *workerStream, body []byte) (*api.RelayMessage, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), relayTimeout)
	defer cancel()
	workerKey := worker.stream.PeerKey()
	err := d.resources.relayReplyBytes.ChargeAndWait(ctx, workerKey, 0)
	if err == nil {
		err = d.resources.relayRequests.ChargeAndWait(ctx, workerKey, float64(1+len(body)/relayRequestUnitBytes))
	}
	if err != nil {
		return nil, err
	}
	id, replies := worker.relays.addRequest()
	defer worker.relays.removeRequest(id)
	worker.stream.Send(&workerpb.WorkerResponse{Relay: &api.RelayMessage{Id: id, Body: body}})
	select {
	case reply := <-replies:
		d.resources.relayReplyBytes.Charge(workerKey, float64(reply.SizeVT()), time.Now())
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
