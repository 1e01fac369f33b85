package overlay

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

func createScopeContent(prefix string, nameCount int) (content *directory.Node) {
	for index := range nameCount {
		content = content.Set(fmt.Sprint(prefix, index), nil, (*directory.Node)(nil).Set("service", []byte{}, nil))
	}
	content.Seal(0)
	return content
}

func TestNamesOfSmallNetworksAreFollowedOnEarlierLargeOnes(t *testing.T) {
	router := openPolledRouter(t)
	view := discovery.View{
		{Scope: "first"}: createScopeContent("cache", 1), {Scope: "large"}: createScopeContent("web", 257), {Scope: "last"}: createScopeContent("db", 1),
	}
	router.AddTask(1, &Attachment{Address: ConvertAddress(getTaskAddress(0, 2)), Networks: []string{"first", "large", "last"}})
	router.ApplyView(getWorkerKey(0), view)
	require.Contains(t, router.ListSelections(), directory.Selection{Scope: "large", Name: "db0"})
	require.NotContains(t, router.ListSelections(), directory.Selection{Scope: "large", Name: "cache0"})

	networks := []string{"large"}
	for index := range 5 {
		networks = append(networks, fmt.Sprint("full", index))
		view[directory.Selection{Scope: networks[index+1]}] = createScopeContent(networks[index+1], 256)
	}
	router.AddTask(2, &Attachment{Address: ConvertAddress(getTaskAddress(0, 3)), Networks: networks})
	router.ApplyView(getWorkerKey(0), view)
	requested := directory.Selection{Scope: "large", Name: "web1"}
	_, err := router.site.getResolver().AddRequest(requested)
	require.NoError(t, err)
	selections, nameCount := router.ListSelections(), 0
	for _, selection := range selections {
		if selection.Scope == "large" && selection.Name != "" && selection.Name != directory.InternalName {
			nameCount++
		}
	}
	require.Equal(t, maxRequestedNames, nameCount)
	require.Contains(t, selections, requested)
}
