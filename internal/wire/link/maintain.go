package link

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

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
	// ListForwarders returns the managers that may carry the connection to the unreachable manager target. Optional.
	ListForwarders func(target int) []int
	// HasLateReplies reports whether recent replies of manager index were late, so that an overload may explain a silence. Optional.
	HasLateReplies func(index int) bool
	// HasTasks gives a restarted worker the short backoff of one that has had a stream, because the longer one would get it evicted.
	HasTasks bool
	// Concentrators holds what OnConcentrators or a join token has said. Maintain reads it only at its start. Optional.
	Concentrators ConcentratorHints
	// OnConcentrators reports, after each accepted greeting, the concentrators that a starting worker should dial instead of the manager
	// at managerAddress. There are none if the dialer is a worker, and has needed another path. Optional.
	OnConcentrators func(managerAddress string, addresses []string)
}

// Maintain keeps one stream open to each manager of the current set. It returns after ctx has ended and every
// callback has returned.
func Maintain(ctx context.Context, config Config) {
	if config.OnError == nil {
		config.OnError = func(int, error) {}
	}
	if config.OnConcentrators == nil {
		config.OnConcentrators = func(string, []string) {}
	}
	firstStream, recordStream := context.WithCancel(context.Background())
	defer recordStream()
	var dialers [certificate.ManagerCount]dialer
	for index, manager := range config.Trust.Current().Set().Managers {
		dialers[index] = dialer{
			config: &config, index: index, address: manager.Address, hasConnected: config.HasTasks, firstStream: firstStream, recordStream: recordStream,
			concentrators: newConcentratorList(config.Channel, config.Concentrators[manager.Address]),
		}
	}
	for trust := config.Trust; ; {
		if trust = maintainEpoch(ctx, &dialers, trust); trust == nil || !saveTrust(ctx, &config, trust) {
			break
		}
	}
	for index := range dialers {
		dialers[index].closeConnection()
		dialers[index].concentrators.closeSuccessor()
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
	// replacement is the greeted path for which a silent connection has been closed, until openStream takes it.
	replacement handshake
	// isForwarded is set if another manager carries connection.
	isForwarded bool
	// expiryTimer closes a connection that has outlived the epoch of its TLS handshake.
	expiryTimer *time.Timer
	outage      outage
	// forwardCount is the number of dials through a forwarder.
	forwardCount int
	// firstStream ends when any of the dialers calls recordStream.
	firstStream  context.Context
	recordStream context.CancelFunc
	// hasConnected is set by the first stream, or by Config.HasTasks.
	hasConnected bool
	// isServerOverloaded is what limitBackoff has concluded from the last dial.
	isServerOverloaded bool
	// concentrators is nil unless the dialer is a worker.
	concentrators *concentratorList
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
	d.connection, d.expiryTimer = nil, nil
	d.concentrators.recordConnectionEnd()
}

// maintainStream redials until ctx ends. It passes a *ReconfigurationError to endEpoch.
func (d *dialer) maintainStream(ctx context.Context, trust *certificate.Trust, endEpoch context.CancelCauseFunc) {
	defer func() {
		if stream := d.takeReplacement().stream; stream != nil {
			stream.Close()
		}
	}()
	for backoff := minBackoff; ; backoff *= 2 {
		err := d.openStream(ctx, trust)
		backoff = d.limitBackoff(backoff, err)
		isRestarting := false
		if err == nil {
			openedAt := time.Now()
			d.hasConnected = true
			d.recordStream()
			if end := d.serveStream(ctx, trust, endEpoch); end != nil {
				if ctx.Err() == nil {
					err = checkReconfigurations(trust, end.Reconfigurations)
				}
				if d.reportError(ctx, err, endEpoch); ctx.Err() != nil {
					return
				}
				// A concentrator begins its streams again on each new trunk.
				isRestarting = err == nil && end.NextEpoch == trust.Current().Epoch()
			}
			if time.Since(openedAt) >= maxBackoff {
				backoff = minBackoff
			}
		} else {
			d.reportError(ctx, err, endEpoch)
		}
		isReplaced := d.replacement.stream != nil
		if isReplaced || !isRestarting {
			d.closeConnection()
		}
		if ctx.Err() != nil || !isReplaced && !d.sleepBeforeDial(ctx, backoff) {
			d.closeConnection()
			return
		}
	}
}

func (d *dialer) reportError(ctx context.Context, err error, endEpoch context.CancelCauseFunc) {
	if reconfiguration, ok := errors.AsType[*ReconfigurationError](err); ok {
		endEpoch(reconfiguration)
	} else if err != nil && ctx.Err() == nil && !errors.Is(err, errNoPathDue) {
		d.config.OnError(d.index, err)
	}
}

// createGreeting returns a greeting that stores the concentrators of the Welcome in listedAddresses.
func (d *dialer) createGreeting(trust *certificate.Trust, listedAddresses *[]string) greeting {
	return greeting{trust: trust, supportsRebinding: true, concentrators: d.concentrators, listedAddresses: listedAddresses}
}

// openConnection sets d.connection to a new one, on which the manager has accepted the greeting.
func (d *dialer) openConnection(ctx context.Context, trust *certificate.Trust) error {
	manager, path := trust.Current().Set().Managers[d.index], d.takeReplacement()
	if path.stream == nil {
		if d.concentrators != nil && d.address != manager.Address {
			// The concentrators belong to the manager that this one has replaced.
			d.concentrators.closeSuccessor()
			d.concentrators, d.outage = newConcentratorList(d.config.Channel, nil), outage{}
		}
		d.address, d.key = manager.Address, d.config.GetKey()
		path = d.dialAnyPath(ctx, trust)
	}
	if d.connection, d.isForwarded = path.stream, path.isForwarded; path.err == nil && d.concentrators.hasAddresses() {
		d.concentrators.closeSuccessor()
		d.startRebalancing(ctx, path, manager)
	}
	return path.err
}

// openStream greets the manager on the kept connection, or on a new one.
func (d *dialer) openStream(ctx context.Context, trust *certificate.Trust) (err error) {
	if d.connection == nil {
		return d.openConnection(ctx, trust)
	}
	var addresses []string
	managers, sent := trust.Current(), d.createGreeting(trust, &addresses)
	defer func() {
		if err == nil {
			d.config.OnConcentrators(d.address, d.concentrators.selectHints(addresses))
		}
	}()
	peerKey := d.connection.PeerKey()
	hasCurrentKey := bytes.Equal(peerKey[:], managers.Set().Managers[d.index].SigningKey)
	if d.expiryTimer == nil && !hasCurrentKey {
		d.expiryTimer = time.AfterFunc(addJitter(maxReboundLifetime), d.connection.Close)
	}
	// A referral would cost the kept connection.
	sent.hasTriedConcentrators = true
	d.connection.Send(&streampb.EpochEnd{NextEpoch: managers.Epoch()})
	return sent.greetManager(ctx, d.connection, func(welcome *streampb.Welcome) error {
		if hasCurrentKey {
			return nil
		}
		return verifyKeyBinding(d.connection, managers, d.index, welcome.KeyBinding)
	})
}

// serveStream calls Config.Serve. It returns the manager's streampb.EpochEnd if the connection can carry another stream.
func (d *dialer) serveStream(ctx context.Context, trust *certificate.Trust, endEpoch context.CancelCauseFunc) *streampb.EpochEnd {
	// Close may be called after this function has returned, so it reads a copy of the dialer.
	dialerCopy := *d
	stream := &dialerStream{
		epochStream:         epochStream{Stream: d.connection},
		isForwarded:         d.isForwarded,
		isUsableInNextEpoch: func() bool { return dialerCopy.isUsableIn(getNextTrust(ctx)) },
	}
	interrupt := sync.OnceFunc(func() {
		if stream.isUsableInNextEpoch() {
			stream.beginEnding(nil, epochEndTimeout)
		} else {
			d.connection.Close()
		}
	})
	stop := context.AfterFunc(ctx, interrupt)
	stopWatching := d.watchSilence(trust, func(err error) { d.reportError(ctx, err, endEpoch) })
	err := panics.Call(func() error {
		d.config.Serve(ctx, trust.Current(), d.index, stream)
		return nil
	})
	if stopWatching(); err != nil {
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
