package overlay

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"strings"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/network/namespace"
	"github.com/quorate/quorate/internal/worker/network/wireguard"
)

// InterfaceName is the name of a task's interface.
const InterfaceName = "eth0"

// taskProcess leads to a task's network namespace. Holding the namespace itself would keep it after the task's exit.
type taskProcess struct {
	pid int
	// namespaceID shows whether pid has passed to another process.
	namespaceID uint64
}

var errProcessExited = errors.New("the container's process has exited")

func openProcessNamespace(pid int) (_ namespace.Namespace, id uint64, _ error) {
	opened, err := namespace.Open(fmt.Sprintf("/proc/%d/ns/net", pid))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH) {
		err = errProcessExited
	}
	if err != nil {
		return opened, 0, err
	}
	if id, err = opened.GetID(); err != nil {
		return opened, 0, errors.Join(err, opened.Close())
	}
	return opened, id, nil
}

func (p *taskProcess) openNamespace() (namespace.Namespace, error) {
	opened, id, err := openProcessNamespace(p.pid)
	if err == nil && id != p.namespaceID {
		err = errors.Join(errProcessExited, opened.Close())
	}
	return opened, err
}

func (s *site) findProcess(pid int) (*taskProcess, error) {
	opened, id, err := openProcessNamespace(pid)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	if id == s.hostID || id == s.routerID {
		return nil, fmt.Errorf("process %d has no network namespace of its own", pid)
	}
	return &taskProcess{pid, id}, nil
}

// getLinkName returns the name of the router's end of a task's veth pair.
func getLinkName(address netip.Addr) string {
	return fmt.Sprintf("%s%x", taskLinkPrefix, address.AsSlice())
}

// listTaskLinks returns the names of the router's links to tasks, or none if they cannot be read.
func (s *site) listTaskLinks() map[string]bool {
	s.linksMutex.RLock()
	defer s.linksMutex.RUnlock()
	if s.links == nil {
		return nil
	}
	links, _ := s.links.LinkList()
	names := map[string]bool{}
	for _, link := range links {
		if name := link.Attrs().Name; strings.HasPrefix(name, taskLinkPrefix) {
			names[name] = true
		}
	}
	return names
}

// connectTask replaces the task's veth pair. The task's sockets stay, since it keeps its address.
func (s *site) connectTask(task *Attachment, process *taskProcess) error {
	s.linksMutex.RLock()
	defer s.linksMutex.RUnlock()
	if s.links == nil {
		return errors.New("the router is closed")
	}
	container, err := process.openNamespace()
	if err != nil {
		return err
	}
	defer container.Close()
	containerLinks, err := container.OpenNetlink()
	if err != nil {
		return err
	}
	defer containerLinks.Close()

	attributes := netlink.NewLinkAttrs()
	attributes.Name, attributes.HardwareAddr = getLinkName(task.Address), makeMAC(macOfRouter, task.Address.AsSlice())
	attributes.MTU = wireguard.GetMTU(int(s.linkMTU.Load()))
	// By default, a veth device allocates a queue for each processor.
	attributes.NumTxQueues, attributes.NumRxQueues = 1, 1
	pair := netlink.NewVeth(attributes)
	pair.PeerName, pair.PeerNamespace = InterfaceName, netlink.NsFd(container.Fd())
	pair.PeerHardwareAddr = makeMAC(macOfTask, task.Address.AsSlice())
	err = errors.Join(deleteLink(containerLinks, InterfaceName), deleteLink(s.links, attributes.Name))
	if err == nil {
		err = s.links.LinkAdd(pair)
	}
	if err == nil {
		err = container.Run(func() error { return namespace.SetSysctls(listTaskSysctls(task)) })
	}
	if err == nil {
		err = configureInterface(containerLinks, task)
	}
	if err == nil {
		err = s.routeToTask(pair, task.Address)
	}
	if err == nil {
		waitForCarrier(containerLinks)
	}
	return err
}

