package leadership

import "time"

// Probe measures the round trip to one peer with random nonces, which the peer returns at once. The peer cannot return
// a nonce before it has arrived, so it cannot shorten the result.
//
// A nonce is sent only if none is outstanding or the last one may be lost, and the first to return ends all. So a pause of
// the peer gives one long sample and not many, and a round trip above pingTimeout is still measured.
type Probe struct {
	// outstanding is sorted by time.
	outstanding []sentNonce
}

type sentNonce struct {
	nonce  uint64
	sentAt time.Time
}

// Start returns the nonce for a ping that is sent now, or 0 while the previous one is not overdue.
func (p *Probe) Start(now time.Time, drawNonce func() uint64) uint64 {
	if count := len(p.outstanding); count > 0 && now.Sub(p.outstanding[count-1].sentAt) < pingTimeout {
		return 0
	}
	nonce := drawNonce()
	p.outstanding = append(p.outstanding[max(len(p.outstanding)+1-maxOutstandingProbes, 0):], sentNonce{nonce, now})
	return nonce
}

// Finish returns the round trip if nonce, which arrived at arrivedAt, is an outstanding one.
func (p *Probe) Finish(arrivedAt time.Time, nonce uint64) (roundTrip time.Duration, isValid bool) {
	for _, sent := range p.outstanding {
		if nonce != 0 && nonce == sent.nonce {
			p.outstanding = p.outstanding[:0]
			return arrivedAt.Sub(sent.sentAt), true
		}
	}
	return 0, false
}
