package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/transport"
	"github.com/quorate/quorate/internal/wait"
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
	// Serve uses a stream whose peer is manager index of managers. It returns when Receive fails. The stream is
	// closed when Serve returns or ctx ends. Calls for one index never overlap.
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
	for trust := config.Trust; ; {
		if trust = maintainEpoch(ctx, &config, trust); trust == nil || !saveTrust(ctx, &config, trust) {
			return
		}
	}
}

// maintainEpoch returns the chain that supersedes trust, or nil if ctx ends first.
func maintainEpoch(ctx context.Context, config *Config, trust *certificate.Trust) *certificate.Trust {
	epochCtx, endEpoch := context.WithCancelCause(ctx)
	defer endEpoch(nil)
	var group sync.WaitGroup
	for index := range certificate.ManagerCount {
		group.Go(func() {
			if handover := maintainStream(epochCtx, config, trust, index); handover != nil {
				endEpoch(handover)
			}
		})
	}
	group.Wait()
	if handover, ok := errors.AsType[*HandoverError](context.Cause(epochCtx)); ok {
		return handover.Trust
	}
	return nil
}

// maintainStream redials manager index until it shows a handover or ctx ends.
func maintainStream(ctx context.Context, config *Config, trust *certificate.Trust, index int) *HandoverError {
	managers := trust.Current()
	for backoff := minBackoff; ; backoff = min(2*backoff, maxBackoff) {
		stream, err := Dial(ctx, config.Network, config.Channel, config.GetKey(), trust, managers.Set().Managers[index])
		if handover, ok := errors.AsType[*HandoverError](err); ok {
			return handover
		}
		switch {
		case err == nil:
			openedAt := time.Now()
			stop := context.AfterFunc(ctx, stream.Close)
			config.Serve(ctx, managers, index, stream)
			stop()
			stream.Close()
			if time.Since(openedAt) >= maxBackoff {
				backoff = minBackoff
			}
		case ctx.Err() == nil:
			config.OnError(index, err)
		}
		if !sleepWithJitter(ctx, backoff) {
			return nil
		}
	}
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
	return wait.Sleep(ctx, limit/2+rand.N(limit/2)) == nil
}
