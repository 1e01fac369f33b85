package directory

import (
	"encoding/binary"
	"encoding/hex"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// WorkersScope exists with routes on demand. It has a name for each container worker that has a tunnel.
const WorkersScope = "/workers"

const (
	// KeyPrefixLength is the number of bytes of a worker's key that identify it in a route.
	KeyPrefixLength = 12
	// MACPrefixLength is the number of bytes of a worker's key, or of its index, in the MAC address of its VXLAN device.
	MACPrefixLength = 4
)

// EncodeRouteID returns workerpb.DirectoryRoute.KeyPrefix. If hasIndexMAC is set, workerIndex follows the prefix of key.
// Release 0.4.0 ignores a route with that length, and so never sees two routes with one MAC address.
func EncodeRouteID(key []byte, workerIndex uint32, hasIndexMAC bool) []byte {
	prefix := key[:min(len(key), KeyPrefixLength)]
	if hasIndexMAC {
		return binary.BigEndian.AppendUint32(slices.Clone(prefix), workerIndex)
	}
	return prefix
}

// DecodeRouteID reverses EncodeRouteID. keyPrefix is nil if routeID is invalid, and index is nil without hasIndexMAC.
func DecodeRouteID(routeID []byte) (keyPrefix, index []byte) {
	switch len(routeID) {
	case KeyPrefixLength:
		return routeID, nil
	case KeyPrefixLength + MACPrefixLength:
		return routeID[:KeyPrefixLength], routeID[KeyPrefixLength:]
	}
	return nil, nil
}

// FormatRouteName returns the name in WorkersScope of the worker whose key starts with keyPrefix.
func FormatRouteName(keyPrefix []byte) string {
	return hex.EncodeToString(keyPrefix[:min(len(keyPrefix), KeyPrefixLength)])
}

// SetSubnets gives route the subnets of the worker with workerIndex. level2Offset is that of GetSubnet.
func SetSubnets(route *workerpb.DirectoryRoute, workerIndex uint32, settings *api.NetworkSettings, level2Offset uint32) {
	route.Subnet = GetSubnet(settings.GetAddressRange(), workerIndex, level2Offset)
	if settings.GetHasPreviousAddressRange() {
		if previous := GetSubnet(settings.PreviousAddressRange, workerIndex, level2Offset); previous != route.Subnet {
			route.PreviousSubnet = previous
		}
	}
}

// FindClosestRouteName returns the name at which the search for name in WorkersScope ends, or "" if that scope is empty. root may be
// pruned to name: the proof that a name is absent includes that leaf. A random name thus leads to a random worker.
func FindClosestRouteName(root *Node, name string) string {
	if leaf := root.FindNested(WorkersScope).findClosest(new(computePath(name))); leaf != nil {
		return leaf.Key
	}
	return ""
}
