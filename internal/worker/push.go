package worker

import (
	"time"

	"github.com/quorate/quorate/api"
)

// pushState is what decides whether a manager sends orders or hints.
type pushState struct {
	sendsHints   bool
	minRoundTrip time.Duration
	// deliveredCounter is the change counter of the stream's last order, and expectedCounter the one that it must
	// have reached by the next heartbeat.
	deliveredCounter, expectedCounter uint64
	hintedCounter                     uint64
	isHintTimerRunning                bool
	demotedUntil                      time.Time
}

// selectNearestSession demotes the managers that have withheld an order for a heartbeat interval, and returns the
// nearest of the others. It returns nil if all should push.
func (a *Agent) selectNearestSession(now time.Time) (nearest *session) {
	for _, s := range a.sessions {
		if s == nil {
			continue
		}
		push := &s.push
		if !push.sendsHints && push.deliveredCounter < push.expectedCounter {
			push.demotedUntil = now.Add(demotionDuration)
		}
		push.expectedCounter = a.guard.assignment.GetChangeCounter()
		if push.minRoundTrip > 0 && now.After(push.demotedUntil) && (nearest == nil || push.minRoundTrip < nearest.push.minRoundTrip) {
			nearest = s
		}
	}
	return nearest
}

// changePushMode returns the mode to send, which is unspecified if nothing changes.
func (s *session) changePushMode(sendsHints bool) api.PushMode {
	if s.push.sendsHints == sendsHints {
		return api.PushMode_PUSH_MODE_UNSPECIFIED
	}
	s.push.sendsHints = sendsHints
	if sendsHints {
		return api.PushMode_PUSH_MODE_HINTS
	}
	return api.PushMode_PUSH_MODE_ORDERS
}

// receiveHint makes the sender push until the next heartbeat, unless the order arrives within hintTimeout. A false
// hint therefore costs only its sender.
func (a *Agent) receiveHint(s *session, changeCounter uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	s.push.hintedCounter = changeCounter
	if s.push.isHintTimerRunning || changeCounter <= a.guard.assignment.GetChangeCounter() {
		return
	}
	s.push.isHintTimerRunning = true
	time.AfterFunc(hintTimeout, func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		s.push.isHintTimerRunning = false
		if s.push.sendsHints && s.push.hintedCounter > a.guard.assignment.GetChangeCounter() {
			s.stream.Send(&api.WorkerRequest{PushMode: s.changePushMode(false)})
		}
	})
}
