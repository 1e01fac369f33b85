package docker

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strconv"

	"github.com/moby/moby/api/types/network"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// An engine with --iptables=false accepts interContainerOption, and does not enforce it. The agent then isolates the bridge itself, with
// no firewall: isolated ports exchange no frames, and a routing rule keeps the machine from forwarding between them.

const (
	// bridgeRulePriority follows the rule for the machine's own addresses, so that containers still reach their gateway.
	bridgeRulePriority = 1
	// firewallRemedy ends the error for a container that neither the engine nor the agent is known to isolate.
	firewallRemedy = "run the engine with its default bridge, --iptables and --ip-masq, or give the worker service networks"
)

// provesFirewall reports whether the options of bridge, which has inherited them, show that the engine manages firewall rules. The engine's
// API has no such field, but --iptables=false turns off --ip-masq.
func provesFirewall(bridge network.Network) bool { return bridge.Options[masqueradeOption] == "true" }

// isolateContainer separates the container of the process with pid from the others on bridge. Its command has not begun.
func (d *Driver) isolateContainer(bridge *network.Network, pid int) error {
	const linkIDLength = 12
	link, err := netlink.LinkByName("br-" + bridge.ID[:min(len(bridge.ID), linkIDLength)])
	if err == nil {
		err = cmp.Or(d.isolatePort(link, pid), prohibitForwarding(bridge, link.Attrs().Name))
	}
	if err != nil {
		return fmt.Errorf("the engine may lack a firewall, and the worker cannot isolate the container itself (%w); %s", err, firewallRemedy)
	}
	return nil
}

func (d *Driver) isolatePort(bridge netlink.Link, pid int) error {
	opened, err := namespace.Open(filepath.Join(d.config.procDirectory, strconv.Itoa(pid), "ns/net"))
	if err != nil {
		return err
	}
	defer opened.Close()
	handle, err := opened.OpenNetlink()
	if err != nil {
		return err
	}
	defer handle.Close()
	inner, err := handle.LinkByName("eth0")
	if err != nil {
		return err
	}
	port, err := netlink.LinkByIndex(inner.Attrs().ParentIndex)
	if err != nil {
		return err
	}
	if port.Attrs().MasterIndex != bridge.Attrs().Index {
		return fmt.Errorf("link %s is no port of %s", port.Attrs().Name, bridge.Attrs().Name)
	}
	return netlink.LinkSetIsolated(port, true)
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
