package component

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/netem"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/trace"
	"github.com/quorate/quorate/internal/wire/transport"
)

// linkKey identifies a link. Every connection is dialed to a manager. Its endpoints hold manager numbers, not indexes.
type linkKey struct {
	from, to trace.Endpoint
}

// NewNetwork returns the network as endpoint sees it, with the plan's delays and the partitions in force.
func (p *Process) NewNetwork(endpoint trace.Endpoint) transport.Network {
	return transport.NewNetwork(func(ctx context.Context, address string) (net.Conn, error) {
		link, err := p.findLink(endpoint, address)
		if err != nil {
			return nil, err
		}
		if link == nil {
			return (&net.Dialer{}).DialContext(ctx, "tcp", address)
		}
		return link.Dial(ctx, address)
	})
}

// getManagerEndpoint returns the endpoint of manager number, which is in the region of index.
func (p *Process) getManagerEndpoint(number, index int) trace.Endpoint {
	endpoint := p.Plan.Fleet.GetManagerEndpoint(index)
	endpoint.Manager = number
	return endpoint
}

// findLink returns nil if the connection needs no emulation.
func (p *Process) findLink(from trace.Endpoint, address string) (*netem.Link, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	number := slices.Index(p.Plan.ManagerAddresses, address)
	if concentrator := slices.Index(p.Plan.ConcentratorAddresses, address); concentrator >= 0 {
		number = plan.GetConcentratorOwner(concentrator)
	}
	if number < 0 {
		return nil, fmt.Errorf("address %s is not a manager or concentrator of the plan", address)
	}
	index, isSpare := p.conditions.SpareIndexes[number]
	if !isSpare {
		index = number
	}
	key := linkKey{from: from, to: p.getManagerEndpoint(number, index)}
	var roundTrip time.Duration
	if p.Plan.AddDelay {
		roundTrip = p.Plan.Fleet.GetRoundTrip(from.Region, key.to.Region)
	}
	mayBlock := p.IsSupervised && p.Plan.BlocksLinks && (!p.Plan.UsesPackets || !from.IsManager)
	if p.links[key] == nil && (roundTrip > 0 || mayBlock) {
		link, err := p.emulator.NewLink(roundTrip)
		if err != nil {
			return nil, err
		}
		link.SetBlocked(p.isBlocked(key))
		p.links[key] = link
	}
	return p.links[key], nil
}

// isBlocked reports whether a partition crosses the link, or its dialer is paused inside a process that is not.
func (p *Process) isBlocked(key linkKey) bool {
	return p.conditions.IsPartitioned(key.from, key.to) || !key.from.IsManager && p.conditions.HasFault(trace.ActionPause, key.from)
}
