package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Config configures Maintain. The callbacks of different manager indexes run concurrently.
type Config struct {
	Network transport.Network
	Channel transport.Channel
	// GetKey returns the dialer's identity.
	GetKey func() *certificate.PrivateKey
	// Trust is the pinned chain to start from.
	Trust *certificate.Trust
	// SaveTrust persists a longer chain. It is called after every Serve of the old epoch has returned, and is
	// retried until it succeeds before the new managers are dialed. Optional.
	SaveTrust func(*certificate.Trust) error
	// Serve uses a stream whose peer is manager index of managers. It returns when Receive fails. The stream ends
	// when Serve returns or ctx ends. Calls for one index never overlap.
	Serve func(ctx context.Context, managers *certificate.Managers, index int, stream transport.Stream)
	// OnError reports why manager index of the current set has no stream. A failure of SaveTrust is reported for
	// every index. Optional.
	OnError func(index int, err error)
}

// Maintain keeps one stream open to each manager of the current set. It returns after ctx has ended and every
// callback has returned.
func Maintain(ctx context.Context, config Config) {
	if config.OnError == nil {
		config.OnError = func(int, error) {}
	}
	var dialers [certificate.ManagerCount]dialer
	for index := range dialers {
		dialers[index] = dialer{config: &config, index: index, failedReferrals: newFailedReferralLimiter()}
	}
	for trust := config.Trust; ; {
		if trust = maintainEpoch(ctx, &dialers, trust); trust == nil || !saveTrust(ctx, &config, trust) {
			break
		}
	}
	for index := range dialers {
		dialers[index].closeConnection()
	}
}

// maintainEpoch returns the chain that supersedes trust, or nil if ctx ends first.
func maintainEpoch(ctx context.Context, dialers *[certificate.ManagerCount]dialer, trust *certificate.Trust) *certificate.Trust {
	epochCtx, endEpoch := context.WithCancelCause(ctx)
	defer endEpoch(nil)
	keptCount := 0
	for index := range dialers {
		if d := &dialers[index]; d.isUsableIn(trust) && d.key.Public() == d.config.GetKey().Public() {
			keptCount++
		} else {
			d.closeConnection()
		}
	}
	var group sync.WaitGroup
	for index := range dialers {
		group.Go(func() {
			d := &dialers[index]
			// The survivors suffice for a lease, and the new manager has its peers to connect to first.
			if d.connection == nil && keptCount >= certificate.Quorum && d.config.Channel == transport.ChannelWorker &&
				wait.Sleep(epochCtx, minNewManagerDialDelay+rand.N(maxNewManagerDialDelay-minNewManagerDialDelay)) != nil {
				return
			}
			d.maintainStream(epochCtx, trust, endEpoch)
		})
	}
	group.Wait()
	return getNextTrust(epochCtx)
}

// getNextTrust returns the chain whose reconfiguration has ended epochCtx, or nil.
func getNextTrust(epochCtx context.Context) *certificate.Trust {
	if reconfiguration, ok := errors.AsType[*ReconfigurationError](context.Cause(epochCtx)); ok {
		return reconfiguration.Trust
	}
	return nil
}

// dialer holds the connection to the manager at index, across epochs.
type dialer struct {
	config *Config
	index  int
	// connection is nil, or was opened to address with key.
	connection transport.Stream
	address    string
	key        *certificate.PrivateKey
	// verifiedEpoch is the last epoch in which the peer of connection has proved that it speaks for the manager.
	verifiedEpoch uint64
	// isReferred is set if that peer is a concentrator.
	isReferred bool
	// expiryTimer closes connection at expiresAt, if it rests on a referral or has outlived the epoch of its TLS handshake.
	expiryTimer *time.Timer
	expiresAt   time.Time

	// referral is the manager's last one, or nil.
	referral        *referral
	failedReferrals *rate.Limiter
}

// limitLifetime closes the connection at expiresAt, unless it expires earlier.
func (d *dialer) limitLifetime(expiresAt time.Time) {
	switch {
	case d.expiryTimer == nil:
		d.expiryTimer, d.expiresAt = time.AfterFunc(time.Until(expiresAt), d.connection.Close), expiresAt
	case expiresAt.Before(d.expiresAt):
		d.expiryTimer.Reset(time.Until(expiresAt))
		d.expiresAt = expiresAt
	}
}

func (d *dialer) isUsableIn(trust *certificate.Trust) bool {
	return d.connection != nil && trust != nil && trust.Current().Set().Managers[d.index].Address == d.address
}

func (d *dialer) closeConnection() {
	if d.connection != nil {
		d.connection.Close()
	}
	if d.expiryTimer != nil {
		d.expiryTimer.Stop()
	}
	d.connection, d.expiryTimer, d.isReferred = nil, nil, false
}

