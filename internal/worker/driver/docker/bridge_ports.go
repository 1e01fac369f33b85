package docker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	"github.com/moby/moby/api/types/network"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// An engine with --iptables=false accepts interContainerOption, and does not enforce it. The agent therefore isolates each container
// itself, with no firewall: isolated ports exchange no frames, and a routing rule keeps the machine from forwarding between them.

const (
	// bridgeRulePriority follows the rule for the machine's own addresses, so that containers still reach their gateway.
	bridgeRulePriority = 1
	// firewallRemedy ends the error for a container that neither the engine nor the agent is known to isolate.
	firewallRemedy = "run the engine with its default bridge, --iptables and --ip-masq, or give the worker service networks"
)

// isolateContainer separates the container of t, whose command has not begun, from the others on its bridge.
func (d *Driver) isolateContainer(ctx context.Context, t *task) error {
	const linkIDLength = 12
	bridge := t.command.isolatedBridge
	link, err := netlink.LinkByName("br-" + bridge.ID[:min(len(bridge.ID), linkIDLength)])
	if err == nil {
		err = cmp.Or(isolatePorts(ctx, link), prohibitForwarding(bridge, link.Attrs().Name))
	}
	if err != nil {
		return d.requireEngineFirewall(ctx, t, err)
	}
	return nil
}

// requireEngineFirewall decides whether t may run although the agent cannot isolate its container, because of isolationError.
func (d *Driver) requireEngineFirewall(ctx context.Context, t *task, isolationError error) error {
	if err := d.checkEngineFirewall(ctx, t.EngineInstance); err != nil {
		return fmt.Errorf("the engine may lack a firewall (%w), and the worker cannot isolate the container (%w); %s", err, isolationError, firewallRemedy)
	}
	return nil
}

// isolatePorts covers all ports of bridge, because only an agent that sees the container's process could tell its port from the others.
func isolatePorts(ctx context.Context, bridge netlink.Link) error {
	isPort := func(link netlink.Link) bool { return link.Attrs().MasterIndex == bridge.Attrs().Index }
	links, err := netlink.LinkList()
	for errors.Is(err, netlink.ErrDumpInterrupted) && ctx.Err() == nil {
		links, err = netlink.LinkList()
	}
	if err != nil {
		return err
	}
	for _, link := range links {
		if !isPort(link) {
			continue
		}
		if err := netlink.LinkSetIsolated(link, true); err != nil {
			// Another container may have exited since the listing.
			current, lookupErr := netlink.LinkByIndex(link.Attrs().Index)
			if _, isRemoved := errors.AsType[netlink.LinkNotFoundError](lookupErr); !isRemoved && (lookupErr != nil || isPort(current)) {
				return err
			}
		}
	}
	return nil
}

func prohibitForwarding(bridge *network.Network, linkName string) error {
	for _, config := range bridge.IPAM.Config {
		rule := netlink.NewRule()
		rule.Priority, rule.IifName, rule.Type = bridgeRulePriority, linkName, unix.FR_ACT_PROHIBIT
		rule.Dst = &net.IPNet{IP: config.Subnet.Addr().AsSlice(), Mask: net.CIDRMask(config.Subnet.Bits(), config.Subnet.Addr().BitLen())}
		if err := netlink.RuleAdd(rule); err != nil && !errors.Is(err, unix.EEXIST) {
			return err
		}
	}
	return nil
}
