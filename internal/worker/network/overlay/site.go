package overlay

import (
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/resolver"
	"github.com/quorate/quorate/internal/worker/network/wireguard"
)

// RuntimeDirectory holds a directory for each worker of the machine, named after Config.Owner.
const RuntimeDirectory = "/run/quorate-network"

// RouterFileName is the bind mount in a worker's directory that keeps its router without any process.
const RouterFileName = "router"

// CheckRequirements says why this process cannot run a Router, if it cannot.
func CheckRequirements() error {
	var capabilities [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]); err != nil {
		return fmt.Errorf("read the worker's capabilities: %w", err)
	}
	const required = 1<<unix.CAP_NET_ADMIN | 1<<unix.CAP_NET_BIND_SERVICE | 1<<unix.CAP_SYS_ADMIN |
		1<<unix.CAP_SYS_PTRACE | 1<<unix.CAP_DAC_OVERRIDE
	if capabilities[0].Effective&required != required {
		return errors.New(
			"networks and ingress ports need a worker that is root, or has the capabilities of the packaged unit",
		)
	}
	if _, err := exec.LookPath("nft"); err != nil {
		return fmt.Errorf("networks and ingress ports need nftables on the worker: %w", err)
	}
	return nil
}

// site is a worker's share of its machine: its names, ports and directory, and its router's namespace.
type site struct {
	Config
	privateKey wireguard.Key
	// slot numbers the workers of the machine. claimPath reserves it.
	slot      int
	claimPath string
	linkMTU   atomic.Int64
	hostTasks hostTasks

	host, router     namespace.Namespace
	hostID, routerID uint64
	// isRouterNew is set if no earlier agent has left the router.
	isRouterNew bool
	// linksMutex keeps links open while a task is connected, because a closed handle would act on the host.
	linksMutex sync.RWMutex
	// links is the router's. It is nil after close.
	links *netlink.Handle
}

func openSite(config Config) (_ *site, err error) {
	s := &site{Config: config}
	s.linkMTU.Store(defaultLinkMTU)
	defer func() {
		if err != nil {
			s.close()
		}
	}()
	s.privateKey, err = wireguard.LoadKey(filepath.Join(config.Directory, "wireguard.key"))
	if err != nil {
		return nil, fmt.Errorf("read the WireGuard key: %w", err)
	}
	if s.host, err = namespace.OpenOwn(); err != nil {
		return nil, err
	}
	if s.router, err = namespace.Open(s.getPath(RouterFileName)); err != nil {
		s.isRouterNew = true
		if s.router, err = namespace.Create(); err != nil {
			return nil, fmt.Errorf("create a network namespace: %w", err)
		}
	}
	var hostErr, routerErr error
	s.hostID, hostErr = s.host.GetID()
	s.routerID, routerErr = s.router.GetID()
	s.links, err = s.router.OpenNetlink()
	if err := errors.Join(hostErr, routerErr, err, s.ensureDirectory()); err != nil {
		return nil, err
	}
	return s, s.claimSlot()
}

func (s *site) close() {
	s.linksMutex.Lock()
	defer s.linksMutex.Unlock()
	if s.links != nil {
		s.links.Close()
		s.links = nil
	}
	// Either may be nil or closed already.
	_, _ = s.host.Close(), s.router.Close()
}

func (s *site) getPath(name string) string { return filepath.Join(RuntimeDirectory, s.Owner, name) }

func (s *site) getResolver() resolver.Directory { return resolver.Directory(s.getPath("")) }

func (s *site) getWireGuardName() string { return "quorate" + s.Owner[:8] }

func (s *site) getWireGuardPort() int { return FirstWireGuardPort + s.slot }

// getHostName returns the name of the uplink and of the nftables table on the host.
func (s *site) getHostName() string { return fmt.Sprint("quorate", s.slot) }

// The uplink has a link-local prefix of uplinkSize addresses, which holds these.
const (
	hostOffset = iota + 1
	routerOffset
	reflectorOffset

	uplinkPrefixLength = 29
	uplinkSize         = 1 << (32 - uplinkPrefixLength)
	firstUplinkAddress = 169<<24 | 254<<16 | 74<<8
)

