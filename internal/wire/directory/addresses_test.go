package directory

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestEveryWorkerIndexHasASubnetOfItsOwn(t *testing.T) {
	const offset, indexCount = 1<<16 + 12345, 1 << 18
	for _, addressRange := range []*api.AddressRange{nil, {Address: 10<<24 | 64<<16, PrefixLength: 10}} {
		serviceAddress, prefixLength := GetServiceRange(addressRange)
		for index := range uint32(indexCount) {
			subnet := GetSubnet(addressRange, index, offset)
			foundIndex, found := FindWorkerIndex(addressRange, subnet+SubnetSize-2, offset)
			if !found {
				// The subnets that addressRange has no room for are those of the nil range.
				foundIndex, found = FindWorkerIndex(nil, subnet+SubnetSize-2, offset)
			}
			isInServiceRange := (subnet^serviceAddress)>>(32-prefixLength) == 0
			if !found || foundIndex != index || isInServiceRange == HasSubnet(&api.NetworkSettings{AddressRange: addressRange}, index) {
				require.Failf(t, "wrong subnet", "index %d has subnet %#x in %v, which leads to index %d", index, subnet, addressRange, foundIndex)
			}
		}
	}
}
