package supervisor

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/lab/packetnet"
	"github.com/quorate/quorate/internal/verify/lab/plan"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// NetworkOptions selects how the components reach each other. By default they share the loopback interface, and delay
// their bytes in user space.
type NetworkOptions struct {
	// UsesPackets gives each component its own host on a packetnet.Network. The other fields need it.
	UsesPackets bool
	packetnet.Conditions
	// ManagerMegabits limits each direction of each manager's link, in Mbit/s, unless it is 0.
	ManagerMegabits float64
	// Concentrators is the number of concentrators of each of the first four managers. It excludes UsesPackets.
	Concentrators int
	// AgentCount is plan.Options.AgentCount.
	AgentCount int
	// RecordsPhases is plan.Options.RecordsPhases.
	RecordsPhases bool
}

// packetNetwork holds the hosts of a run. supervisor.mutex guards it once the run has started.
type packetNetwork struct {
	*packetnet.Network
	// managers is indexed by manager number, and clients by region.
	managers []*packetnet.Host
	clients  map[string]*packetnet.Host
	// endpoints lacks the hosts that no partition affects.
	endpoints map[*packetnet.Host]trace.Endpoint
}

// countManagers counts a spare for each replacement.
func countManagers(workload *trace.Trace) int {
	count := certificate.ManagerCount
	for _, event := range workload.ListFaults() {
		if event.Action == trace.ActionReplace {
			count++
		}
	}
	return count
}

// openNetwork returns the plan's options for the selected network.
func (s *supervisor) openNetwork() (plan.Options, error) {
	if s.Concentrators < 0 || (s.Concentrators > 0 && s.UsesPackets) {
		return plan.Options{}, fmt.Errorf("--concentrators is %d, expected at least 0, and 0 with --packets", s.Concentrators)
	}
	if s.AgentCount != 0 && s.UsesPackets {
		return plan.Options{}, errors.New("--agents excludes --packets")
	}
	if s.UsesPackets {
		return s.openPacketNetwork()
	}
	options := plan.Options{AddDelay: !s.NoDelay, AgentCount: s.AgentCount}
	if s.LossPercent != 0 || s.Jitter != 0 || s.ManagerMegabits != 0 {
		return options, errors.New("loss, jitter and a bandwidth limit need --packets")
	}
	var addresses []string
	managerCount := countManagers(s.workload)
	for range managerCount + s.Concentrators*certificate.ManagerCount {
		listener, err := bootstrap.ListenOnLoopback()
		if err != nil {
			return options, err
		}
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	options.ManagerAddresses, options.ConcentratorAddresses = addresses[:managerCount], addresses[managerCount:]
	return options, nil
}

func (s *supervisor) openPacketNetwork() (options plan.Options, err error) {
	fleet, n := &s.workload.Fleet, &s.packets
	getRoundTrip := func(from, to *packetnet.Host) time.Duration {
		if s.NoDelay {
			return 0
		}
		return fleet.GetRoundTrip(n.endpoints[from].Region, n.endpoints[to].Region)
	}
	n.clients, n.endpoints = map[string]*packetnet.Host{}, map[*packetnet.Host]trace.Endpoint{}
	if n.Network, err = packetnet.New(s.Conditions, func(from, to *packetnet.Host) (time.Duration, bool) {
		source, hasSource := n.endpoints[from]
		destination, hasDestination := n.endpoints[to]
		return getRoundTrip(from, to), !hasSource || !hasDestination || !s.conditions.IsPartitioned(source, destination)
	}); err != nil {
		return options, err
	}
	for range countManagers(s.workload) {
		host, err := n.AddHost(s.ManagerMegabits)
		if err != nil {
			return options, err
		}
		n.managers = append(n.managers, host)
		options.ManagerAddresses = append(options.ManagerAddresses, netip.AddrPortFrom(host.Address, managerPort).String())
	}
	for _, region := range fleet.Regions {
		if n.clients[region], err = n.addRegionalHost(region); err != nil {
			return options, err
		}
	}
	options.UsesPackets, options.ClockAddress = true, netip.AddrPortFrom(n.clients[fleet.Regions[0]].Address, clockPort).String()
	return options, nil
}

// addRegionalHost returns a host for workers or clients, or nil without a packet network. A host without a region has
// no delay, and no partition affects it.
func (n *packetNetwork) addRegionalHost(region string) (*packetnet.Host, error) {
	if n.Network == nil {
		return nil, nil
	}
	host, err := n.AddHost(0)
	if err == nil && region != "" {
		n.endpoints[host] = trace.Endpoint{Region: region}
		n.UpdatePaths()
	}
	return host, err
}

// placeManager puts manager number in the region of index, and returns its host, or nil without a packet network.
func (n *packetNetwork) placeManager(fleet *trace.Fleet, number, index int) *packetnet.Host {
	if n.Network == nil {
		return nil
	}
	n.endpoints[n.managers[number]] = trace.Endpoint{Region: fleet.GetManagerEndpoint(index).Region, IsManager: true, Manager: number}
	return n.managers[number]
}

func (s *supervisor) logPacketStatistics(phase string) {
	if s.packets.Network != nil {
		statistics := s.packets.TakeStatistics()
		s.Logger.Info("packets", "phase", phase, "delivered", statistics.Delivered, "lost", statistics.Lost, "overflowed", statistics.Overflowed,
			"lateness_p50", statistics.MedianLateness, "lateness_p99", statistics.P99Lateness)
	}
}
