package directory

import (
	"encoding/binary"
	"slices"
)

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
