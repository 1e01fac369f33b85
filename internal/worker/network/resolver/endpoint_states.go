package resolver

import (
	"bytes"
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quorate/quorate/internal/wire/directory"
)

// A worker that stops a task asks the other workers' resolvers which addresses of its subnet their names and balancers still
// lead to. The resolver responds from the records, so the response is also true while the agent is stopped or late.
//
//	query:    a probe | the first address of the subnet
//	response: the query | EndpointStates
//
// A resolver of release 0.5.0 responds as to a probe. That names its own subnet instead, and so does not repeat the query.

// StateQueryBytes is the length of a query for EndpointStates.
const StateQueryBytes = ProbeBytes + 4

// EndpointState is what a worker's copies of the directory say of an address.
type EndpointState byte

// Of several states of one address, the highest holds.
const (
	// EndpointUnknown is also the state of a task of which the worker has yet to learn.
	EndpointUnknown EndpointState = iota
	EndpointLeaving
	EndpointInUse
)

const (
	endpointStateClass = '5'
	endpointStateBits  = 2
	statesPerByte      = 8 / endpointStateBits
)

// CompleteViewKey is the key of the value true while the agent awaits no first copy of a selection. Such a copy may be
// outdated when it arrives, so without this record every address counts as EndpointInUse.
const CompleteViewKey Key = "6"

// GetEndpointStateKey returns the key of the value true if a copy has address in state. The keys of one subnet share a shard.
func GetEndpointStateKey(address netip.Addr, state EndpointState) Key {
	subnet := netip.PrefixFrom(address, directory.SubnetBits).Masked().Addr()
	return getEndpointStatePrefix(subnet) + Key(strconv.Itoa(getStateIndex(address)<<endpointStateBits|int(state)))
}

func getEndpointStatePrefix(subnet netip.Addr) Key {
	return Key(string(endpointStateClass) + subnet.String() + " ")
}

func getStateIndex(address netip.Addr) int {
	octets := address.As4()
	return (int(octets[2])<<8 | int(octets[3])) % directory.SubnetSize
}

// EndpointStates has the state of each address of one subnet.
type EndpointStates [directory.SubnetSize / statesPerByte]byte

// GetState returns the state of an address of the subnet.
func (s *EndpointStates) GetState(address netip.Addr) EndpointState {
	return s.getStateAt(getStateIndex(address))
}

func (s *EndpointStates) getStateAt(index int) EndpointState {
	return EndpointState(s[index/statesPerByte]>>(index%statesPerByte*endpointStateBits)) & (1<<endpointStateBits - 1)
}

func (s *EndpointStates) raiseState(index int, state EndpointState) {
	if previous := s.getStateAt(index); state > previous {
		s[index/statesPerByte] += byte(state-previous) << (index % statesPerByte * endpointStateBits)
	}
}

// ReadEndpointStates returns the states of the subnet that starts at the address subnet.
func (d Directory) ReadEndpointStates(subnet netip.Addr) (states EndpointStates) {
	var isComplete bool
	var shard map[Key]bool
	prefix := getEndpointStatePrefix(subnet)
	d.readRecord(CompleteViewKey, &isComplete)
	encoded, err := os.ReadFile(filepath.Join(d.getRecordsPath(), prefix.getShardName()))
	if !isComplete || !os.IsNotExist(err) && json.Unmarshal(encoded, &shard) != nil {
		for index := range directory.SubnetSize {
			states.raiseState(index, EndpointInUse)
		}
	}
	for key := range shard {
		suffix, isInSubnet := strings.CutPrefix(string(key), string(prefix))
		if number, err := strconv.ParseUint(suffix, 10, 16); isInSubnet && err == nil {
			states.raiseState(int(number>>endpointStateBits)%directory.SubnetSize, EndpointState(number%(1<<endpointStateBits)))
		}
	}
	return states
}

// EncodeStateQuery returns the query for the subnet that starts at the address subnet. probe has ProbeBytes.
func EncodeStateQuery(probe []byte, subnet netip.Addr) []byte {
	return slices.Concat(probe, subnet.AsSlice())
}

func (d Directory) respondToStateQuery(query []byte) []byte {
	states := d.ReadEndpointStates(netip.AddrFrom4([4]byte(query[ProbeBytes:])))
	return append(query, states[:]...)
}

// DecodeStateResponse returns false unless response belongs to a query for subnet. Its first ProbeBytes are then the query's.
func DecodeStateResponse(response []byte, subnet netip.Addr) (states EndpointStates, isValid bool) {
	if len(response) != StateQueryBytes+len(states) || !bytes.Equal(response[ProbeBytes:StateQueryBytes], subnet.AsSlice()) {
		return states, false
	}
	return EndpointStates(response[StateQueryBytes:]), true
}
