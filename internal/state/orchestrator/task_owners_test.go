package orchestrator

import (
	"fmt"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/directory"
)

func TestProofOfATaskOwnerHasTheTask(t *testing.T) {
	s, service := newContainerSimulation(t, 3), makeNetworkedSpec("web", "v1", 2*directory.MaxSelectedEndpoints, 8080)
	service.Task.Container = &api.ContainerSpec{Hostname: "node-{{.Task.Slot}}"}
	s.deployService(service)
	s.runBlock(func(o *Orchestrator) {
		s.requireNoError(o.UpdateNetwork(&api.UpdateNetwork{AddressRange: &api.AddressRange{Address: 10 << 24, PrefixLength: 12}}))
	})
	s.deployService(makeNetworkedSpec("new-range", "v1", 3, 8081))
	reader, owners := newReader(s.fleet), map[string]bool{}
	root, _ := reader.GetDirectory()
	for w := range s.fleet.store.ListContainerWorkers() {
		for task := range w.Tasks.All() {
			a := task.Address
			for _, name := range []string{fmt.Sprint("task-", task.ID), fmt.Sprintf("%d.%d.%d.%d.in-addr.arpa", byte(a), byte(a>>8), byte(a>>16), a>>24)} {
				owner, found := reader.FindTaskOwner(directory.Query{Selection: directory.Selection{Scope: "backend", Name: name}})
				require.True(t, found, name)
				proven := lo.Must(owner.Verify(root.GetHash(), owner.Prove(root, 0), nil))
				endpoint, _ := owner.FindEndpoint(proven, task.ID)
				require.NotNil(t, endpoint, name)
				owners[owner.Name] = true

				_, found = reader.FindTaskOwner(directory.Query{Selection: directory.Selection{Scope: "frontend", Name: name}})
				require.False(t, found, "%s on another network", name)
			}
		}
	}
	require.True(t, owners["web"] && owners["new-range"])
	require.Greater(t, len(owners), directory.MaxSelectedEndpoints, "the tasks outside the subset need their host names")
}

func TestOwnerOfAVirtualAddressIsItsService(t *testing.T) {
	s := newContainerSimulation(t, 1)
	s.deployService(makeNetworkedSpec("other", "v1", 1, 8080))
	s.deployService(makeNetworkedSpec("web", "v1", 1, 8081))
	address := directory.GetServiceAddress(s.fleet.store.Network.GetAddressRange(), s.fleet.store.LookUpService("web").ID)
	for scope, expected := range map[string]bool{"backend": true, "frontend": false} {
		owner, found := newReader(s.fleet).FindTaskOwner(directory.Query{Selection: directory.Selection{Scope: scope, Name: directory.FormatServiceAddressName(address)}})
		require.Equal(t, expected, found, scope)
		require.Equal(t, "web", owner.Name)
	}
}
