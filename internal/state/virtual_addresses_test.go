package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/directory"
)

func buildNetworkDeploy(name string) *api.Operation {
	deploy := buildContainerDeploy(name, 1, nil)
	deploy.GetDeployService().Spec.Task.Networks = []*api.NetworkAttachment{{Name: "back"}}
	return deploy
}

// getPublishedAddress returns the index of the virtual address that workers derive from the directory for the service name.
func (c *cluster) getPublishedAddress(name string) uint32 {
	c.t.Helper()
	c.settleTasks()
	expectedRoot := c.state.getStore().Trees.Directory.GetHash()
	c.state = reloadState(c.t, c.state)
	require.Equal(c.t, expectedRoot, c.state.getStore().Trees.Directory.GetHash())
	var keys []string
	for leaf := range c.state.getStore().Trees.Directory.FindNested("back").FindNested(name).ListLeaves() {
		keys = append(keys, leaf.Key)
	}
	require.Len(c.t, keys, 1)
	return store.GetServiceIndex(directory.DecodeServiceID(keys[0]))
}

func TestRestoredServiceHasItsVirtualAddress(t *testing.T) {
	c := newStoreCluster(t, 1)
	c.applyOperations(buildNetworkDeploy("api"))
	expected := c.getPublishedAddress("api")
	for range 2 {
		// The task of the removed service is still stopping.
		c.applyOperations(buildRemoveService("api"))
		c.applyOperations(c.buildRestore("api"))
		require.Equal(t, expected, c.getPublishedAddress("api"))
	}

	// The indexes of services have wrapped around.
	wrapAround := func() {
		c.state = c.state.fork()
		c.state.getStore().ServiceSequence = (c.state.getStore().ServiceSequence>>store.ServiceIndexBits+1)<<store.ServiceIndexBits + uint64(expected)
	}
	wrapAround()
	c.applyOperations(buildNetworkDeploy("second"))
	require.Equal(t, expected, store.GetServiceIndex(c.getService("second").Id))
	require.NotEqual(t, expected, c.getPublishedAddress("second"))

	c.applyOperations(buildRemoveService("api"), buildRemoveService("second"))
	c.settleTasks()
	wrapAround()
	c.applyOperations(buildNetworkDeploy("third"))
	c.requireLoss("api", "its virtual address")
	require.Equal(t, expected, c.getPublishedAddress("third"))
	require.NotEqual(t, expected, c.getPublishedAddress("api"))
}
