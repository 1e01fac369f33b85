package directory

import (
	"slices"

	"github.com/quorate/quorate/api"
)

// An api.AddressRange starts with the virtual addresses of services, and continues with one subnet for each worker
// index. A nil range stands for the layout of feature level 2, which also holds the subnets that a range has no room
// for.

const (
	// SubnetBits is the prefix length of a worker's subnet.
	SubnetBits = 22
	// SubnetSize is its number of addresses.
	SubnetSize = 1 << (32 - SubnetBits)
	// ServiceRangeBits is the prefix length of the virtual addresses: one for each service index.
	ServiceRangeBits = 15
	serviceRangeSize = 1 << (32 - ServiceRangeBits)

	// Feature level 2 uses 240.0.0.0/6 for subnets, and 244.0.0.0/8 for virtual addresses.
	level2TaskRange        = 240 << 24
	level2SubnetCount      = 1 << 16
	level2ServiceRange     = 244 << 24
	level2ServiceRangeBits = 8

	// The workers from index level2SubnetCount have the subnets of 245.0.0.0 to 255.255.255.255, followed by those of
	// level2ServiceRange.
	wideSubnetCount          = 3 * level2SubnetCount
	level2ServiceSubnetCount = 1 << (SubnetBits - level2ServiceRangeBits)
)

// CountSubnets returns the number of workers that addressRange has room for.
func CountSubnets(addressRange *api.AddressRange) uint32 {
	if addressRange == nil {
		return 0
	}
	return (1<<(32-addressRange.PrefixLength) - serviceRangeSize) / SubnetSize
}

// GetSubnet returns the first address of the subnet of the worker with workerIndex. level2Offset is
// statepb.FleetRecord.SubnetOffset.
func GetSubnet(addressRange *api.AddressRange, workerIndex, level2Offset uint32) uint32 {
	if workerIndex >= level2SubnetCount {
		return level2ServiceRange + (workerIndex-level2SubnetCount+level2ServiceSubnetCount)%wideSubnetCount*SubnetSize
	}
	if workerIndex >= CountSubnets(addressRange) {
		return level2TaskRange + (level2Offset+workerIndex)%level2SubnetCount*SubnetSize
	}
	return addressRange.Address + serviceRangeSize + workerIndex*SubnetSize
}

// HasSubnet reports whether the subnet of the worker with workerIndex lies outside the virtual addresses of settings.
func HasSubnet(settings *api.NetworkSettings, workerIndex uint32) bool {
	return workerIndex < level2SubnetCount+wideSubnetCount-level2ServiceSubnetCount || !slices.Contains(ListAddressRanges(settings), nil)
}

// FindWorkerIndex reverses GetSubnet for any address of a subnet in addressRange.
func FindWorkerIndex(addressRange *api.AddressRange, address, level2Offset uint32) (workerIndex uint32, found bool) {
	if address >= level2ServiceRange {
		position := (address - level2ServiceRange) / SubnetSize
		return level2SubnetCount + (position+wideSubnetCount-level2ServiceSubnetCount)%wideSubnetCount, true
	}
	workerIndex = (address - GetSubnet(addressRange, 0, level2Offset)) / SubnetSize % level2SubnetCount
	return workerIndex, GetSubnet(addressRange, workerIndex, level2Offset) == address-address%SubnetSize
}

// GetServiceRange returns the part of addressRange that holds virtual addresses.
func GetServiceRange(addressRange *api.AddressRange) (address, prefixLength uint32) {
	if addressRange == nil {
		return level2ServiceRange, level2ServiceRangeBits
	}
	return addressRange.Address, ServiceRangeBits
}

// GetServiceAddress returns the virtual address of a service. The low bits of the IDs of existing services differ.
func GetServiceAddress(addressRange *api.AddressRange, serviceID uint64) uint32 {
	address, prefixLength := GetServiceRange(addressRange)
	return address | uint32(serviceID%(1<<(32-prefixLength)))
}

// ListAddressRanges returns the ranges that may be in use under settings, which may be nil. The current one is first.
func ListAddressRanges(settings *api.NetworkSettings) []*api.AddressRange {
	if settings.GetHasPreviousAddressRange() {
		return []*api.AddressRange{settings.AddressRange, settings.PreviousAddressRange}
	}
	return []*api.AddressRange{settings.GetAddressRange()}
}
