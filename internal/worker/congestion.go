package worker

import (
	"time"

	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A heartbeat's reply passes every queue between the worker and its manager, so its delay shows an overload wherever that is. The
// worker then omits most polls on that path, and is slower to replace it. A faulty manager causes that only for its own path.

const (
	// Each late reply adds congestionFactor times its delay to the time for which its path counts as congested, up to maxCongestionDuration.
	congestionFactor      = 10
	maxCongestionDuration = 30 * time.Second
	// One in congestedPollDivisor of the polls for congested paths is sent. It has no factor in common with the number of those
	// paths, so they take turns.
	congestedPollDivisor = 5
)

// pathCongestion estimates the congestion of the path to one manager.
type pathCongestion struct{ endsAt time.Time }

func (c *pathCongestion) isCongested(now time.Time) bool { return now.Before(c.endsAt) }

// recordReply must not get the response to a read, which also waits for commits.
func (c *pathCongestion) recordReply(delay time.Duration, now time.Time) {
	if delay >= streampb.LateReplyDelay {
		remaining := max(c.endsAt.Sub(now), 0)
		c.endsAt = now.Add(min(remaining+congestionFactor*delay, maxCongestionDuration))
	}
}

// isCongested is link.Config.IsCongested.
func (a *Agent) isCongested(index int) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.peers[index].congestion.isCongested(time.Now())
}

// admitPoll reports whether s gets the poll whose turn it is. No other manager gets it instead, since that would move the overload.
func (p *directoryPoller) admitPoll(s *managerStream) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isStreamCongested(s, time.Now()) {
		return true
	}
	p.congestedPollCount++
	return p.congestedPollCount%congestedPollDivisor == 0
}

// isStreamCongested also holds while a reply on s is overdue.
func (a *Agent) isStreamCongested(s *managerStream, now time.Time) bool {
	return a.peers[s.index].congestion.isCongested(now) || !s.waitingSince.IsZero() && now.Sub(s.waitingSince) >= streampb.LateReplyDelay
}

// sendDeferrable sends request on s, or on a congested path together with the next heartbeat.
func (a *Agent) sendDeferrable(s *managerStream, request *workerpb.WorkerRequest) {
	if s.deferredRequests = append(s.deferredRequests, request); !a.isStreamCongested(s, time.Now()) {
		s.sendDeferredRequests()
	}
}

func (s *managerStream) sendDeferredRequests() {
	for _, request := range s.deferredRequests {
		s.stream.Send(request)
	}
	s.deferredRequests = nil
}
