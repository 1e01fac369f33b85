package overlay

import (
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"

	"github.com/quorate/quorate/internal/wire/directory"
)

// ConvertAddress returns the IPv4 address of a fixed32 field.
func ConvertAddress(address uint32) netip.Addr {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, address)))
}

// Subnet is the address range of one worker.
type Subnet struct{ netip.Prefix }

// GetSubnet returns the subnet of an IPv4 address.
func GetSubnet(address netip.Addr) Subnet {
	return Subnet{netip.PrefixFrom(address, directory.SubnetBits).Masked()}
}

// GetGateway returns the worker's own address.
func (s Subnet) GetGateway() netip.Addr { return s.Addr().Next() }

// GetName returns the name of the subnet's bridge, engine network and nftables table.
func (s Subnet) GetName() string { return fmt.Sprintf("quorate%x", s.Addr().AsSlice()[:3]) }

// GetTunnelName returns the name of the worker's VXLAN device.
func (s Subnet) GetTunnelName() string { return s.GetName() + "v" }

// getTunnelMAC returns the locally administered address of that device.
func (s Subnet) getTunnelMAC() net.HardwareAddr {
	return append(net.HardwareAddr{0x02, 0x71}, s.Addr().AsSlice()...)
}

func (s Subnet) convertToIPNet() *net.IPNet {
	return &net.IPNet{IP: s.Addr().AsSlice(), Mask: net.CIDRMask(s.Bits(), 32)}
}
