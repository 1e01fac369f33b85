package worker

import (
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A heartbeat's reply passes every queue between the worker and its manager, so its delay shows an overload wherever that is. TCP does
// not relieve a path that thousands of workers share, because each needs less than the smallest window. A worker therefore sends little
// more than its heartbeats on a congested path, and is slower to replace it. A faulty manager can cause that only for its own path.

const (
	// Each recurring late reply adds congestionFactor times its delay to the time for which its path counts as congested, up to maxCongestionDuration.
	congestionFactor      = 10
	maxCongestionDuration = 30 * time.Second
	// One in congestedPollDivisor of the polls for congested paths is sent. It has no factor in common with the number of those
	// paths, so they take turns.
	congestedPollDivisor = 5
)

// recordReplyDelay must not get the response to a read, which also waits for commits.
func (p *peer) recordReplyDelay(delay time.Duration, now time.Time) {
	if delay < streampb.LateReplyDelay {
		return
	}
	if now.Sub(p.lastLateReplyAt) > maxCongestionDuration {
		p.firstLateReplyAt = now
	}
	p.lastLateReplyAt = now
	// One interruption delays all heartbeats that were sent during it. Only a later one shows that the path is overloaded.
	duration := streampb.HeartbeatInterval
	if sentAt := now.Add(-delay); !sentAt.Before(p.firstLateReplyAt) {
		duration = min(max(p.congestedUntil.Sub(now), 0)+congestionFactor*delay, maxCongestionDuration)
	}
	p.congestedUntil = lo.Latest(p.congestedUntil, now.Add(duration))
}

// hasLateReplies is link.Config.HasLateReplies.
func (a *Agent) hasLateReplies(index int) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Now().Before(a.peers[index].congestedUntil)
}

// isCongested reports whether recent replies on the path of s were late, or the next one is overdue.
func (a *Agent) isCongested(s *managerStream, now time.Time) bool {
	return now.Before(a.peers[s.index].congestedUntil) || !s.waitingSince.IsZero() && now.Sub(s.waitingSince) >= streampb.LateReplyDelay
}

// admitPoll reports whether s gets the poll whose turn it is. No other manager gets it instead, since that would move the overload.
func (p *directoryPoller) admitPoll(s *managerStream) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isCongested(s, time.Now()) {
		return true
	}
	p.congestedPollCount++
	return p.congestedPollCount%congestedPollDivisor == 0
}

// sendDeferrable sends request on s, or on a congested path together with the next heartbeat. That also delays the manager's next pushes.
func (a *Agent) sendDeferrable(s *managerStream, request *workerpb.WorkerRequest) {
	if a.isCongested(s, time.Now()) {
		s.deferredRequests = append(s.deferredRequests, request)
		return
	}
	s.sendDeferredRequests()
	s.stream.Send(request)
}

// sendDeferredRequests must precede each heartbeat and each status of the store, because managers rely on their order.
func (s *managerStream) sendDeferredRequests() {
	for _, request := range s.deferredRequests {
		s.stream.Send(request)
	}
	s.deferredRequests = nil
}
