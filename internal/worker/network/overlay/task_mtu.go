package overlay

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/quorate/quorate/internal/worker/network/wireguard"
)

// A task's MTU must not exceed the tunnel's. The announcement of a datagram has the DF flag, so the kernel drops it if the task's fragments
// are too large for the tunnel, and the receiver then drops the datagram. The tunnel's MTU can fall after a task's start, as when the worker
// gets its first peer.

// lowerTaskMTUs gives the tunnel's MTU to each connected task that has a higher one.
func (s *site) lowerTaskMTUs(tasks map[uint64]*localTask) error {
	links, err := acceptPartialDump(s.links.LinkList())
	mtu, oversizedLinks := wireguard.GetMTU(int(s.linkMTU.Load())), map[string]netlink.Link{}
	for _, link := range links {
		if link.Attrs().MTU > mtu {
			oversizedLinks[link.Attrs().Name] = link
		}
	}
	for _, task := range tasks {
		if link := oversizedLinks[getLinkName(task.Address)]; link != nil && task.process != nil {
			if setErr := s.setTaskMTU(task.process, link, mtu); setErr != nil && !errors.Is(setErr, errProcessExited) && !errors.Is(setErr, unix.ENODEV) {
				err = errors.Join(err, fmt.Errorf("set the MTU of the task at %s to %d: %w", task.Address, mtu, setErr))
			}
		}
	}
	return err
}

// setTaskMTU sets routerLink last, so that its MTU shows that both ends have it.
func (s *site) setTaskMTU(process *taskProcess, routerLink netlink.Link, mtu int) error {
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
	link, err := findLink(containerLinks, InterfaceName)
	if link != nil {
		err = containerLinks.LinkSetMTU(link, mtu)
	}
	if err != nil {
		return err
	}
	return s.links.LinkSetMTU(routerLink, mtu)
}
