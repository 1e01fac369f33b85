package link

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/transport"
)

// The manager signs the TLS handshake on every path, so the address of a concentrator needs no trust.

var errReferred = errors.New("the manager accepts this worker only through a concentrator")

// concentratorList holds what a dialer knows of its manager's concentrators.
type concentratorList struct {
	// untried holds those of addresses that the next dials use, from its end.
	addresses, untried []string
	failedDials        *rate.Limiter
	// areHints is set while addresses is from Config.Concentrators, and isBypassed if the last stream has used another path.
	areHints, isBypassed bool
	// stopRebalancing, unless nil, ends the goroutine of startRebalancing. It returns the handshake for which that has closed the connection, if any.
	stopRebalancing func() handshake
	// successor is that handshake until the next search takes it. Its stream is nil otherwise.
	successor handshake
}

// newConcentratorList returns nil unless channel is that of workers.
func newConcentratorList(channel transport.Channel, hints []string) *concentratorList {
	if channel != transport.ChannelWorker {
		return nil
	}
	l := &concentratorList{failedDials: rate.NewLimiter(rate.Every(failedDialInterval), MaxConcentrators)}
	l.setAddresses(hints)
	l.areHints = l.hasAddresses()
	return l
}

// selectHints returns the argument of Config.OnConcentrators for a Welcome with addresses. l may be nil.
func (l *concentratorList) selectHints(addresses []string) []string {
	if l != nil && l.isBypassed {
		return nil
	}
	return addresses
}

// setAddresses ignores the addresses beyond the limits.
func (l *concentratorList) setAddresses(addresses []string) {
	addresses, l.areHints = limitAddresses(addresses), false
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

// hasAddresses, hasHints and canDial accept a nil list.
func (l *concentratorList) hasAddresses() bool { return l != nil && len(l.addresses) > 0 }

func (l *concentratorList) hasHints() bool { return l != nil && l.areHints }

func (l *concentratorList) canDial() bool {
	return l != nil && len(l.untried) > 0 && l.failedDials.Tokens() >= 1
}

func (l *concentratorList) takeUntried() string {
	last := len(l.untried) - 1
	address := l.untried[last]
	l.untried = l.untried[:last]
	return address
}

// recordConnectionEnd keeps the handshake for which the connection was closed, for the next search. l may be nil.
func (l *concentratorList) recordConnectionEnd() {
	if l != nil && l.stopRebalancing != nil {
		l.successor, l.stopRebalancing = l.stopRebalancing(), nil
	}
}

// takeSuccessor accepts a nil list.
func (l *concentratorList) takeSuccessor() (successor handshake) {
	if l != nil {
		successor, l.successor = l.successor, handshake{}
	}
	return successor
}

// closeSuccessor accepts a nil list.
func (l *concentratorList) closeSuccessor() {
	if stream := l.takeSuccessor().stream; stream != nil {
		stream.Close()
	}
}

// startRebalancing spreads the fleet over the concentrators that have returned, or were only slow. From time to time it dials one at
// random, and closes the connection on path only if manager has signed that handshake, which then carries the next stream.
func (d *dialer) startRebalancing(ctx context.Context, path handshake, manager *api.Manager) {
	addresses, failedDials, selected := d.concentrators.addresses, d.concentrators.failedDials, make(chan handshake, 1)
	openedAt := time.Now()
	getInterval := func() time.Duration {
		if path.concentrator != "" {
			return maxConcentratedLifetime
		}
		return min(max(time.Since(openedAt)/2, minFallbackLifetime), maxFallbackLifetime)
	}
	// The connection can outlive the epoch of ctx.
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	d.concentrators.stopRebalancing = func() handshake {
		cancel()
		return <-selected
	}
	go func() {
		defer close(selected)
		for sleepWithJitter(ctx, getInterval()) {
			if failedDials.Tokens() < 1 {
				continue
			}
			address := addresses[rand.N(len(addresses))]
			dialCtx, cancelDial := context.WithTimeout(ctx, dialTimeout)
			probe, err := d.dialConcentrator(dialCtx, address)
			if cancelDial(); err == nil && isSignedBy(probe, manager) {
				selected <- handshake{concentrator: address, stream: probe}
				path.stream.Close()
				return
			} else if err == nil {
				probe.Close()
			}
			failedDials.Allow()
		}
	}()
}

// closeProbe reports whether manager has signed the handshake of probe.
func closeProbe(probe transport.Stream, manager *api.Manager) bool {
	defer probe.Close()
	return isSignedBy(probe, manager)
}

func isSignedBy(stream transport.Stream, manager *api.Manager) bool {
	peerKey := stream.PeerKey()
	return bytes.Equal(peerKey[:], manager.SigningKey)
}
