package link

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/transport"
)

// A worker tries each concentrator of a manager once, and then the manager itself. The manager signs the TLS handshake on
// every path, so an address needs no trust.

var errReferred = errors.New("the manager accepts this worker only through a concentrator")

// concentratorList holds what a dialer knows of its manager's concentrators.
type concentratorList struct {
	// untried holds those of addresses that the next dials use, from its end.
	addresses, untried []string
	failedDials        *rate.Limiter
	// rebalanceTimer, unless nil, closes the current connection.
	rebalanceTimer *time.Timer
}

// newConcentratorList returns nil unless channel is that of workers.
func newConcentratorList(channel transport.Channel) *concentratorList {
	if channel != transport.ChannelWorker {
		return nil
	}
	return &concentratorList{failedDials: rate.NewLimiter(rate.Every(failedDialInterval), MaxConcentrators)}
}

// setAddresses ignores the addresses beyond the limits.
func (l *concentratorList) setAddresses(addresses []string) {
	addresses = slices.DeleteFunc(slices.Clone(addresses[:min(len(addresses), MaxConcentrators)]),
		func(address string) bool { return len(address) > MaxAddressBytes })
	if !slices.Equal(addresses, l.addresses) {
		l.addresses = addresses
		l.startRound("")
	}
}

// startRound makes all addresses but excluded untried, in random order.
func (l *concentratorList) startRound(excluded string) {
	l.untried = slices.DeleteFunc(slices.Clone(l.addresses), func(address string) bool { return address == excluded })
	rand.Shuffle(len(l.untried), func(first, second int) { l.untried[first], l.untried[second] = l.untried[second], l.untried[first] })
}

func (l *concentratorList) canDial() bool { return len(l.untried) > 0 && l.failedDials.Tokens() >= 1 }

func (l *concentratorList) startRebalanceTimer(connection transport.Stream, maxLifetime time.Duration) {
	if len(l.addresses) > 0 {
		l.rebalanceTimer = time.AfterFunc(addJitter(maxLifetime), connection.Close)
	}
}

// stopRebalanceTimer is called when the connection has ended. l may be nil.
func (l *concentratorList) stopRebalanceTimer() {
	if l == nil || l.rebalanceTimer == nil {
		return
	}
	if !l.rebalanceTimer.Stop() {
		// The concentrator has not failed.
		l.startRound("")
	}
	l.rebalanceTimer = nil
}

// dialConcentratorOrManager makes the next attempt to connect to the manager at d.index.
func (d *dialer) dialConcentratorOrManager(ctx context.Context, sent greeting) (transport.Stream, error) {
	list := d.concentrators
	if list == nil {
		return d.dialDirectlyOrForwarded(ctx, sent)
	}
	if !list.canDial() {
		sent.hasTriedConcentrators = len(list.addresses) > 0
		stream, err := d.dialDirectlyOrForwarded(ctx, sent)
		list.startRound("")
		if err == nil {
			list.startRebalanceTimer(stream, maxFallbackLifetime)
		}
		if !errors.Is(err, errReferred) || !list.canDial() {
			return stream, err
		}
	}
	return d.dialConcentrator(ctx, sent)
}

func (d *dialer) dialConcentrator(ctx context.Context, sent greeting) (transport.Stream, error) {
	list := d.concentrators
	address := list.untried[len(list.untried)-1]
	server := &api.Manager{Address: address, SigningKey: sent.trust.Current().Set().Managers[d.index].SigningKey}
	stream, err := dialManager(transport.WithConcentratorDial(ctx, d.index), d.config.Network, d.config.Channel, d.key, sent, server)
	switch {
	case err == nil:
		// If the connection breaks, this concentrator may be frozen or cut off, and another dial would outlast the lease.
		list.startRound(address)
		list.startRebalanceTimer(stream, maxConcentratedLifetime)
	case !hasReachedManager(err):
		list.failedDials.Allow()
		list.untried = slices.DeleteFunc(list.untried, func(untried string) bool { return untried == address })
		err = fmt.Errorf("concentrator %s: %w", QuoteRemoteText(address), err)
	}
	return stream, err
}
