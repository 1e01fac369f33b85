package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/samber/lo"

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

// swarmViewGroup identifies the tasks that have one view: those with specHash or, if the agent has no record of it, the one with taskID.
type swarmViewGroup struct {
	specHash certificate.Hash
	taskID   uint64
}

func (a *Agent) groupSwarmTasks(taskIDs []uint64) map[swarmViewGroup][]uint64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return lo.GroupBy(taskIDs, func(taskID uint64) swarmViewGroup {
		if known := a.tasks[taskID]; known != nil {
			return swarmViewGroup{specHash: known.SpecHash}
		}
		return swarmViewGroup{taskID: taskID}
	})
}

// startSwarmViewPollers keeps one poller for each group of tasks that have the socket of the Swarm API, until ctx ends. The requests of
// all pollers use the worker's one share of each manager.
func (a *Agent) startSwarmViewPollers(ctx context.Context) {
	consumer, servesViews := a.config.Endpoints.(swarmapi.Consumer)
	if !servesViews {
		return
	}
	a.background.Go(func() {
		pollers := map[swarmViewGroup]*swarmViewPoller{}
		for ctx.Err() == nil {
			_, _, hasLease := a.listSwarmViewManagers(0)
			groups := a.groupSwarmTasks(consumer.MaintainSwarmSockets(ctx, hasLease))
			for group, p := range pollers {
				if groups[group] == nil {
					p.stop()
					delete(pollers, group)
				}
			}
			for group, taskIDs := range groups {
				if p := pollers[group]; p != nil {
					p.setTasks(taskIDs)
				} else {
					pollers[group] = a.startSwarmViewPoller(ctx, consumer, taskIDs)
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

// swarmViewPoller reads the view of one swarmViewGroup. The managers choose its height in turn.
type swarmViewPoller struct {
	*Agent
	consumer swarmapi.Consumer
	stop     context.CancelFunc
	// taskIDs is never empty, and hasNewTask follows an addition to it.
	taskIDs    atomic.Pointer[[]uint64]
	hasNewTask wait.Signal

	mirror swarmapi.Mirror
	// view is the newest result of mirror, and hasView holds the tasks for which the consumer has stored it.
	view    []byte
	hasView map[uint64]bool
	turn    int
	// position is that of the stored view. Each view is newer, so the age of a view rises while no block commits.
	position guard.Position
}

func (a *Agent) startSwarmViewPoller(ctx context.Context, consumer swarmapi.Consumer, taskIDs []uint64) *swarmViewPoller {
	p := &swarmViewPoller{Agent: a, consumer: consumer, hasNewTask: wait.NewSignal(), turn: rand.N(certificate.ManagerCount)}
	p.taskIDs.Store(&taskIDs)
	ctx, p.stop = context.WithCancel(ctx)
	a.background.Go(func() { p.run(ctx) })
	return p
}

func (p *swarmViewPoller) setTasks(taskIDs []uint64) {
	if previous := *p.taskIDs.Swap(&taskIDs); !lo.Every(previous, taskIDs) {
		p.hasNewTask.Notify()
	}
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
			p.config.Logger.Warn("cannot read the view of the Swarm API; the task keeps its last one", "task", (*p.taskIDs.Load())[0], "error", err)
		}
		select {
		case <-ctx.Done():
		case <-p.hasNewTask:
		case <-time.After(delay):
		}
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
	// The managers refuse a task that they have removed, so a failed request is repeated for another.
	taskIDs := *p.taskIDs.Load()
	update, err := p.mirror.Refresh(ctx, managers, lo.Sample(taskIDs), minHeight)
	if err != nil {
		return err
	}
	if _, current, hasLease := p.listSwarmViewManagers(0); !hasLease || current.Epoch != mark.Epoch {
		p.mirror.Reset()
		return errNoLeaseForSwarmView
	}
	p.position = guard.Position{Epoch: mark.Epoch, Height: update.Height}
	if update.View != nil {
		p.view, p.hasView = update.View, nil
	}
	return p.applyView(taskIDs, readAt)
}

func (p *swarmViewPoller) applyView(taskIDs []uint64, readAt time.Time) (firstErr error) {
	hasView := map[uint64]bool{}
	for _, taskID := range taskIDs {
		err := p.consumer.ApplySwarmView(taskID, lo.Ternary(p.hasView[taskID], nil, p.view), readAt)
		hasView[taskID], firstErr = err == nil, cmp.Or(firstErr, err)
	}
	p.hasView = hasView
	return firstErr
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
