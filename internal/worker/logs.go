package worker

import (
	"errors"
	"slices"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/tasklog"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/guard"
)

// receiveLogRequest responds to an operator's request that the manager of s has relayed. It runs on that stream's
// goroutine, so a flood or a slow disk delays only that manager's messages. It returns the size of the reply.
func (a *Agent) receiveLogRequest(s *managerStream, request *api.RelayMessage) int {
	reply := &api.RelayMessage{Id: request.Id}
	var err error
	if reply.Body, err = a.serveLogRequest(s, request.Body); err != nil {
		reply.Error = err.Error()
	}
	s.stream.Send(&workerpb.WorkerRequest{Relay: reply})
	return reply.SizeVT()
}

func (a *Agent) serveLogRequest(s *managerStream, request []byte) ([]byte, error) {
	if !a.peers[s.index].logRequestLimiter.Allow() {
		return nil, errors.New("the worker receives too many log requests through this manager")
	}
	a.mutex.Lock()
	managers := a.guard.GetManagers()
	nowMs, err := a.getMedianClock(time.Now())
	a.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	return tasklog.RespondToRequest(request, managers, nowMs, a.config.Key, a.config.Driver)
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
