// Package wireguard manages a worker's WireGuard device: the kernel's if it has one, and otherwise wireguard-go in a
// helper process. Either is configured through wgctrl, and outlives the agent.
package wireguard

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/google/renameio/v2"
	"github.com/samber/lo"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.zx2c4.com/wireguard/wgctrl"
	"golang.zx2c4.com/wireguard/wgctrl/wgtypes"

	"github.com/quorate/quorate/internal/worker/network/helper"
	"github.com/quorate/quorate/internal/worker/network/namespace"
)

// Key is a private or public key.
type Key = wgtypes.Key

// GetMTU returns the largest packet that a link with linkMTU carries in one IPv4 datagram, padding included.
func GetMTU(linkMTU int) int {
	const overheadBytes, paddingMultiple = 60, 16
	return (linkMTU - overheadBytes) / paddingMultiple * paddingMultiple
}

// LoadKey returns the private key in the file at path, which has the format of `wg genkey`. It creates a missing one.
func LoadKey(path string) (Key, error) {
	text, err := os.ReadFile(path)
	if err == nil {
		return wgtypes.ParseKey(strings.TrimSpace(string(text)))
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return Key{}, err
	}
	key, err := wgtypes.GeneratePrivateKey()
	if err != nil {
		return Key{}, err
	}
	return key, renameio.WriteFile(path, []byte(key.String()+"\n"), 0o600)
}

// Peer is what a device knows of another worker.
type Peer struct {
	// Subnets holds the source addresses that the peer may use.
	Subnets []netip.Prefix
	// Endpoint may be invalid. The device then waits for a packet of the peer.
	Endpoint netip.AddrPort
}

// Device is the tunnel of one worker. It is not safe for concurrent use.
type Device struct {
	// Name must be unique on the machine, and Directory private to the worker.
	Name, Directory string
	PrivateKey      Key
	Port            int

	// writtenPeers is the argument of the last SetPeers, or nil if that has failed.
	writtenPeers map[Key]Peer
}

func (d *Device) getProcess() helper.Process {
	return helper.Process{Name: programName, Directory: d.Directory}
}

// IsIntact reports whether link, which may be nil, is a device that needs no Create.
func (d *Device) IsIntact(link netlink.Link) bool {
	if link == nil || link.Type() == "wireguard" {
		return link != nil
	}
	_, err := os.Stat(getControlPath(d.Name))
	return err == nil && d.getProcess().IsRunning()
}

// Create adds a device without peers to router. Its UDP socket is in the caller's namespace.
func (d *Device) Create(ctx context.Context, router namespace.Namespace) error {
	if err := d.StopProcess(ctx); err != nil {
		return err
	}
	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.Namespace = d.Name, netlink.NsFd(router.Fd())
	err := netlink.LinkAdd(&netlink.Wireguard{LinkAttrs: attributes})
	if errors.Is(err, unix.EOPNOTSUPP) {
		return startProcess(d.getProcess(), router, d.Name)
	}
	return err
}

// StopProcess ends wireguard-go if it runs.
func (d *Device) StopProcess(ctx context.Context) error {
	d.writtenPeers = nil
	return errors.Join(d.getProcess().Stop(ctx), os.RemoveAll(getControlPath(d.Name)))
}

// SetPeers writes the differences between peers and the device's. It also discards the sessions with resetKeys, so that
// the next packet starts a handshake at once. Otherwise a peer that has restarted would be unreachable for 15 s.
func (d *Device) SetPeers(router namespace.Namespace, peers map[Key]Peer, resetKeys []Key) error {
	var client *wgctrl.Client
	err := router.Run(func() (err error) {
		client, err = wgctrl.New()
		return err
	})
	if err != nil {
		return err
	}
	defer client.Close()
	device, err := client.Device(d.Name)
	if err == nil {
		config := wgtypes.Config{Peers: listChanges(d.listPeers(device), peers, resetKeys)}
		if device.PublicKey != d.PrivateKey.PublicKey() || device.ListenPort != d.Port {
			config.PrivateKey, config.ListenPort = &d.PrivateKey, &d.Port
		}
		err = client.ConfigureDevice(d.Name, config)
	}
	if err != nil {
		d.writtenPeers = nil
		return fmt.Errorf("configure WireGuard on UDP port %d: %w", d.Port, err)
	}
	d.writtenPeers = peers
	return nil
}

// listPeers returns the peers of device with the endpoints that were written. The device replaces an endpoint with the
// source of the peer's packets, which differs behind NAT.
func (d *Device) listPeers(device *wgtypes.Device) map[Key]Peer {
	peers := make(map[Key]Peer, len(device.Peers))
	for _, existing := range device.Peers {
		peer := Peer{Endpoint: d.writtenPeers[existing.PublicKey].Endpoint}
		for _, allowed := range existing.AllowedIPs {
			subnet, _ := netip.ParsePrefix(allowed.String())
			peer.Subnets = append(peer.Subnets, subnet)
		}
		peers[existing.PublicKey] = peer
	}
	return peers
}

func listChanges(currentPeers, peers map[Key]Peer, resetKeys []Key) (changes []wgtypes.PeerConfig) {
	for key := range currentPeers {
		if _, isKept := peers[key]; !isKept || slices.Contains(resetKeys, key) {
			changes = append(changes, wgtypes.PeerConfig{PublicKey: key, Remove: true})
		}
	}
	for key, peer := range peers {
		written := currentPeers[key]
		if slices.Contains(resetKeys, key) {
			written = Peer{}
		}
		obsoleteSubnets, missingSubnets := lo.Difference(written.Subnets, peer.Subnets)
		if written.Endpoint == peer.Endpoint && len(obsoleteSubnets) == 0 && len(missingSubnets) == 0 {
			continue
		}
		// A replacement is not atomic, so it is avoided unless a subnet must go.
		change := wgtypes.PeerConfig{PublicKey: key, ReplaceAllowedIPs: len(obsoleteSubnets) > 0}
		for _, subnet := range peer.Subnets {
			change.AllowedIPs = append(
				change.AllowedIPs,
				net.IPNet{IP: subnet.Addr().AsSlice(), Mask: net.CIDRMask(subnet.Bits(), 32)},
			)
		}
		if peer.Endpoint.IsValid() {
			change.Endpoint = net.UDPAddrFromAddrPort(peer.Endpoint)
		}
		changes = append(changes, change)
	}
	return changes
}
