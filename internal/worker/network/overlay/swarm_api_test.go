package overlay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

func TestGuestWithManyBalancedServicesBlocksNoOtherTenant(t *testing.T) {
	requests, view, swarmView := resolver.Directory(t.TempDir()), discovery.View{}, &workerpb.SwarmView{}
	guests, services := directory.Selection{Scope: directory.GetGuestScope("edge")}, (*directory.Node)(nil).Set("service", []byte{}, nil)
	addGuest := func(name string) directory.Selection {
		view[guests] = view[guests].Set(name, nil, services)
		swarmView.Services = append(swarmView.Services, &workerpb.SwarmService{
			Name: name, Networks: []string{"edge"}, GuestNetworks: []string{"edge"}, Labels: []*api.Label{{Key: "traefik.swarm.lbswarm", Value: "true"}},
		})
		return directory.Selection{Scope: guests.Scope, Name: name}
	}
	poll := func() []directory.Selection {
		selected, expired := selectRequests(requests.ListRequests(), view)
		for _, name := range expired {
			requests.RemoveRequest(name)
		}
		for _, name := range selected {
			view[name] = services
		}
		return selected
	}
	for index := range resolver.MaxRequests + 100 {
		addGuest(fmt.Sprint("greedy-", index))
	}
	requestBalancedServices(requests, swarmView)
	require.Len(t, poll(), maxRequestedNames)

	later := addGuest("shop-web")
	requestBalancedServices(requests, swarmView)
	_, err := requests.AddRequest(directory.Selection{Scope: "other", Name: "resolved"})
	require.NoError(t, err, "a task's request beside those of the view")
	for range 2 {
		require.Contains(t, poll(), later)
		requestBalancedServices(requests, swarmView)
	}
}
