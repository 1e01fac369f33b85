package worker

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// queueLogRequest accepts or refuses an operator's request that the manager of s has relayed. It never blocks, because
// heartbeat replies arrive on the same stream.
func (a *Agent) queueLogRequest(ctx context.Context, s *managerStream, request *api.RelayMessage) {
	if s.logRequests == nil {
		s.logRequests = make(chan *api.RelayMessage, maxQueuedLogRequests)
		s.logServer.Go(func() { a.serveLogRequests(ctx, s) })
	}
	if len(s.logRequests) < cap(s.logRequests) && a.peers[s.index].logRequestLimiter.Allow() {
		s.logRequests <- request
		return
	}
	const refusal = "the worker receives too many log requests through this manager"
	s.stream.Send(&workerpb.WorkerRequest{Relay: &api.RelayMessage{Id: request.Id, Error: refusal}})
}

// serveLogRequests responds to the queued requests of s, until ctx ends.
func (a *Agent) serveLogRequests(ctx context.Context, s *managerStream) {
	for {
		var request *api.RelayMessage
		select {
		case request = <-s.logRequests:
		case <-ctx.Done():
			return
		}
		reply := &api.RelayMessage{Id: request.Id}
		err := panics.Call(func() (err error) {
			reply.Body, err = a.serveLogRequest(request.Body)
			return err
		})
		if err != nil {
			reply.Error = err.Error()
		}
		s.stream.Send(&workerpb.WorkerRequest{Relay: reply})
		err = waitForBudget(ctx, a.peers[s.index].logByteLimiter, reply.SizeVT())
		if err != nil {
			return
		}
	}
}

func (a *Agent) serveLogRequest(request []byte) ([]byte, error) {
	a.mutex.Lock()
	managers := a.guard.GetManagers()
	nowMs, err := a.getMedianClock(time.Now())
	a.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return tasklog.RespondToRequest(request, managers, nowMs, a.config.Key, taskSource{a.config.Driver}, a.isLogReaderRevoked)
}

// getMedianClock returns a time that lies between the clocks of two honest managers. It requires a lease, so that a
// replaced manager set cannot grant access.
func (a *Agent) getMedianClock(now time.Time) (int64, error) {
	if err := a.guard.CheckLease(now); err != nil {
		return 0, err
	}
	var clocksMs []int64
	for _, s := range a.streams {
		if s != nil && guard.GetAge(s.clockReceivedAt, now) < streampb.LeaseDuration {
			clocksMs = append(clocksMs, s.clockMs+now.Sub(s.clockReceivedAt).Milliseconds())
		}
	}
	if len(clocksMs) < certificate.Quorum {
		return 0, errors.New("the worker knows the clocks of fewer than three managers")
	}
	slices.Sort(clocksMs)
	return clocksMs[len(clocksMs)/2], nil
}

// isLogReaderRevoked reports whether two managers, and so an honest one, say that operatorKey has no rights.
func (a *Agent) isLogReaderRevoked(operatorKey []byte) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	claimCount := 0
	for _, s := range a.streams {
		if s != nil && slices.ContainsFunc(s.revokedLogReaders, func(key []byte) bool { return slices.Equal(key, operatorKey) }) {
			claimCount++
		}
	}
	return claimCount >= certificate.Witnesses
}
