package state

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTaskOfARemovedSecretGetsNoShareOfANewOneWithItsName(t *testing.T) {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), c.buildPutSecret("key", "old"), buildDeploy("web", 1, "key"))
	c.settleTasks()
	c.applyOperations(pauseOperation)
	c.applyOperations(buildRemoveService("web"))
	c.applyOperations(buildRemoveSecret("key"))
	c.applyOperations(c.buildPutSecret("key", "new"))
	require.Len(t, c.listSecretReferences(0), 1, "the task is still assigned")
	require.NotNil(t, c.state.GetSecretVersionDigest("key", 1))
	_, _, err := c.state.GetSecretForWorker(0, "key", 1, 0)
	require.ErrorContains(t, err, "no task of the worker uses")
}
