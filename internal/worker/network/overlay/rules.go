package overlay

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"text/template"

	"github.com/prometheus/procfs"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// permitMark is the bit of the packet mark with which the table overrides the engine's iptables rules.
	permitMark = "0x01000000"
	// ingressMark is the bit of the connection mark of connections to an ingress port.
	ingressMark = 0x02000000
)

var (
	taskRange    = netip.PrefixFrom(ConvertAddress(240<<24), 6)
	serviceRange = netip.PrefixFrom(ConvertAddress(244<<24), 8)
)

// rulesPlan is the input of rules.nft. It holds only addresses and numbers, and no text from a spec.
type rulesPlan struct {
	Subnet               Subnet
	Tasks, ExternalTasks []netip.Addr
	Networks             []networkPlan
	// Services maps each virtual address to its targets.
	Services  map[string][]netip.Addr
	Ingress   []ingressPlan
	HasTunnel bool
	// Workers holds the addresses from which tunnel traffic is accepted.
	Workers []netip.Addr
}

//go:embed rules.nft
var rulesSource string

func (p *rulesPlan) formatRules() (string, error) {
	functions := template.FuncMap{"formatSet": func(addresses []netip.Addr) string {
		text := []byte("{ ")
		for _, address := range addresses {
			text = append(address.AppendTo(text), ", "...)
		}
		return string(text) + "}"
	}, "formatShare": formatShare}
	for name, value := range map[string]any{
		"permitMark": permitMark, "ingressMark": ingressMark, "taskRange": taskRange, "serviceRange": serviceRange,
		"tunnelPort": TunnelPort, "resolverPort": resolverPort,
	} {
		functions[name] = func() any { return value }
	}
	var rules strings.Builder
	err := template.Must(template.New("rules").Funcs(functions).Parse(rulesSource)).Execute(&rules, p)
	return rules.String(), err
}

// formatShare returns the match of rule index among count successive rules that each take an equal share of connections.
func formatShare(index, count int) string {
	if index == count-1 {
		return ""
	}
	return fmt.Sprintf("numgen random mod %d 0", count-index)
}

// listTargets returns every address that the plan translates to.
func (p *rulesPlan) listTargets() (targets []netip.Addr) {
	for _, addresses := range p.Services {
		targets = append(targets, addresses...)
	}
	for _, ingress := range p.Ingress {
		for _, target := range ingress.Targets {
			targets = append(targets, target.Addr())
		}
	}
	return sortAddresses(targets)
}

// removeOccupiedPorts removes and returns the ingress ports on which a process of this machine listens, so that a deploy
// cannot capture the traffic of sshd, a manager or a local registry.
func (p *rulesPlan) removeOccupiedPorts() (removed []ingressPort, _ error) {
	if len(p.Ingress) == 0 {
		return nil, nil
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	tcp4, tcp4Err := proc.NetTCP()  //nolint:staticcheck // Its replacement needs an optional kernel module.
	tcp6, tcp6Err := proc.NetTCP6() //nolint:staticcheck // The same.
	udp4, udp4Err := proc.NetUDP()
	udp6, udp6Err := proc.NetUDP6()
	// A kernel without IPv6 lacks two of the files.
	if err := errors.Join(tcp4Err, tcp6Err, udp4Err, udp6Err); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	isOccupied := map[ingressPort]bool{{"udp", TunnelPort}: true}
	for _, socket := range append(tcp4, tcp6...) {
		if socket.St == unix.BPF_TCP_LISTEN {
			isOccupied[ingressPort{"tcp", uint32(socket.LocalPort)}] = true
		}
	}
	for _, socket := range append(udp4, udp6...) {
		if socket.RemPort == 0 {
			isOccupied[ingressPort{"udp", uint32(socket.LocalPort)}] = true
		}
	}
	p.Ingress = slices.DeleteFunc(p.Ingress, func(ingress ingressPlan) bool {
		if isOccupied[ingress.ingressPort] {
			removed = append(removed, ingress.ingressPort)
		}
		return isOccupied[ingress.ingressPort]
	})
	return removed, nil
}

// staleFlowFilter selects the UDP flows that were translated to a removed target, or that began before their ingress
// port was served. Unlike a TCP connection, such a flow would keep its destination for as long as the client sends.
type staleFlowFilter struct {
	removedTargets map[netip.Addr]bool
	addedPorts     map[uint16]bool
}

func (f staleFlowFilter) MatchConntrackFlow(flow *netlink.ConntrackFlow) bool {
	if flow.Forward.Protocol != unix.IPPROTO_UDP {
		return false
	}
	if flow.Forward.DstIP.Equal(flow.Reverse.SrcIP) {
		return f.addedPorts[flow.Forward.DstPort]
	}
	return f.removedTargets[convertIP(flow.Reverse.SrcIP)]
}

// deleteStaleFlows is called when p has replaced previous in the kernel.
func (p *rulesPlan) deleteStaleFlows(previous *rulesPlan) (err error) {
	targets, filter := p.listTargets(), staleFlowFilter{map[netip.Addr]bool{}, map[uint16]bool{}}
	for _, target := range previous.listTargets() {
		if _, found := slices.BinarySearchFunc(targets, target, netip.Addr.Compare); !found {
			filter.removedTargets[target] = true
		}
	}
	for _, ingress := range p.Ingress {
		if ingress.Protocol == "udp" && !slices.ContainsFunc(previous.Ingress, func(old ingressPlan) bool { return old.ingressPort == ingress.ingressPort }) {
			filter.addedPorts[uint16(ingress.Number)] = true
		}
	}
	if len(filter.removedTargets)+len(filter.addedPorts) > 0 {
		_, err = netlink.ConntrackDeleteFilters(netlink.ConntrackTable, unix.AF_INET, filter)
	}
	return err
}

// runProgram includes the program's output in its error.
func runProgram(ctx context.Context, input, name string, arguments ...string) error {
	command := exec.CommandContext(ctx, name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %.500s", name, err, bytes.TrimSpace(output))
	}
	return nil
}

// setPermitRules adds or deletes the iptables rules that accept packets with permitMark. A packet must pass every
// table, so an accept in the router's own would not override the engine's rules.
func setPermitRules(ctx context.Context, subnet Subnet, isPresent bool) error {
	for _, chain := range []string{"DOCKER-USER", "INPUT"} {
		runAction := func(action string) error {
			return runProgram(ctx, "", "iptables", "--wait", action, chain,
				"-m", "mark", "--mark", permitMark+"/"+permitMark, "-m", "comment", "--comment", subnet.GetName(), "-j", "ACCEPT")
		}
		if exists := runAction("--check") == nil; exists != isPresent {
			if err := runAction(map[bool]string{true: "--insert", false: "--delete"}[isPresent]); err != nil {
				return err
			}
		}
	}
	return nil
}
