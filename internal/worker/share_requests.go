package worker

import (
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/workerpb"
)

// shareRequests limits the secret requests that one manager has outstanding. A manager reads a worker's heartbeats behind them, at the
// rate of that worker's share, and refuses the requests beyond its own limit.
type shareRequests struct {
	queue []*secretFetch
	// byID has the fetches that are queued or outstanding.
	byID map[uint64]*secretFetch
	// sentAt has the outstanding ones.
	sentAt map[uint64]time.Time
	// progressAt is when the last requested share arrived.
	progressAt time.Time
}

// isAdvancing reports whether the manager still delivers shares, so that an outstanding request may only be waiting for the link.
func (r *shareRequests) isAdvancing(now time.Time) bool {
	return now.Sub(r.progressAt) < secretReplyTimeout
}

// isInTransit reports whether the request of fetch is outstanding at two managers that are advancing, one of which is honest.
func (a *Agent) isInTransit(fetch *secretFetch, now time.Time) bool {
	return lo.CountBy(a.streams[:], func(s *managerStream) bool {
		return s != nil && s.shareRequests.byID[fetch.id] != nil && s.shareRequests.isAdvancing(now)
	}) >= 2
}

// requestShare queues a request, unless the manager has given its share, or the request is queued or outstanding.
func (s *managerStream) requestShare(fetch *secretFetch, now time.Time) {
	r := &s.shareRequests
	if fetch.shares[s.index] != nil || r.byID[fetch.id] != nil {
		return
	}
	if r.byID == nil {
		r.byID, r.sentAt = map[uint64]*secretFetch{}, map[uint64]time.Time{}
	}
	r.queue, r.byID[fetch.id] = append(r.queue, fetch), fetch
	s.sendShareRequests(now)
}

func (s *managerStream) sendShareRequests(now time.Time) {
	r := &s.shareRequests
	for len(r.queue) > 0 && len(r.sentAt) < maxOutstandingSecrets {
		fetch := r.queue[0]
		if r.queue[0], r.queue = nil, r.queue[1:]; fetch.isDone || fetch.shares[s.index] != nil {
			delete(r.byID, fetch.id)
			continue
		}
		r.sentAt[fetch.id] = now
		fetch.askedManagers |= 1 << s.index
		s.stream.Send(&workerpb.WorkerRequest{Secret: &workerpb.SecretRequest{Id: fetch.id, Name: fetch.key.name, Version: fetch.key.version}})
	}
}

// finishShareRequest returns the fetch with id if its request is outstanding, and sends the next request.
func (s *managerStream) finishShareRequest(id uint64, now time.Time) *secretFetch {
	r := &s.shareRequests
	if _, isOutstanding := r.sentAt[id]; !isOutstanding {
		return nil
	}
	fetch := r.byID[id]
	delete(r.sentAt, id)
	delete(r.byID, id)
	s.sendShareRequests(now)
	return fetch
}

// expireShareRequests gives up the requests that have had no reply for secretReplyTimeout, once the manager no longer advances.
func (s *managerStream) expireShareRequests(now time.Time) {
	if s.shareRequests.isAdvancing(now) {
		return
	}
	for id, sentAt := range s.shareRequests.sentAt {
		if now.Sub(sentAt) >= secretReplyTimeout {
			s.finishShareRequest(id, now)
		}
	}
}
