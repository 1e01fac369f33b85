package worker

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// secretKey identifies a secret value. All of it comes from a certified spec.
type secretKey struct {
	name    string
	version uint64
	digest  string
}

// secretFetch collects the shares of one secret for the tasks that wait for it. No goroutine waits with it.
type secretFetch struct {
	id  uint64
	key secretKey
	// startedAt is the start of the timeout, which excludes the wait for the fetch's first turn.
	startedAt time.Time
	// askedManagers has a bit for each manager that has been sent a request, or has pushed its share.
	askedManagers uint32
	shares        [certificate.ManagerCount][]byte
	// payload has the certified digest.
	payload *api.SecretPayload
	// postponedAt holds the last reply of each manager with workerpb.SecretPostponedError.
	postponedAt [certificate.ManagerCount]time.Time
	// refusal is the newest error from a manager. It is unverified, and serves only as a hint.
	refusal string

	// isDone is set together with value or err.
	isDone bool
	value  []byte
	err    error
}

// isPostponed reports whether two managers, and so an honest one, have lately had no capacity for their replies.
func (f *secretFetch) isPostponed(now time.Time) bool {
	return lo.CountBy(f.postponedAt[:], func(instant time.Time) bool { return now.Sub(instant) < secretTimeout }) >= certificate.Witnesses
}

// fetchSecrets returns the fetch of each of references, and starts those that do not exist yet.
func (a *Agent) fetchSecrets(references []*api.SecretReference) []*secretFetch {
	var fetches []*secretFetch
	for _, reference := range references {
		key := secretKey{reference.Name, reference.Version, string(reference.Digest)}
		fetch, found := a.fetches[key]
		if !found {
			a.lastFetchID++
			fetch = &secretFetch{id: a.lastFetchID, key: key, startedAt: time.Now()}
			a.fetches[key] = fetch
			for index := range a.streams {
				a.collectShare(fetch, index)
			}
			a.retrySoon()
		}
		fetches = append(fetches, fetch)
	}
	return fetches
}

// listSecretValues returns the values of the fetches that have completed, or the first failure among the first
// requiredCount. A later fetch that has failed gives an empty value.
func listSecretValues(fetches []*secretFetch, requiredCount int) ([][]byte, error) {
	var values [][]byte
	for index, fetch := range fetches {
		if fetch.err != nil && index < requiredCount {
			return nil, fmt.Errorf("secret %q, version %d: %w", fetch.key.name, fetch.key.version, fetch.err)
		}
		if fetch.isDone {
			values = append(values, fetch.value)
		}
	}
	return values, nil
}

// collectShare takes the share that manager index has pushed. It asks for the share instead if the manager has sent
// the assignment update without it. A manager that has yet to send the assignment update is asked by retryFetches. It
// may release the mutex.
func (a *Agent) collectShare(fetch *secretFetch, index int) {
	s := a.streams[index]
	if s == nil || fetch.isDone || fetch.shares[index] != nil {
		return
	}
	if position := slices.IndexFunc(s.pushedShares, func(pushed *workerpb.PushedShare) bool {
		return pushed.Name == fetch.key.name && pushed.Version == fetch.key.version
	}); position >= 0 {
		fetch.askedManagers |= 1 << index
		a.addShare(fetch, index, s.pushedShares[position].Payload, s.pushedShares[position].Share)
	} else if s.assignmentCounter >= a.guard.GetAssignment().GetChangeCounter() {
		s.requestShare(fetch, time.Now())
	}
}

// receivePushedShares handles the shares that came with an assignment update on s, which may be none. It may release
// the mutex.
func (a *Agent) receivePushedShares(s *managerStream, shares []*workerpb.PushedShare) {
	s.pushedShares = shares
	for _, fetch := range a.listPendingFetches() {
		a.collectShare(fetch, s.index)
	}
	if !a.isReconciling {
		s.pushedShares = nil
	}
}

