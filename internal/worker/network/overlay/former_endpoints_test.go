package overlay

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/nftables"
)

// selectSubset returns the view of a worker whose network has a service with taskCount tasks.
func selectSubset(t *testing.T, taskCount int) discovery.View {
	endpoints := make([]*workerpb.DirectoryEndpoint, taskCount)
	for index := range endpoints {
		endpoints[index] = &workerpb.DirectoryEndpoint{Address: getTaskAddress(1, 2+index)}
	}
	query := directory.Query{Selection: directory.Selection{Scope: "red"}, WorkerKey: getWorkerKey(0)}
	root := (*directory.Node)(nil).Set("red", nil, setService(nil, "red", 1, endpoints...)[query.Selection])
	root.Seal(0)
	verified, err := query.Verify(root.GetHash(), query.Prove(root, 0), nil)
	require.NoError(t, err)
	return discovery.View{query.Selection: query.FindContent(verified)}
}

// NET-122.
func TestTaskThatLeavesTheSubsetStaysReachableForCachedResponses(t *testing.T) {
	const taskCount = directory.MaxSelectedEndpoints
	p, fresh, grown := newRecordedPlanner(), newRecordedPlanner(), selectSubset(t, 4*taskCount)
	p.applyView(selectSubset(t, taskCount))
	before, startedAt := maps.Clone(p.writtenElements), time.Now()
	p.applyView(grown)
	fresh.applyView(grown)
	require.Equal(t, fresh.writtenRecords, p.writtenRecords)
	require.Equal(t, fresh.listValues("service_targets"), p.listValues("service_targets"))

	p.expireFormerEndpoints(startedAt.Add(confirmationMargin))
	formerCount := 0
	for index := range taskCount {
		address := ConvertAddress(getTaskAddress(1, 2+index))
		peer, number := p.getPeerElement("red", address), nftables.Element{Set: addressNumbersSet, Key: address.String()}
		require.Contains(t, p.writtenElements, peer)
		require.Equal(t, before[number], p.writtenElements[number])
		if _, isSelected := fresh.writtenElements[peer]; !isSelected {
			formerCount++
		}
	}
	require.Positive(t, formerCount)

	p.expireFormerEndpoints(time.Now().Add(formerEndpointLifetime))
	require.Equal(t, fresh.writtenElements, p.writtenElements)
}
