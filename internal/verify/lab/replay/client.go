package replay

import (
	"context"
	"errors"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/component"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/link"
)

var errClientKilled = errors.New("a fault has killed the client")

type clientKey struct {
	operator, region string
}

// request is an event that is due.
type request struct {
	event int
	dueAt clock.Time
	// done, if set, receives the outcome.
	done chan<- history.Status
}

// traceClient is one client of the trace. It sends its requests in order, and does not wait for their outcomes.
type traceClient struct {
	clientKey
	replay *replay
	ctx    context.Context

	mutex    sync.Mutex
	changed  sync.Cond
	queue    []request
	isPaused bool
	isKilled bool
	// wasKilled is set until the client that a fault killed has been closed.
	wasKilled bool
	isClosed  bool

	// The remaining fields belong to the goroutine that sends. client is nil while a fault has killed it.
	client *client.Client
	trust  *certificate.Trust
	// number is history.Request.Client, which changes when the client restarts.
	number    int
	sentCount int
}

func (r *replay) findClient(event *trace.Event) *traceClient {
	return r.clients[clientKey{operator: event.Operator, region: event.Region}]
}

// openClients starts a client for each operator and region, and returns the additional ones of a closed loop.
func (r *replay) openClients(ctx context.Context) ([]*traceClient, error) {
	var loopKeys []clientKey
	isLoopKey := map[clientKey]bool{}
	for i := range r.workload.Events {
		event := &r.workload.Events[i]
		if !r.isOwnEvent(event) {
			continue
		}
		key := clientKey{operator: event.Operator, region: event.Region}
		if event.Phase == trace.PhaseRun && !isLoopKey[key] {
			isLoopKey[key], loopKeys = true, append(loopKeys, key)
		}
		if r.clients[key] == nil {
			s, err := r.openClient(ctx, key)
			if err != nil {
				return nil, err
			}
			r.clients[key] = s
		}
	}
	var closedLoop []*traceClient
	for i := 0; i < r.options.ClosedLoopClients && len(loopKeys) > 0; i++ {
		s, err := r.openClient(ctx, loopKeys[i%len(loopKeys)])
		if err != nil {
			return nil, err
		}
		closedLoop = append(closedLoop, s)
	}
	return closedLoop, nil
}

func (r *replay) openClient(ctx context.Context, key clientKey) (*traceClient, error) {
	s := &traceClient{clientKey: key, replay: r, ctx: ctx, trust: r.Plan.Trust}
	s.changed.L = &s.mutex
	if err := s.dial(); err != nil {
		return nil, err
	}
	r.allClients, r.firstClients = append(r.allClients, s), append(r.firstClients, s.client)
	r.Watch(func(c *component.Conditions) {
		endpoint := trace.Endpoint{Region: s.region}
		s.update(func() {
			s.isPaused, s.isKilled = c.HasFault(trace.ActionPause, endpoint), c.HasFault(trace.ActionKill, endpoint)
			s.wasKilled = s.wasKilled || s.isKilled
		})
	})
	go s.sendRequests()
	return s, nil
}

func (r *replay) closeClients() {
	for _, s := range r.allClients {
		s.update(func() { s.isClosed = true })
	}
}

func (s *traceClient) update(change func()) {
	s.mutex.Lock()
	change()
	s.mutex.Unlock()
	s.changed.Signal()
}

func (s *traceClient) dial() (err error) {
	r := s.replay
	config := client.Config{Name: s.operator, Key: r.Plan.DeriveOperatorKey(s.operator), Trust: s.trust}
	s.number, s.sentCount = int(r.clientCount.Add(1)), 0
	s.client, err = client.Dial(s.ctx, config, link.WithNetwork[client.Option](r.NewNetwork(trace.Endpoint{Region: s.region})),
		client.WithLogger(r.Logger.With("operator", s.operator)))
	return err
}

func (s *traceClient) closeClient() {
	if s.client != nil {
		s.trust = s.client.Trust()
		s.client.Close()
		s.client = nil
	}
}

func (s *traceClient) enqueue(next request) {
	s.mutex.Lock()
	isClosed := s.isClosed
	if !isClosed {
		s.replay.requests.Add(1)
		s.queue = append(s.queue, next)
	}
	s.mutex.Unlock()
	s.changed.Signal()
	if isClosed && next.done != nil {
		next.done <- history.StatusRefused
	}
}

// sendAndWait sends event now, and returns its outcome.
func (s *traceClient) sendAndWait(event int) history.Status {
	done := make(chan history.Status, 1)
	s.enqueue(request{event: event, dueAt: clock.Now(), done: done})
	return <-done
}

func (s *traceClient) sendRequests() {
	defer s.closeClient()
	for isClosed, isDown := false, false; !isClosed; {
		s.mutex.Lock()
		for !s.isClosed && !s.wasKilled && s.isKilled == isDown && (s.isPaused || len(s.queue) == 0) {
			s.changed.Wait()
		}
		var batch []request
		if !s.isPaused || s.isClosed {
			batch, s.queue = s.queue, nil
		}
		wasKilled := s.wasKilled
		isClosed, isDown, s.wasKilled = s.isClosed, s.isKilled, false
		s.mutex.Unlock()

		if wasKilled {
			s.closeClient()
		}
		if s.client == nil && !isDown && !isClosed {
			if err := s.dial(); err != nil {
				s.replay.History.Append(history.Record{Failure: "restarting a client: " + err.Error()})
			}
		}
		for _, next := range batch {
			s.send(next)
		}
	}
}

func (s *traceClient) send(next request) {
	r, sender := s.replay, s.client
	event := &r.workload.Events[next.event]
	record := history.Request{Event: next.event, Client: s.number}
	if event.Operator != s.operator || event.Region != s.region {
		record.Operator, record.Region = s.operator, s.region
	}
	finish := func(status history.Status) {
		if next.done != nil {
			next.done <- status
		}
		r.requests.Done()
	}
	if !event.IsCommand() {
		go func() {
			result, height, err := (*api.QueryResult)(nil), uint64(0), errClientKilled
			if sender != nil {
				ctx, cancel := context.WithTimeout(s.ctx, readTimeout)
				defer cancel()
				result, height, err = sender.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: event.Service})
			}
			finish(r.recorder.recordRead(record, next.dueAt, result, height, err))
		}()
		return
	}
	command := &history.Command{Request: record, Order: s.sentCount}
	s.sentCount++
	if sender == nil {
		finish(r.recorder.recordCommand(command, next.dueAt, client.Outcome{Status: client.StatusRefused, Err: errClientKilled}, s.trust))
		return
	}
	operation, err := BuildOperation(event, sender)
	if err != nil {
		finish(r.recorder.recordCommand(command, next.dueAt, client.Outcome{Status: client.StatusRejected, Err: err}, s.trust))
		return
	}
	pending := sender.Submit(operation)
	go func() {
		outcome := pending.Wait(s.ctx)
		finish(r.recorder.recordCommand(command, next.dueAt, outcome, sender.Trust()))
	}()
}