// discardPushedShares forgets the shares that no task needed, so that they do not outlive a task that has started.
func (a *Agent) discardPushedShares() {
	for _, s := range a.streams {
		if s != nil {
			s.pushedShares = nil
		}
	}
}

// listPendingFetches returns the fetches that are not done, oldest first, so that one task after the other gets all its secrets.
func (a *Agent) listPendingFetches() (pending []*secretFetch) {
	for _, fetch := range a.fetches {
		if !fetch.isDone {
			pending = append(pending, fetch)
		}
	}
	slices.SortFunc(pending, func(first, second *secretFetch) int { return cmp.Compare(first.id, second.id) })
	return pending
}

func (a *Agent) retryFetches(now time.Time) {
	leaseError := a.guard.CheckLease(now)
	for _, s := range a.streams {
		if s != nil {
			s.expireShareRequests(now)
		}
	}
	for _, fetch := range a.listPendingFetches() {
		if leaseError != nil || bits.OnesCount32(fetch.askedManagers) < certificate.Quorum || a.isInTransit(fetch, now) || fetch.isPostponed(now) {
			// An outage or an overload of the managers fails no task, and neither does the wait behind other secrets.
			fetch.startedAt = now
		}
		if now.Sub(fetch.startedAt) < secretTimeout {
			for _, s := range a.streams {
				if s != nil {
					s.requestShare(fetch, now)
				}
			}
			continue
		}
		fetch.isDone, fetch.err = true, fmt.Errorf("%w within %v%s", secret.ErrTooFewShares, secretTimeout, fetch.refusal)
		a.requestReconcile()
	}
}

// receiveSecretReply accepts one reply per request.
func (a *Agent) receiveSecretReply(s *managerStream, reply *workerpb.SecretReply) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	fetch := s.finishShareRequest(reply.Id, time.Now())
	if fetch != nil && len(reply.Share) > 0 {
		s.shareRequests.progressAt = time.Now()
	}
	if fetch == nil || fetch.isDone {
		return
	}
	if reply.Error == workerpb.SecretPostponedError {
		fetch.postponedAt[s.index] = time.Now()
	}
	if reply.Error != "" {
		fetch.refusal = "; a manager says " + link.QuoteRemoteText(reply.Error)
		return
	}
	a.addShare(fetch, s.index, reply.Payload, reply.Share)
}

// addShare completes fetch once two shares are valid. It releases the mutex while it hashes and decrypts.
func (a *Agent) addShare(fetch *secretFetch, index int, claimedPayload *api.SecretPayload, share []byte) {
	// An empty share would not count as the manager's one attempt, and each attempt hashes the payload.
	if len(share) == 0 {
		return
	}
	if fetch.payload == nil {
		a.mutex.Unlock()
		digest := secret.Digest(claimedPayload)
		a.mutex.Lock()
		if string(digest[:]) != fetch.key.digest {
			return
		}
		fetch.payload = claimedPayload
	}
	fetch.shares[index] = share
	payload, shares := fetch.payload, fetch.shares
	a.mutex.Unlock()
	value, err := secret.Combine(fetch.key.name, payload, []byte(fetch.key.digest), shares)
	a.mutex.Lock()
	if errors.Is(err, secret.ErrTooFewShares) || fetch.isDone || a.fetches[fetch.key] != fetch {
		clear(value)
		return
	}
	fetch.isDone, fetch.value, fetch.err = true, value, err
	a.requestReconcile()
}

// discardFetches erases every secret that is not in used. No start may be in progress.
func (a *Agent) discardFetches(used map[*secretFetch]bool) {
	for key, fetch := range a.fetches {
		if !used[fetch] {
			clear(fetch.value)
			// The streams may still have it in their queues.
			fetch.isDone = true
			delete(a.fetches, key)
		}
	}
}

// discardShares forgets the shares of a replaced manager set, which do not combine with those of the next.
func (a *Agent) discardShares() {
	for _, fetch := range a.fetches {
		clear(fetch.shares[:])
	}
}