// waitForCarrier returns when the task's interface can send. It drops packets until a background thread of the kernel has
// handled the carrier of the router's end.
func waitForCarrier(containerLinks *netlink.Handle) {
	ctx, cancel := context.WithTimeout(context.Background(), carrierTimeout)
	defer cancel()
	// After carrierTimeout, the task starts and may lose its first packets.
	_ = wait.Until(ctx, carrierPollInterval, func() bool {
		link, err := containerLinks.LinkByName(InterfaceName)
		return err != nil || link.Attrs().OperState == netlink.OperUp
	})
}

func listTaskSysctls(task *Attachment) map[string]string {
	settings := map[string]string{
		"ipv6/conf/" + InterfaceName + "/disable_ipv6": "1",
		// This lets ResolverAddress cross the link. The router forwards no other loopback address.
		"ipv4/conf/" + InterfaceName + "/route_localnet": "1",
	}
	maps.Copy(settings, task.Sysctls)
	return settings
}

func configureInterface(links *netlink.Handle, task *Attachment) error {
	link, err := links.LinkByName(InterfaceName)
	if err != nil {
		return err
	}
	index, gateway := link.Attrs().Index, getGateway(getSubnet(task.Address)).AsSlice()
	err = errors.Join(
		addAddress(links, link, getHostPrefix(task.Address)),
		links.LinkSetUp(link),
		links.NeighSet(&netlink.Neigh{
			LinkIndex: index, State: netlink.NUD_PERMANENT, IP: gateway,
			HardwareAddr: makeMAC(macOfRouter, task.Address.AsSlice()),
		}),
		links.RouteReplace(&netlink.Route{LinkIndex: index, Gw: gateway, Flags: unix.RTNH_F_ONLINK}))
	if err != nil {
		return err
	}
	// The route is more specific than that of the loopback range, so the resolver needs no socket in each task.
	return links.RouteReplace(&netlink.Route{
		LinkIndex: index, Table: unix.RT_TABLE_LOCAL, Dst: convertPrefix(getHostPrefix(ResolverAddress)),
		Gw: gateway, Src: task.Address.AsSlice(), Flags: unix.RTNH_F_ONLINK,
	})
}

// routeToTask configures the router's end of a task's veth pair. The route comes last, and shows that all is there.
func (s *site) routeToTask(link netlink.Link, address netip.Addr) error {
	index := link.Attrs().Index
	if err := s.links.LinkSetUp(link); err != nil {
		return err
	}
	neighbor := &netlink.Neigh{
		LinkIndex: index, State: netlink.NUD_PERMANENT, IP: address.AsSlice(),
		HardwareAddr: makeMAC(macOfTask, address.AsSlice()),
	}
	if err := s.links.NeighSet(neighbor); err != nil {
		return err
	}
	return s.links.RouteReplace(&netlink.Route{
		LinkIndex: index, Table: tasksTable, Dst: convertPrefix(getHostPrefix(address)), Scope: netlink.SCOPE_LINK,
		Src: getGateway(getSubnet(address)).AsSlice(),
	})
}

// repairTask restores the path to a task whose route or neighbor entry is missing.
func (s *site) repairTask(task *localTask) error {
	link, err := findLink(s.links, getLinkName(task.Address))
	// The router's end is set up only after the task's end is complete.
	isComplete := link != nil && link.Attrs().RawFlags&unix.IFF_UP != 0
	if err == nil && !isComplete {
		err = s.connectTask(task.Attachment, task.process)
	}
	// An adopted task whose process is unknown keeps the interface that it has.
	if isComplete || link != nil && errors.Is(err, errProcessExited) {
		err = s.routeToTask(link, task.Address)
	}
	if err == nil || errors.Is(err, errProcessExited) || errors.Is(err, unix.ENODEV) {
		return nil
	}
	return fmt.Errorf("restore the interface of the task at %s: %w", task.Address, err)
}