func (s *site) getUplinkAddress(offset uint32) netip.Addr {
	return ConvertAddress(firstUplinkAddress + uint32(s.slot)*uplinkSize + offset)
}

// claimSlot finds the worker's slot, or takes the first free one. A slot is a symbolic link to its owner.
func (s *site) claimSlot() error {
	getClaimPath := func(slot int) string {
		return filepath.Join(RuntimeDirectory, fmt.Sprintf("slot-%d-%d", s.hostID, slot))
	}
	for s.slot = range maxMachineWorkers {
		s.claimPath = getClaimPath(s.slot)
		if owner, _ := os.Readlink(s.claimPath); owner == s.Owner {
			return nil
		}
	}
	for s.slot = range maxMachineWorkers {
		s.claimPath = getClaimPath(s.slot)
		if err := os.Symlink(s.Owner, s.claimPath); !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return fmt.Errorf("%s lists %d workers, which is the limit for one machine", RuntimeDirectory, maxMachineWorkers)
}

// ensureDirectory mounts the worker's directory and the router. /run itself may be full, or forbid execution.
func (s *site) ensureDirectory() error {
	var router, directory, parent unix.Stat_t
	routerPath := s.getPath(RouterFileName)
	if unix.Stat(routerPath, &router) == nil && router.Ino == s.routerID {
		return nil
	}
	err := errors.Join(
		os.MkdirAll(s.getPath(""), 0o700),
		unix.Stat(s.getPath(""), &directory),
		unix.Stat(RuntimeDirectory, &parent),
	)
	if err == nil && directory.Dev == parent.Dev {
		err = unix.Mount("tmpfs", s.getPath(""), "tmpfs", unix.MS_NOSUID|unix.MS_NODEV, "mode=0700")
	}
	if err == nil {
		err = os.WriteFile(routerPath, nil, 0o600)
	}
	if err == nil {
		err = unix.Mount(fmt.Sprint("/proc/self/fd/", s.router.Fd()), routerPath, "", unix.MS_BIND, "")
	}
	if err != nil {
		return fmt.Errorf("mount %s: %w", routerPath, err)
	}
	return nil
}

// removeDirectory ends the router, once no process or socket uses it.
func (s *site) removeDirectory() error {
	// This fails only if nothing is mounted.
	_ = unix.Unmount(s.getPath(""), unix.MNT_DETACH)
	return errors.Join(os.RemoveAll(s.getPath("")), os.RemoveAll(s.claimPath))
}

// hostLinks acts on the caller's namespace.
var hostLinks = &netlink.Handle{}

// findLink returns nil if the link does not exist.
func findLink(links *netlink.Handle, name string) (netlink.Link, error) {
	link, err := links.LinkByName(name)
	if errors.As(err, new(netlink.LinkNotFoundError)) {
		return nil, nil
	}
	return link, err
}

func deleteLink(links *netlink.Handle, name string) error {
	link, err := findLink(links, name)
	if link != nil {
		err = links.LinkDel(link)
	}
	if errors.Is(err, unix.ENODEV) {
		return nil
	}
	return err
}

// activateLink sets link up, with mtu.
func activateLink(links *netlink.Handle, link netlink.Link, mtu int) (err error) {
	if link.Attrs().MTU != mtu {
		err = links.LinkSetMTU(link, mtu)
	}
	if link.Attrs().RawFlags&unix.IFF_UP == 0 {
		err = errors.Join(err, links.LinkSetUp(link))
	}
	return err
}

// addAddress gives link an address, unless it has it.
func addAddress(links *netlink.Handle, link netlink.Link, address netip.Prefix) error {
	// The library would derive a broadcast address that equals a /32 address.
	err := links.AddrAdd(
		link,
		&netlink.Addr{IPNet: convertPrefix(address), Broadcast: netip.IPv4Unspecified().AsSlice()},
	)
	if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return err
}
