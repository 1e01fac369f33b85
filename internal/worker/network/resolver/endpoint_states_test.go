package resolver

import (
	"net/netip"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStateResponseHasTheHighestStateOfEachAddressInTheSubnet(t *testing.T) {
	records, subnet := Directory(t.TempDir()), netip.MustParseAddr("10.0.4.0")
	leaving, disputed, unknown := netip.MustParseAddr("10.0.4.2"), netip.MustParseAddr("10.0.7.254"), netip.MustParseAddr("10.0.4.3")
	query, writer := EncodeStateQuery(make([]byte, ProbeBytes), subnet), NewWriter(records)
	listStates := func() []EndpointState {
		states, isValid := DecodeStateResponse(records.respondToStateQuery(query), subnet)
		require.True(t, isValid)
		return []EndpointState{states.GetState(leaving), states.GetState(disputed), states.GetState(unknown)}
	}
	writeRecords(t, writer, map[Key]any{
		GetEndpointStateKey(leaving, EndpointLeaving): true, GetEndpointStateKey(netip.MustParseAddr("10.0.8.3"), EndpointInUse): true,
		GetEndpointStateKey(disputed, EndpointLeaving): true, GetEndpointStateKey(disputed, EndpointInUse): true,
	})
	require.Equal(t, []EndpointState{EndpointInUse, EndpointInUse, EndpointInUse}, listStates(), "the view is incomplete")
	writeRecords(t, writer, map[Key]any{CompleteViewKey: true})
	require.Equal(t, []EndpointState{EndpointLeaving, EndpointInUse, EndpointUnknown}, listStates())

	responseToProbe := slices.Concat(query[:ProbeBytes], []byte{10, 0, 8, 0}, make([]byte, len(EndpointStates{})))
	_, isValid := DecodeStateResponse(responseToProbe, subnet)
	require.False(t, isValid)
}
