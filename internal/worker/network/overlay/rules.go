package overlay

import (
	"embed"
	"fmt"
	"math"
	"net/netip"
	"strings"
	"text/template"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// Each of these bits of a packet's mark lets it use one routing table of the router.
const (
	tasksMark = 0x1000_0000 << iota
	peersMark
	uplinkMark
)

// The connection marks of the flows that cross the uplink. Flows between tasks have none.
const (
	egressFlow = iota + 1
	ingressFlow
	hostPortFlow
)

// forwardMark is the bit of the mark with which the host's table overrides the policy of the iptables chain FORWARD.
const forwardMark = "0x1000000"

// The names of the router's links, besides the WireGuard device.
const (
	uplinkName      = "uplink"
	vxlanName       = "vxlan"
	level2VXLANName = "vxlan-level2"
	taskLinkPrefix  = "task-"
)

// Port is a port of the worker's machine.
type Port struct {
	IsUDP  bool   `json:"is_udp,omitempty"`
	Number uint16 `json:"number"`
}

// NewPort converts the fields of an api.Port.
func NewPort(protocol string, number uint32) Port { return Port{protocol == "udp", uint16(number)} }

func (p Port) getProtocol() string {
	if p.IsUDP {
		return "udp"
	}
	return "tcp"
}

func (p Port) String() string { return fmt.Sprintf("%d/%s", p.Number, p.getProtocol()) }

func (p Port) formatKey() string { return fmt.Sprintf("%s . %d", p.getProtocol(), p.Number) }

// routerRules is the input of router.nft. It holds no text from a spec.
type routerRules struct {
	Gateway, UplinkAddress netip.Addr
	WireGuardName          string
	ServiceRanges          string
	// TaskRanges is the result of listTaskRanges.
	TaskRanges string
	// MembershipCount is at least the number of networks of every local task.
	MembershipCount int
}

func listNumbers(first, count int) (numbers []int) {
	for offset := range count {
		numbers = append(numbers, first+offset)
	}
	return numbers
}

// GetSubnetAddress returns the first address of the worker's current subnet.
func (r routerRules) GetSubnetAddress() netip.Addr { return getSubnet(r.Gateway).Addr() }

// ListTargetCounts returns the possible numbers of targets of a balancer.
func (routerRules) ListTargetCounts() []int { return listNumbers(1, directory.MaxSelectedEndpoints) }

// ListTagTTLs returns the possible values of taskTag.ttl.
func (routerRules) ListTagTTLs() []int { return listNumbers(minTagTTL, maxTagTTL-minTagTTL+1) }

// ListDSCPs returns the values of the DSCP field.
func (routerRules) ListDSCPs() []int { return listNumbers(0, dscpCount) }

// MapFlaggedDSCPs maps each DSCP without tagFlag to the one with it.
func (routerRules) MapFlaggedDSCPs() map[int]int {
	flagged := map[int]int{}
	for dscp := range dscpCount {
		flagged[dscp&^tagFlag] = dscp | tagFlag
	}
	return flagged
}

// ListNetworkRanks returns the ranks of network_targets.go.
func (routerRules) ListNetworkRanks() []int { return listNumbers(0, networkRankCount) }

// ListMembershipIndexes returns the indexes of a task's networks.
func (r routerRules) ListMembershipIndexes() []int { return listNumbers(0, r.MembershipCount) }

func listServiceRanges(ranges []*api.AddressRange) (prefixes []netip.Prefix) {
	for _, addressRange := range ranges {
		address, prefixLength := directory.GetServiceRange(addressRange)
		prefixes = append(prefixes, netip.PrefixFrom(ConvertAddress(address), int(prefixLength)))
	}
	return prefixes
}

func joinValues[T any](values []T) string {
	texts := make([]string, len(values))
	for index, value := range values {
		texts[index] = fmt.Sprint(value)
	}
	return strings.Join(texts, ", ")
}

// hostRules is the input of host.nft.
type hostRules struct {
	Name string
	// The host forwards what the router sends to Reflector back to Router, which tests the whole path.
	Router, Reflector netip.Addr
	// VXLANIDs lists the network identifiers of the worker's VXLAN devices.
	VXLANIDs      string
	Introductions introductionRule
}

// introductionRule passes the packets with the hexadecimal Token from the ports of the tunnels to SocketPort.
type introductionRule struct {
	WireGuardPort, SocketPort int
	Token                     string
}

//go:embed router.nft host.nft
var templateFiles embed.FS

func formatRules(fileName string, input any) (string, error) {
	functions := template.FuncMap{}
	for name, value := range map[string]any{
		"tasksMark": tasksMark, "clusterMark": tasksMark | peersMark, "uplinkMark": uplinkMark,
		"forwardMark": forwardMark,
		"egressFlow":  egressFlow, "ingressFlow": ingressFlow, "hostPortFlow": hostPortFlow,
		"uplinkName": uplinkName, "vxlanName": vxlanName, "level2VXLANName": level2VXLANName,
		"taskLinkPrefix": taskLinkPrefix,
		"minTagTTL":      minTagTTL, "maxTagTTL": maxTagTTL, "datagramIDMask": datagramIDMask,
		"announcementTTL": announcementTTL, "announcementIntervalMs": announcementInterval.Milliseconds(),
		"announcementLifetimeMs": announcementLifetime.Milliseconds(), "maxAnnouncements": maxAnnouncements,
		"vxlanPort": VXLANPort, "resolverPort": resolver.Port, "probePort": resolver.ProbePort,
		"subnetMask": ConvertAddress(math.MaxUint32 &^ (directory.SubnetSize - 1)),
	} {
		functions[name] = func() any { return value }
	}
	parsed, err := template.New(fileName).Funcs(functions).ParseFS(templateFiles, fileName)
	if err != nil {
		return "", err
	}
	var rules strings.Builder
	err = parsed.Execute(&rules, input)
	return rules.String(), err
}
