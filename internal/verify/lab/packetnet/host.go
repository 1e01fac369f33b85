package packetnet

import (
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

const deviceName = "lab0"

// Host is a network namespace with one address.
type Host struct {
	Address netip.Addr

	network *Network
	index   int
	// namespace, device and timer are descriptors: of the namespace, its TUN device and a timerfd.
	namespace     netns.NsHandle
	device, timer int
	// uplink belongs to readPackets, and downlink to deliverPackets.
	uplink, downlink bottleneck
	counters         counters

	mutex sync.Mutex
	// inbound holds the packets on their way to this host, and sequence counts them.
	inbound   packetHeap
	sequence  uint64
	isStopped bool
}

// Enter moves the calling thread into the host's namespace. The caller has locked its goroutine to the thread, and
// never unlocks it.
func (h *Host) Enter() error { return netns.Set(h.namespace) }

// Run calls body in the host's namespace. The sockets that body itself opens stay there.
func (h *Host) Run(body func() error) error {
	return runOnOwnThread(func() error {
		if err := h.Enter(); err != nil {
			return err
		}
		return body()
	})
}

func runOnOwnThread(body func() error) error {
	result := make(chan error)
	go func() {
		// The thread stays locked, so the runtime discards it with the goroutine.
		runtime.LockOSThread()
		result <- body()
	}()
	return <-result
}

func (h *Host) open() error {
	h.namespace, h.device, h.timer = netns.None(), -1, -1
	err := runOnOwnThread(func() (err error) {
		if h.namespace, err = netns.New(); err != nil {
			return err
		}
		if h.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC); err != nil {
			return err
		}
		if h.device, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0); err != nil {
			return fmt.Errorf("/dev/net/tun: %w", err)
		}
		request, err := unix.NewIfreq(deviceName)
		if err != nil {
			return err
		}
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		if err := unix.IoctlIfreq(h.device, unix.TUNSETIFF, request); err != nil {
			return err
		}
		return h.configureInterfaces()
	})
	if err != nil {
		h.closeDescriptors()
	}
	return err
}

// configureInterfaces runs in the host's namespace.
func (h *Host) configureInterfaces() error {
	device, err := netlink.LinkByName(deviceName)
	if err != nil {
		return err
	}
	for _, err := range []error{
		netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}),
		netlink.LinkSetMTU(device, MTU),
		netlink.LinkSetTxQLen(device, deviceQueuePackets),
		netlink.AddrAdd(device, &netlink.Addr{IPNet: netlink.NewIPNet(h.Address.AsSlice())}),
		netlink.LinkSetUp(device),
	} {
		if err != nil {
			return err
		}
	}
	mask, algorithm := net.CIDRMask(16, 32), h.network.conditions.CongestionControl
	subnet := &net.IPNet{IP: net.IP(h.Address.AsSlice()).Mask(mask), Mask: mask}
	if err := netlink.RouteAdd(&netlink.Route{LinkIndex: device.Attrs().Index, Scope: netlink.SCOPE_LINK, Dst: subnet, Congctl: algorithm}); err != nil {
		return fmt.Errorf("adding a route with congestion control %q: %w", algorithm, err)
	}
	return nil
}

// stopForwarders ends the blocking reads of the timer and of the device.
func (h *Host) stopForwarders() error {
	h.mutex.Lock()
	h.isStopped = true
	h.setTimer(1)
	h.mutex.Unlock()
	return h.Run(func() error { return netlink.LinkDel(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: deviceName}}) })
}

func (h *Host) closeDescriptors() {
	for _, descriptor := range []int{int(h.namespace), h.device, h.timer} {
		_ = unix.Close(descriptor) // It is -1 if open failed early.
	}
}
