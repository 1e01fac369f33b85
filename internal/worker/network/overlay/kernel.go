package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"github.com/google/renameio/v2"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/overlay/resolver"
)

// CheckRequirements says why this process cannot run a Router, if it cannot.
func CheckRequirements() error {
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil {
		return fmt.Errorf("read the worker's capabilities: %w", err)
	}
	if capabilities[0].Effective&(1<<unix.CAP_NET_ADMIN) == 0 {
		return errors.New("networks and ingress ports need a worker that is root or has CAP_NET_ADMIN")
	}
	for _, program := range []string{"nft", "iptables"} {
		if _, err := exec.LookPath(program); err != nil {
			return fmt.Errorf("networks and ingress ports need nftables and iptables on the worker: %w", err)
		}
	}
	return nil
}

// kernel writes the state that outlives the agent, and remembers it so that it can skip what has not changed.
type kernel struct {
	engine    Engine
	files     resolver.Files
	logger    *slog.Logger
	isRemoved bool

	// resyncedAt is when everything was last written. It is zero after a failure.
	resyncedAt    time.Time
	subnet        Subnet
	tunnel        tunnel
	rules         string
	names         *resolver.Table
	plan          rulesPlan
	occupiedPorts []ingressPort
	// hairpinPorts is keyed by interface index.
	hairpinPorts map[int]bool
}

func (k *kernel) isResyncDue() bool { return time.Since(k.resyncedAt) >= resyncInterval }

func (k *kernel) applyInputs(ctx context.Context, in *inputs) (err error) {
	subnet := in.findSubnet()
	if k.isRemoved || !subnet.IsValid() {
		return nil
	}
	defer func() {
		if err != nil {
			k.resyncedAt = time.Time{}
		}
	}()
	if subnet != k.subnet || k.isResyncDue() {
		k.resyncedAt, k.subnet, k.tunnel, k.rules, k.names = time.Now(), subnet, tunnel{subnet: subnet}, "", nil
		if err := k.ensureSubnet(ctx); err != nil {
			return err
		}
	}
	peers, err := k.tunnel.planPeers(in)
	if err != nil {
		return err
	}
	plan := in.planRules(subnet)
	plan.HasTunnel, plan.Workers = len(peers) > 0 || k.tunnel.link != nil, sortAddresses(slices.Collect(maps.Values(peers)))
	// The rules come first: they guard the tunnel, and a name must not resolve before its address is translated.
	if err := k.writeRules(ctx, plan); err != nil {
		return err
	}
	return errors.Join(k.tunnel.setPeers(peers), k.writeNames(in.planNames()))
}

func (k *kernel) getSubnetPath() string { return filepath.Join(string(k.files), "subnet") }

// loadSubnet returns the subnet for which anything may have been created, or an invalid one.
func (k *kernel) loadSubnet() (subnet Subnet, _ error) {
	text, err := os.ReadFile(k.getSubnetPath())
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = subnet.UnmarshalText(text)
	}
	return subnet, err
}

func (k *kernel) ensureSubnet(ctx context.Context) error {
	stored, err := k.loadSubnet()
	if err == nil && stored != k.subnet {
		if err = errors.Join(k.removeSubnet(ctx), os.MkdirAll(string(k.files), 0o700)); err == nil {
			err = renameio.WriteFile(k.getSubnetPath(), []byte(k.subnet.String()), 0o600)
		}
	}
	if err == nil {
		err = k.engine.EnsureBridge(ctx, k.subnet)
	}
	if err != nil {
		return fmt.Errorf("set up subnet %s: %w", k.subnet, err)
	}
	return errors.Join(enableSysctl("bridge/bridge-nf-call-iptables"), enableLoopbackRouting(k.subnet.GetName()), setPermitRules(ctx, k.subnet, true))
}

// enableHairpin lets the bridge return a packet to its sender, so that a task can reach itself through its service's
// address.
func (k *kernel) enableHairpin() error {
	bridge, err := netlink.LinkByName(k.subnet.GetName())
	if err != nil {
		return fmt.Errorf("bridge %s: %w", k.subnet.GetName(), err)
	}
	links, err := repeatInterruptedDump(netlink.LinkList)
	ports := map[int]bool{}
	for _, link := range links {
		if port := link.Attrs(); port.MasterIndex == bridge.Attrs().Index {
			// This fails only for the port of a container that has just exited.
			ports[port.Index] = k.hairpinPorts[port.Index] || netlink.LinkSetHairpin(link, true) == nil
		}
	}
	k.hairpinPorts = ports
	return err
}

// repeatInterruptedDump calls dump until no concurrent change interrupts it.
func repeatInterruptedDump[T any](dump func() (T, error)) (result T, err error) {
	for range maxDumpAttempts {
		if result, err = dump(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return result, err
}

func enableSysctl(name string) error {
	path := "/proc/sys/net/" + name
	if value, _ := os.ReadFile(path); string(value) == "1\n" {
		return nil
	}
	return os.WriteFile(path, []byte("1"), 0)
}

func enableLoopbackRouting(device string) error {
	return enableSysctl("ipv4/conf/" + device + "/route_localnet")
}

func (k *kernel) writeRules(ctx context.Context, plan *rulesPlan) error {
	occupiedPorts, err := plan.removeOccupiedPorts()
	if err != nil {
		return err
	}
	for _, port := range occupiedPorts {
		if !slices.Contains(k.occupiedPorts, port) {
			k.logger.Warn("an ingress port is not served here, because a process of this machine listens on it", "port", port.Number, "protocol", port.Protocol)
		}
	}
	k.occupiedPorts = occupiedPorts
	rules, err := plan.formatRules()
	if err != nil || rules == k.rules {
		return err
	}
	if err := errors.Join(k.enableHairpin(), runProgram(ctx, rules, "nft", "-f", "-")); err != nil {
		return err
	}
	if err := plan.deleteStaleFlows(&k.plan); err != nil {
		k.logger.Warn("cannot delete the UDP flows of removed endpoints", "error", err)
	}
	k.rules, k.plan = rules, *plan
	return nil
}

func (k *kernel) writeNames(names *resolver.Table) error {
	if !reflect.DeepEqual(names, k.names) {
		if err := k.files.WriteTable(*names); err != nil {
			return err
		}
		k.names = names
	}
	return k.files.EnsureProcess(netip.AddrPortFrom(k.subnet.GetGateway(), resolverPort))
}

// removeSubnet reverses all that was done for the stored subnet.
func (k *kernel) removeSubnet(ctx context.Context) error {
	subnet, err := k.loadSubnet()
	if err != nil || !subnet.IsValid() {
		return err
	}
	// The bridge comes first, because it cannot be removed while containers need the rest.
	if err := k.engine.RemoveBridge(ctx, subnet); err != nil {
		return err
	}
	script := fmt.Sprintf("add table ip %[1]s\ndelete table ip %[1]s\n", subnet.GetName())
	err = errors.Join(k.files.StopProcess(ctx), removeTunnel(subnet), setPermitRules(ctx, subnet, false), runProgram(ctx, script, "nft", "-f", "-"))
	if err != nil {
		return err
	}
	return os.RemoveAll(string(k.files))
}
