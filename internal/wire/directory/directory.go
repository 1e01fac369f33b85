// Package directory is the authenticated map of the names, endpoints and routes of service networks.
//
// The state machine maintains it, and its hash is a leaf under the assignments root of every checkpoint. It is a trie
// whose leaves hold further tries:
//
//	level 0: scope     level 1: name          level 2: service         level 3: endpoint
//	a network          a lowercase DNS name   the service's ID         the task's ID -> workerpb.DirectoryEndpoint
//	IngressScope       PORT/PROTOCOL          the same                 the same
//	RoutesScope        a range of worker indexes -> workerpb.DirectoryRoutes
//	WorkersScope       FormatRouteName        the worker's index -> workerpb.DirectoryRoute
//
// A service's names on a network share its endpoints there, which a large service divides among leaves (EncodeGroupKey).
// trie.go is the data structure, and proof.go transfers a Selection to a worker, with evidence that nothing was added,
// changed or omitted.
package directory

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// The scopes that every container worker reads. Neither is a valid name of a network.
const (
	IngressScope = "/ingress"
	RoutesScope  = "/routes"
)

// HostGroupsScope holds the endpoints, by class, of each host name that has more than MaxSelectedEndpoints. The name on
// the network then has only the best class. No worker reads this scope.
const HostGroupsScope = "/host-groups"

const (
	scopeLevel = iota
	nameLevel
	serviceLevel
	endpointLevel
)

const (
	// InternalName is a name of a network. Its services, which have no endpoints there, declare the network internal.
	InternalName = "/internal"
	// HostsID takes the position of a service's ID under a host name. Its endpoints are the tasks with that name.
	HostsID = 0
)

// Selection is a part of the directory: one name of a scope or, if Name is empty, all of them.
type Selection struct{ Scope, Name string }

// IsNetwork reports whether the scope is a network.
func (s Selection) IsNetwork() bool {
	return s.Scope != IngressScope && s.Scope != RoutesScope && s.Scope != WorkersScope
}

// HasEndpoints reports whether the scope is a network or IngressScope.
func (s Selection) HasEndpoints() bool { return s.IsNetwork() || s.Scope == IngressScope }

// FindContent returns the trie of the selected names or, for one name, of its services. It is nil if there is none.
func (s Selection) FindContent(root *Node) *Node {
	names := root.FindNested(s.Scope)
	if s.Name == "" {
		return names
	}
	return names.FindNested(s.Name)
}

// IsTooLarge reports whether content is a network, or WorkersScope, whose names must be selected one by one.
func (s Selection) IsTooLarge(content *Node) bool {
	return s.Name == "" && (s.IsNetwork() || s.Scope == WorkersScope) && content.Len() > MaxSelectedNames
}

// ComputeDigest returns a value that changes when a worker needs a new copy of content.
func (s Selection) ComputeDigest(content *Node) []byte { return s.appendDigest(nil, content) }

func (s Selection) appendDigest(buffer []byte, content *Node) []byte {
	if s.IsTooLarge(content) {
		return append(buffer, 1)
	}
	hash := content.GetHash()
	return append(buffer, hash[:digestLength]...)
}

// EncodeID returns the key of a service or a task.
func EncodeID(id uint64) string { return string(binary.AppendUvarint(nil, id)) }

// DecodeID reverses EncodeID.
func DecodeID(key string) uint64 {
	id, _ := binary.Uvarint([]byte(key))
	return id
}

// EncodeGroupKey returns the key of a further leaf of a service, with its endpoints of one class. It starts with HostsID,
// so a worker of feature level 3 takes them for hosts, which the service's own leaf hides.
func EncodeGroupKey(serviceID uint64, class byte) string {
	return EncodeID(HostsID) + EncodeID(serviceID) + string([]byte{class})
}

// EncodeRetainedPortKey returns the key of a service under an ingress port that only its earlier revisions have. It
// decodes to more than any ID, so workers prefer a service that has the port in its current spec.
func EncodeRetainedPortKey(serviceID uint64) string { return EncodeID(serviceID | 1<<63) }

// DecodePortOwnerID returns the ID of the service with key under an ingress port, retained or not.
func DecodePortOwnerID(key string) uint64 { return DecodeID(key) &^ (1 << 63) }

// DecodeServiceID returns HostsID, or the ID of the service to which a leaf with key under a name belongs.
func DecodeServiceID(key string) uint64 { return DecodeID(strings.TrimPrefix(key, EncodeID(HostsID))) }

// FormatIngressName returns the name of port in IngressScope.
func FormatIngressName(port *api.Port) string {
	return strconv.FormatUint(uint64(port.GetIngress()), 10) + "/" + cmp.Or(port.GetProtocol(), "tcp")
}

// EncodeRootLeaf returns the leaf under the assignments root for a directory with hash. No protobuf message starts with
// a zero byte, so the leaf cannot pass for an assignment, nor the reverse.
func EncodeRootLeaf(hash certificate.Hash) []byte {
	return append([]byte("\x00quorate/directory/v1\x00"), hash[:]...)
}
