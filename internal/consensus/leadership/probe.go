package leadership

import "time"

// Probe measures the round trip to one peer with random nonces, which the peer returns at once. The peer cannot return
// a nonce before it has arrived, so it cannot shorten the result.
//
// Only one nonce is outstanding, so a pause of the peer gives one long sample and not many.
type Probe struct {
	nonce  uint64
	sentAt time.Time
}

// Start returns the nonce for a ping that is sent now, or 0 while the previous one may still return.
func (p *Probe) Start(now time.Time, drawNonce func() uint64) uint64 {
	if p.nonce != 0 && now.Sub(p.sentAt) < pingTimeout {
		return 0
	}
	p.nonce, p.sentAt = drawNonce(), now
	return p.nonce
}

// Finish returns the round trip if nonce, which arrived at arrivedAt, is the outstanding one.
func (p *Probe) Finish(arrivedAt time.Time, nonce uint64) (roundTrip time.Duration, isValid bool) {
	if nonce == 0 || nonce != p.nonce {
		return 0, false
	}
	p.nonce = 0
	return arrivedAt.Sub(p.sentAt), true
}
