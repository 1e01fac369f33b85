package overlay

import (
	"encoding/binary"
	"net"
	"net/netip"

	"github.com/quorate/quorate/internal/wire/directory"
)

// ResolverAddress is where every task finds its DNS server. Configurations that were written for Docker name it.
var ResolverAddress = netip.AddrFrom4([4]byte{127, 0, 0, 11})

// ConvertAddress returns the IPv4 address of a fixed32 field.
func ConvertAddress(address uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, address)))
}

// convertIP returns an invalid address unless ip is one of IPv4.
func convertIP(ip net.IP) netip.Addr {
	address, _ := netip.AddrFromSlice(ip.To4())
	return address
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), 32)}
}

func getHostPrefix(address netip.Addr) netip.Prefix { return netip.PrefixFrom(address, 32) }

// getSubnet returns the subnet of the worker to which address belongs.
func getSubnet(address netip.Addr) netip.Prefix {
	return netip.PrefixFrom(address, directory.SubnetBits).Masked()
}

// getGateway returns the address of a worker's router in its subnet.
func getGateway(subnet netip.Prefix) netip.Addr { return subnet.Addr().Next() }

// getHostNumber returns the index of address in its subnet.
func getHostNumber(address netip.Addr) int {
	return int(binary.BigEndian.Uint32(address.AsSlice()) % directory.SubnetSize)
}

// The second byte of a MAC address says what its last four bytes identify.
const (
	macOfLevel2Tunnel = 0x71 + iota
	macOfTunnel
	macOfTask
	macOfRouter
	macOfIndexedTunnel
)

// makeMAC returns a locally administered address. Fixed addresses allow permanent neighbor entries, which do not count
// toward the kernel's limit of about 1,000 entries for all namespaces together.
func makeMAC(kind byte, identifier []byte) net.HardwareAddr {
	return append(net.HardwareAddr{0x02, kind}, identifier[:directory.MACPrefixLength]...)
}

// LeadsToLoopback reports whether a packet to address goes to the loopback interface of its sender's namespace.
func LeadsToLoopback(address netip.Addr) bool {
	return address.IsLoopback() || address.Unmap().WithZone("").IsUnspecified()
}
