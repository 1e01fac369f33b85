// Package packetnet connects network namespaces through an emulated IP network with delay, jitter, loss and bandwidth
// limits. Programs use the kernel's own sockets, so retransmission and congestion control are real.
//
// Each host has a TUN device, and this process forwards every packet, so the kernel needs no netem. It needs Linux,
// CAP_SYS_ADMIN and CAP_NET_ADMIN. The namespaces have no name and no other link, and end with their last process.
package packetnet

import (
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// Conditions apply to all traffic between two hosts, also within a region.
type Conditions struct {
	// LossPercent of the packets are dropped at random, in each direction.
	LossPercent float64
	// Jitter is the most that is added to a round trip: each direction gets a uniform share of half of it. The
	// packets of one flow stay in order.
	Jitter time.Duration
	// CongestionControl is the hosts' default algorithm for TCP. If it is empty, that of this machine applies.
	CongestionControl string
}

// PathFunc describes the path from one host to another, which delays packets by half of roundTrip, or drops them all.
type PathFunc func(from, to *Host) (roundTrip time.Duration, isConnected bool)

// Network is a set of hosts. Its methods are safe for concurrent use.
type Network struct {
	conditions Conditions
	getPath    PathFunc
	// paths is indexed by the source and the destination host. It is replaced, never modified.
	paths      atomic.Pointer[[][]path]
	forwarders sync.WaitGroup

	mutex sync.Mutex
	hosts []*Host
}

type path struct {
	// destination is nil while the path is blocked.
	destination *Host
	delay       time.Duration
}

// New returns a network without hosts. Only AddHost and UpdatePaths call getPath.
func New(conditions Conditions, getPath PathFunc) (*Network, error) {
	if isValid := conditions.LossPercent >= 0 && conditions.LossPercent <= 100 && conditions.Jitter >= 0; !isValid {
		return nil, fmt.Errorf("the loss is %v%% and the jitter %v, expected 0 to 100%% and at least 0", conditions.LossPercent, conditions.Jitter)
	}
	return &Network{conditions: conditions, getPath: getPath}, nil
}

// AddHost creates a host whose link carries megabitsPerSecond in each direction, or any rate if that is 0.
func (n *Network) AddHost(megabitsPerSecond float64) (*Host, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if isValid := megabitsPerSecond >= 0 && len(n.hosts) < maxHosts; !isValid {
		return nil, fmt.Errorf("host %d has a bandwidth of %v Mbit/s, expected at least 0 and at most %d hosts", len(n.hosts), megabitsPerSecond, maxHosts)
	}
	// RFC 2544 reserves 198.18.0.0/15 for benchmarks.
	number := len(n.hosts) + 1
	host := &Host{Address: netip.AddrFrom4([4]byte{198, 18, byte(number >> 8), byte(number)}), network: n, index: len(n.hosts)}
	host.uplink.megabitsPerSecond, host.downlink.megabitsPerSecond = megabitsPerSecond, megabitsPerSecond
	if err := host.open(); err != nil {
		return nil, fmt.Errorf("creating a network namespace with a TUN device, which needs root: %w", err)
	}
	n.hosts = append(n.hosts, host)
	n.updatePathsLocked()
	// Each forwarder blocks in system calls, and must not wait for a processor when one returns.
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 2*len(n.hosts)+2))
	n.forwarders.Go(host.readPackets)
	n.forwarders.Go(host.deliverPackets)
	return host, nil
}

// UpdatePaths applies the current results of the network's PathFunc.
func (n *Network) UpdatePaths() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.updatePathsLocked()
}

func (n *Network) updatePathsLocked() {
	paths := make([][]path, len(n.hosts))
	for _, from := range n.hosts {
		paths[from.index] = make([]path, len(n.hosts))
		for _, to := range n.hosts {
			if roundTrip, isConnected := n.getPath(from, to); isConnected {
				paths[from.index][to.index] = path{destination: to, delay: roundTrip / 2}
			}
		}
	}
	n.paths.Store(&paths)
}

// Close stops forwarding and removes the devices.
func (n *Network) Close() (err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, host := range n.hosts {
		err = errors.Join(err, host.stopForwarders())
	}
	if err != nil {
		return err
	}
	n.forwarders.Wait()
	for _, host := range n.hosts {
		host.closeDescriptors()
	}
	n.hosts = nil
	return nil
}
