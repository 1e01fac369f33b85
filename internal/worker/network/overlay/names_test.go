package overlay

import (
	"encoding/json"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestLeavesOfALargeServiceAreMerged(t *testing.T) {
	serving := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 2)}
	unready := &workerpb.DirectoryEndpoint{Address: getTaskAddress(0, 3), IsFallback: true, IsUnready: true}
	p, view, network := newRecordedPlanner(), setService(nil, "a", 1, serving), directory.Selection{Scope: "a"}
	group := (*directory.Node)(nil).Set(directory.EncodeID(3), api.Encode(unready), nil)
	services := view[network].FindNested("service1").Set(directory.EncodeGroupKey(1, 2), nil, group)
	view[network] = view[network].Set("service1", nil, services)
	view[network].Seal(0)
	p.applyView(view)

	var record resolver.Name
	require.NoError(t, json.Unmarshal([]byte(p.writtenRecords[resolver.GetNameKey("a", "service1")]), &record))
	require.ElementsMatch(t, []netip.Addr{ConvertAddress(serving.Address), ConvertAddress(unready.Address)}, record.Peers)
	require.Equal(t, []netip.Addr{ConvertAddress(serving.Address)}, record.Tasks)
	require.Len(t, record.Services, 1)
	require.Equal(t, []string{"10.66.0.2"}, p.listValues("service_targets"))
}
