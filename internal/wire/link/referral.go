package link

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A manager with concentrators responds to a worker's Hello with their addresses and keys. That referral arrives on a
// stream that is bound to the manager's key, so whatever a named concentrator says counts as said by that manager.

// referral is the error with which a greeting ends if the Welcome names concentrators.
type referral struct {
	// candidates is in random order. The first is in use, and those that have failed are removed.
	candidates []candidate
	epoch      uint64
	expiresAt  time.Time
}

type candidate struct {
	address string
	key     certificate.PublicKey
}

// Error implements error.
func (*referral) Error() string { return "referred to the manager's concentrators" }

// newReferral returns a *referral, or why concentrators is invalid.
func newReferral(concentrators []*streampb.Concentrator) error {
	if len(concentrators) > MaxConcentrators {
		return fmt.Errorf("the referral names %d concentrators, limit %d", len(concentrators), MaxConcentrators)
	}
	created := &referral{expiresAt: time.Now().Add(addJitter(maxReferralLifetime))}
	for _, index := range rand.Perm(len(concentrators)) {
		address, key := concentrators[index].Address, concentrators[index].Key
		if len(address) > MaxAddressBytes || len(key) != len(certificate.PublicKey{}) {
			return fmt.Errorf("the referral has an address of %d bytes and a key of %d bytes, which is invalid", len(address), len(key))
		}
		created.candidates = append(created.candidates, candidate{address, certificate.PublicKey(key)})
	}
	return created
}

func (r *referral) isUsableIn(trust *certificate.Trust) bool {
	return r != nil && len(r.candidates) > 0 && r.epoch == trust.Current().Epoch() && time.Now().Before(r.expiresAt)
}

// newFailedReferralLimiter bounds the connections that a faulty manager can make each worker open to a third party.
func newFailedReferralLimiter() *rate.Limiter {
	return rate.NewLimiter(rate.Every(failedReferralInterval), failedReferralBurst)
}

// followReferral connects to the first candidate of the dialer's referral, and removes that candidate if it fails.
func (d *dialer) followReferral(ctx context.Context, trust *certificate.Trust) error {
	next := d.referral.candidates[0]
	connection, err := d.dialConcentrator(ctx, trust, next)
	if err != nil {
		d.referral.candidates = d.referral.candidates[1:]
		return fmt.Errorf("concentrator %s: %w", QuoteRemoteText(next.address), err)
	}
	d.connection, d.isReferred = connection, true
	d.limitLifetime(d.referral.expiresAt)
	return nil
}

func (d *dialer) dialConcentrator(ctx context.Context, trust *certificate.Trust, target candidate) (transport.Stream, error) {
	dialContext := transport.WithConcentrator(ctx, d.index)
	connection, err := dialWithTimeout(dialContext, d.config.Network, target.address, transport.ChannelWorker, d.key)
	if err != nil {
		_ = wait.Sleep(ctx, d.failedReferrals.Reserve().Delay())
		// The error repeats the address, which is the manager's text.
		return nil, fmt.Errorf("dial: %s", QuoteRemoteText(err.Error()))
	}
	err = greeting{trust: trust, supportsRebinding: true}.greetManager(ctx, connection, func(*streampb.Welcome) error {
		if connection.PeerKey() != target.key {
			return fmt.Errorf("the server has key %s, and the manager has named %s", connection.PeerKey(), target.key)
		}
		return nil
	})
	if err != nil {
		connection.Close()
		return nil, err
	}
	return connection, nil
}