// maintainStream redials until ctx ends. It passes a *ReconfigurationError to endEpoch.
func (d *dialer) maintainStream(ctx context.Context, trust *certificate.Trust, endEpoch context.CancelCauseFunc) {
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		keepsConnection := false
		err := d.openStream(ctx, trust)
		if err == nil {
			openedAt := time.Now()
			if end := d.serveStream(ctx, trust.Current()); end != nil {
				if ctx.Err() == nil {
					err = checkReconfigurations(trust, end.Reconfigurations)
				}
				if d.reportError(ctx, err, endEpoch); ctx.Err() != nil {
					return
				}
				// A concentrator restarts its streams when its manager has restarted.
				keepsConnection = d.isReferred && err == nil
			}
			if time.Since(openedAt) >= maxBackoff {
				backoff = minBackoff
			}
		} else {
			d.reportError(ctx, err, endEpoch)
		}
		if !keepsConnection {
			d.closeConnection()
		}
		if !sleepWithJitter(ctx, backoff) {
			return
		}
	}
}

func (d *dialer) reportError(ctx context.Context, err error, endEpoch context.CancelCauseFunc) {
	if reconfiguration, ok := errors.AsType[*ReconfigurationError](err); ok {
		endEpoch(reconfiguration)
	} else if err != nil && ctx.Err() == nil {
		d.config.OnError(d.index, err)
	}
}

// openStream greets the manager on the kept connection, or on a new one.
func (d *dialer) openStream(ctx context.Context, trust *certificate.Trust) (err error) {
	if d.connection == nil {
		err = d.openConnection(ctx, trust)
	} else {
		err = d.repeatGreeting(ctx, trust)
	}
	d.verifiedEpoch = trust.Current().Epoch()
	return err
}

// openConnection dials the manager, or a concentrator that the manager names or has named.
func (d *dialer) openConnection(ctx context.Context, trust *certificate.Trust) (err error) {
	manager := trust.Current().Set().Managers[d.index]
	d.address, d.key = manager.Address, d.config.GetKey()
	if !d.referral.isUsableIn(trust) {
		sent := greeting{trust: trust, supportsRebinding: true, supportsReferral: d.config.Channel == transport.ChannelWorker}
		d.connection, err = dialManager(ctx, d.config.Network, d.config.Channel, d.key, sent, manager)
		received, isReferral := errors.AsType[*referral](err)
		if !isReferral {
			return err
		}
		received.epoch = trust.Current().Epoch()
		d.referral = received
	}
	return d.followReferral(ctx, trust)
}

// repeatGreeting opens the next stream of the kept connection.
func (d *dialer) repeatGreeting(ctx context.Context, trust *certificate.Trust) error {
	managers := trust.Current()
	isNewEpoch := managers.Epoch() != d.verifiedEpoch
	if isNewEpoch {
		d.limitLifetime(time.Now().Add(addJitter(maxReboundLifetime)))
	}
	d.connection.Send(&streampb.EpochEnd{NextEpoch: managers.Epoch()})
	return greeting{trust: trust, supportsRebinding: true}.greetManager(ctx, d.connection, func(welcome *streampb.Welcome) error {
		if !isNewEpoch {
			return nil
		}
		return verifyKeyBinding(d.connection, managers, d.index, welcome.KeyBinding)
	})
}

// serveStream calls Config.Serve. It returns the manager's streampb.EpochEnd if the connection can carry another stream.
func (d *dialer) serveStream(ctx context.Context, managers *certificate.Managers) *streampb.EpochEnd {
	stream := &epochStream{Stream: d.connection}
	interrupt := sync.OnceFunc(func() {
		if d.isUsableIn(getNextTrust(ctx)) {
			stream.beginEnding(nil, epochEndTimeout)
		} else {
			d.connection.Close()
		}
	})
	stop := context.AfterFunc(ctx, interrupt)
	err := panics.Call(func() error {
		d.config.Serve(ctx, managers, d.index, stream)
		return nil
	})
	if err != nil {
		d.config.OnError(d.index, err)
	}
	if !stop() {
		interrupt()
	}
	return stream.releaseConnection()
}

// saveTrust reports whether it saved trust before ctx ended.
func saveTrust(ctx context.Context, config *Config, trust *certificate.Trust) bool {
	for config.SaveTrust != nil {
		err := config.SaveTrust(trust)
		if err == nil {
			break
		}
		for index := range certificate.ManagerCount {
			config.OnError(index, fmt.Errorf("save the manager set of epoch %d: %w", trust.Current().Epoch(), err))
		}
		if !sleepWithJitter(ctx, maxBackoff) {
			return false
		}
	}
	return ctx.Err() == nil
}

// sleepWithJitter sleeps between half of limit and limit, and reports whether ctx is still live.
func sleepWithJitter(ctx context.Context, limit time.Duration) bool {
	return wait.Sleep(ctx, addJitter(limit)) == nil
}

func addJitter(limit time.Duration) time.Duration { return limit/2 + rand.N(limit/2) }
