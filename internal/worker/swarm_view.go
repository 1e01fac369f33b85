package worker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
	"github.com/quorate/quorate/internal/worker/network/swarmapi"
)

// swarmViewRequests holds the requests of one stream that await a response.
type swarmViewRequests struct {
	mutex   sync.Mutex
	lastID  uint64
	pending map[uint64]chan *workerpb.SwarmViewResponse
}

// deliverResponse passes on one response for each request, and never blocks. response may be nil.
func (r *swarmViewRequests) deliverResponse(response *workerpb.SwarmViewResponse) {
	if response == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	select {
	case r.pending[response.Id] <- response:
	default:
	}
}

// swarmViewManager implements swarmapi.Manager.
type swarmViewManager struct {
	agent *Agent
	*managerStream
}

func (m swarmViewManager) RecordFault(err error) { m.agent.recordInvalidUpdate(m.managerStream, err) }

func (m swarmViewManager) RequestView(ctx context.Context, request *workerpb.SwarmViewRequest) (*workerpb.SwarmViewResponse, error) {
	r, responses := &m.swarmViews, make(chan *workerpb.SwarmViewResponse, 1)
	r.mutex.Lock()
	if r.pending == nil {
		r.pending = map[uint64]chan *workerpb.SwarmViewResponse{}
	}
	r.lastID++
	request.Id, r.pending[r.lastID] = r.lastID, responses
	r.mutex.Unlock()
	defer func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		delete(r.pending, request.Id)
	}()
	m.stream.Send(&workerpb.WorkerRequest{SwarmView: request})
	select {
	case response := <-responses:
		return response, nil
	case <-ctx.Done():
		return nil, fmt.Errorf("wait for manager %d: %w", m.index, ctx.Err())
	}
}

// startSwarmViewPollers keeps one poller for each task that has the socket of the Swarm API, until ctx ends.
func (a *Agent) startSwarmViewPollers(ctx context.Context) {
	consumer, servesViews := a.config.Endpoints.(swarmapi.Consumer)
	if !servesViews {
		return
	}
	a.background.Go(func() {
		pollers := map[uint64]context.CancelFunc{}
		for ctx.Err() == nil {
			_, _, hasLease := a.listSwarmViewManagers(0)
			taskIDs := consumer.MaintainSwarmSockets(ctx, hasLease)
			for taskID, stop := range pollers {
				if !slices.Contains(taskIDs, taskID) {
					stop()
					delete(pollers, taskID)
				}
			}
			for _, taskID := range taskIDs {
				if pollers[taskID] == nil {
					pollerContext, stop := context.WithCancel(ctx)
					pollers[taskID] = stop
					p := &swarmViewPoller{Agent: a, consumer: consumer, taskID: taskID, mirror: swarmapi.NewMirror(taskID), turn: rand.N(certificate.ManagerCount)}
					a.background.Go(func() { p.run(pollerContext) })
				}
			}
			select {
			case <-ctx.Done():
			case <-consumer.GetSwarmTaskSignal():
			case <-time.After(swarmapi.PollInterval):
			}
		}
	})
}

// listSwarmViewManagers returns the connected managers, rotated by turn, and the mark. Without a lease, they may have been replaced.
func (a *Agent) listSwarmViewManagers(turn int) (managers []swarmapi.Manager, mark guard.Position, hasLease bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for offset := range a.streams {
		if s := a.streams[(turn+offset)%len(a.streams)]; s != nil {
			managers = append(managers, swarmViewManager{a, s})
		}
	}
	mark = a.guard.GetMark()
	return managers, mark, a.guard.CheckLease(time.Now()) == nil && mark.Epoch == a.guard.GetManagers().Epoch()
}

// swarmViewPoller reads the view of one task. The managers choose its height in turn.
type swarmViewPoller struct {
	*Agent
	consumer swarmapi.Consumer
	taskID   uint64
	mirror   *swarmapi.Mirror
	turn     int
	// position is that of the stored view. Each view is newer, so the age of a view rises while no block commits.
	position guard.Position
}

func (p *swarmViewPoller) run(ctx context.Context) {
	failureCount := 0
	for ctx.Err() == nil {
		delay, err := addJitter(swarmapi.PollInterval), p.refreshView(ctx)
		if failureCount++; err == nil {
			failureCount = 0
		} else if failureCount < certificate.ManagerCount {
			// The next manager takes the turn of one that may be faulty.
			delay = 0
		} else if failureCount == 2*certificate.ManagerCount && ctx.Err() == nil {
			p.config.Logger.Warn("cannot read the view of the Swarm API; the task keeps its last one", "task", p.taskID, "error", err)
		}
		_ = wait.Sleep(ctx, delay)
	}
}

func (p *swarmViewPoller) refreshView(ctx context.Context) error {
	p.turn++
	readAt := time.Now()
	managers, mark, hasLease := p.listSwarmViewManagers(p.turn)
	if !hasLease {
		return errNoLeaseForSwarmView
	}
	minHeight := mark.Height
	if !p.position.IsBefore(mark) {
		minHeight = p.position.Height + 1
	}
	update, err := p.mirror.Refresh(ctx, managers, minHeight)
	if err != nil {
		return err
	}
	if _, current, hasLease := p.listSwarmViewManagers(0); !hasLease || current.Epoch != mark.Epoch {
		err = errNoLeaseForSwarmView
	} else {
		err = p.consumer.ApplySwarmView(p.taskID, update.View, readAt)
	}
	if err != nil {
		p.mirror.Reset()
		return err
	}
	p.position = guard.Position{Epoch: mark.Epoch, Height: update.Height}
	return nil
}

var errNoLeaseForSwarmView = errors.New("the worker has no lease")

func (a *Agent) listSwarmViewMetrics() []prometheus.Metric {
	if consumer, servesViews := a.config.Endpoints.(swarmapi.Consumer); servesViews {
		if age, found := consumer.GetSwarmViewAge(); found {
			description := prometheus.NewDesc("quorate_worker_swarm_api_view_age_seconds",
				"Time since the oldest view of a task with the Swarm API was known to be current.", nil, nil)
			return []prometheus.Metric{prometheus.MustNewConstMetric(description, prometheus.GaugeValue, age.Seconds())}
		}
	}
	return nil
}
