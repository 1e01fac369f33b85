package overlay

import (
	"fmt"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
	"github.com/quorate/quorate/internal/worker/network/resolver"
)

// addNetwork adds a network with nameCount names to view, and returns them.
func addNetwork(view discovery.View, scope string, nameCount int) (names []directory.Selection) {
	network, services := directory.Selection{Scope: scope}, (*directory.Node)(nil).Set("service", []byte{}, nil)
	for index := range nameCount {
		name := directory.Selection{Scope: scope, Name: fmt.Sprint("name", index)}
		view[network], view[name], names = view[network].Set(name.Name, nil, services), services, append(names, name)
	}
	return names
}

func TestRequestsOfOtherNetworksLeaveRoomForANewName(t *testing.T) {
	view := discovery.View{}
	requests := addNetwork(view, "greedy", maxRequestedNames)
	for index := range 4 {
		requests = append(requests, addNetwork(view, fmt.Sprint("small", index), 255)...)
	}
	removed, fresh := directory.Selection{Scope: "small0", Name: "removed"}, addNetwork(view, "large", 300)[0]
	delete(view, fresh)
	requests = append([]directory.Selection{fresh, removed}, requests...)
	selected, expired := selectRequests(requests, view)
	require.Contains(t, selected, fresh)
	require.Len(t, selected, maxRequestedNames)
	require.Contains(t, expired, removed)
	require.Equal(t, resolver.MaxRequests-spareRequestCount, len(requests)-len(expired))
}

func TestNewNameReplacesTheLeastRecentlyUsedOne(t *testing.T) {
	for _, scope := range []string{"apps", directory.GetGuestScope("public")} {
		view := discovery.View{}
		requests := addNetwork(view, scope, maxRequestedNames+1)
		// This name is the last in the fair order of guests.
		fresh, content := directory.Selection{Scope: scope, Name: "name999"}, view[requests[0]]
		requests = append([]directory.Selection{fresh}, lo.Without(requests, fresh)...)
		delete(view, fresh)
		for range 2 {
			selected, expired := selectRequests(requests, view)
			require.Contains(t, selected, fresh)
			require.Len(t, selected, maxRequestedNames)
			require.True(t, scope != "apps" || slices.Equal(expired, requests[maxRequestedNames:]))
			view[fresh] = content
		}
	}
}

func TestNonexistentNamesReplaceFewExistingOnes(t *testing.T) {
	view := discovery.View{}
	existing := addNetwork(view, "apps", maxRequestedNames-reservedRequestCount)
	external := lo.Times(maxRequestedNames, func(index int) directory.Selection {
		return directory.Selection{Scope: "apps", Name: fmt.Sprint(index, ".example.com")}
	})
	selected, _ := selectRequests(append(external, existing...), view)
	require.Subset(t, selected, existing)
}
