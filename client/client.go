// Package client is the Go client of a Quorate cluster. It talks to all four managers and trusts no single one.
//
// A command has exactly one Outcome. It is applied or rejected only on proof that three managers certified its result.
// The commands of one Client apply in the order of the calls to Submit or Execute. A read reflects every command
// that was acknowledged, to any client, before the read began, or it is refused.
package client

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// Client is a connection to the managers of one cluster. It is safe for concurrent use.
type Client struct {
	settings
	key        *certificate.PrivateKey
	configPath string

	// ctx ends with Close, which then waits for goroutines.
	ctx        context.Context
	cancel     context.CancelCauseFunc
	goroutines sync.WaitGroup

	checkpoints checkpointCache
	// receiptMutex serializes the verification of receipts, so that the copies from other managers find their
	// commands resolved. It is taken before mutex.
	receiptMutex sync.Mutex
	// preferredManager is the index of the manager that reads ask for large results.
	preferredManager atomic.Int32
	// bypassSlots has an element for each second stream to a manager.
	bypassSlots chan struct{}
	// sendSignal and lookupSignal wake runSendLoop and runLookups.
	sendSignal, lookupSignal wait.Signal

	// mutex guards the fields below, and the mutable fields of every epoch, connection and Pending.
	mutex sync.Mutex
	epoch *epoch
	// changed is closed and replaced whenever the epoch, a connection or a manager's readiness changes.
	changed       chan struct{}
	lastRequestID uint64
	outbox        outbox
	// concentrators is what the managers have listed in their greetings, for join tokens.
	concentrators link.ConcentratorHints
}

// Dial starts to connect to the managers of config, and returns once their host names are resolved, the
// lookups have failed or ctx has ended. Commands and reads wait for the connections. The client outlives ctx: release it
// with Close.
func Dial(ctx context.Context, config Config, options ...Option) (*Client, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("client config: %w", err)
	}
	settings, err := newSettings(options)
	if err != nil {
		return nil, err
	}
	c := &Client{
		settings:      settings,
		key:           config.Key,
		configPath:    config.Path,
		bypassSlots:   make(chan struct{}, maxBypassStreams),
		sendSignal:    wait.NewSignal(),
		lookupSignal:  wait.NewSignal(),
		changed:       make(chan struct{}),
		outbox:        outbox{inFlight: map[certificate.Hash]*Pending{}},
		concentrators: link.ConcentratorHints{},
	}
	c.ctx, c.cancel = context.WithCancelCause(context.WithoutCancel(ctx))
	c.epoch = newEpoch(c.ctx, config.Trust)
	c.goroutines.Go(c.runSendLoop)
	c.goroutines.Go(c.runLookups)
	c.goroutines.Go(func() {
		link.Maintain(c.ctx, link.Config{
			Network:         handshakeRecorder{c.network, c},
			Channel:         transport.ChannelClient,
			GetKey:          func() *certificate.PrivateKey { return c.key },
			Trust:           config.Trust,
			SaveTrust:       c.enterEpoch,
			Serve:           c.serveStream,
			OnError:         c.recordDialError,
			OnConcentrators: c.recordConcentrators,
		})
	})
	link.WaitForAddresses(ctx, c.network, config.Trust.Current().Set().Managers...)
	return c, nil
}

// Close ends all streams. Commands that were not sent are refused, and those without a receipt end as unknown.
// It returns nil, and may be called repeatedly.
func (c *Client) Close() error {
	c.cancel(ErrClosed)
	c.goroutines.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.refuseQueued(len(c.outbox.queue), ErrClosed)
	c.abandonSession(ErrClosed)
	return nil
}

// Trust returns the trust chain with every reconfiguration that the client has verified.
func (c *Client) Trust() *certificate.Trust { return c.getEpoch().trust }

func (c *Client) getEpoch() *epoch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.epoch
}

// enterEpoch switches to the newest set of trust. A config file may be read-only, so a failed save is only logged:
// the next process follows the reconfiguration again.
func (c *Client) enterEpoch(trust *certificate.Trust) error {
	if c.configPath != "" {
		if err := saveTrust(c.configPath, trust); err != nil {
			c.logger.Warn("cannot save the new manager set", "path", c.configPath, "epoch", trust.Current().Epoch(), "error", err)
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.epoch.end(errEpochEnded)
	c.epoch = newEpoch(c.ctx, trust)
	c.notifyChanged()
	return nil
}

// notifyChanged requires mutex.
func (c *Client) notifyChanged() {
	close(c.changed)
	c.changed = make(chan struct{})
	c.wakeSendLoop()
}

// waitUntil evaluates condition under mutex after every change, until it holds, ctx ends or the client is closed.
func (c *Client) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		c.mutex.Lock()
		holds, changed := condition(), c.changed
		c.mutex.Unlock()
		if holds {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-c.ctx.Done():
			return ErrClosed
		}
	}
}
