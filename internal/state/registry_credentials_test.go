package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

const webRegistrySecret = "web" + api.RegistrySecretSuffix

func buildPrivateDeploy(image string) *api.Operation {
	return buildEditedDeploy("web", 1, func(spec *api.ServiceSpec) {
		spec.Task = buildContainerDeploy("web", 1, &api.ContainerSpec{}).GetDeployService().Spec.Task
		spec.Update = &api.UpdatePolicy{StartFirst: true}
		spec.Rollback = spec.Update
		spec.Task.Image, spec.Task.UnresolvedImage = image, true
		spec.Task.Secrets = []*api.SecretReference{{Name: webRegistrySecret, RegistryCredentials: true}}
	})
}

// buildRegistryAuthWrite returns the write of --with-registry-auth, which labels the secret with its owner.
func (c *cluster) buildRegistryAuthWrite(content string) *api.Operation {
	operation := c.buildPutSecret(webRegistrySecret, content)
	operation.GetPutSecret().Labels = []*api.Label{{Key: "quorate.service", Value: "web"}}
	return operation
}

// completeWebRollout also leaves time for the sweep of secrets, and returns the version of the service's credentials.
func (c *cluster) completeWebRollout(operations ...*api.Operation) uint64 {
	c.applyOperations(operations...)
	for range 40 {
		c.settleTasks()
		c.advanceTime(1000, 0, 1, 2)
	}
	require.Nil(c.t, c.state.getStore().LookUpService("web").Config.Fallback, "the rollout has not completed")
	return c.getService("web").Spec.Task.Secrets[0].Version
}

// newClusterAfterRegistryChange has written versions 1 and 2 of the credentials for one registry, and version 3 for the current one.
func newClusterAfterRegistryChange(t *testing.T, level uint32) *cluster {
	c := newClusterAtLevel(t, level)
	c.completeWebRollout(buildAddContainerWorker("w0"), c.buildRegistryAuthWrite("first"), buildPrivateDeploy("first.example/web"))
	c.completeWebRollout(c.buildRegistryAuthWrite("first, rotated"))
	require.EqualValues(t, 3, c.completeWebRollout(buildPrivateDeploy("second.example/web"), c.buildRegistryAuthWrite("second")))
	return c
}

func buildWebRollback(revision uint64) *api.Operation {
	return &api.Operation{Kind: &api.Operation_RollbackService{RollbackService: &api.RollbackService{Name: "web", Revision: revision}}}
}

func TestRollbackToAnotherRegistryRestoresItsNewestCredentials(t *testing.T) {
	c := newClusterAfterRegistryChange(t, 4)
	require.EqualValues(t, 2, c.completeWebRollout(buildWebRollback(0)))
	require.EqualValues(t, 3, c.completeWebRollout(buildWebRollback(0)))
	require.EqualValues(t, 2, c.completeWebRollout(buildWebRollback(1)))
	require.Equal(t, []uint64{2, 3}, c.listSecretVersions(webRegistrySecret))
	require.EqualValues(t, 4, c.completeWebRollout(c.buildRegistryAuthWrite("first, rotated again")))
	require.Equal(t, []uint64{3, 4}, c.listSecretVersions(webRegistrySecret))
}

func TestRollbackSelectsNoCredentialsThatLevel3HasDeleted(t *testing.T) {
	c := newClusterAfterRegistryChange(t, 3)
	c.activateLevel4()
	require.Equal(t, []uint64{3}, c.listSecretVersions(webRegistrySecret))
	require.EqualValues(t, 3, c.completeWebRollout(buildWebRollback(1)))
}

func TestRollbackToAnotherRegistryKeepsTheCredentialsOfASecretUpdate(t *testing.T) {
	c := newClusterAfterRegistryChange(t, 4)
	c.applyOperations(c.buildPutSecret(webRegistrySecret, "first and second, rotated"))
	require.EqualValues(t, 4, c.completeWebRollout(buildWebRollback(1)))
}

func TestRollbackToAnotherRegistryKeepsTheCredentialsOfASecretUpdateWithALabel(t *testing.T) {
	for key, expectedVersion := range map[string]uint64{"rotated": 4, api.StackLabel: 2, api.FingerprintLabel: 2, "quorate.stack.fingerprint": 2} {
		c := newClusterAfterRegistryChange(t, 4)
		write := c.buildRegistryAuthWrite("rotated")
		write.GetPutSecret().Labels = append(write.GetPutSecret().Labels, &api.Label{Key: key, Value: "web"})
		c.applyOperations(write)
		require.Equal(t, expectedVersion, c.completeWebRollout(buildWebRollback(1)), key)
	}
}

func TestRollbackToAnotherRepositoryOffersItsCredentialsToTheWorker(t *testing.T) {
	c := newCluster(t)
	c.completeWebRollout(buildAddContainerWorker("w0"), c.buildRegistryAuthWrite("for old"), buildPrivateDeploy("registry.example/old"))
	c.completeWebRollout(buildPrivateDeploy("registry.example/new"), c.buildRegistryAuthWrite("for new"))
	c.completeWebRollout(c.buildRegistryAuthWrite("for new, rotated"))
	require.Equal(t, []uint64{1, 3}, c.listSecretVersions(webRegistrySecret))
	_, _, err := c.state.GetSecretForWorker(0, webRegistrySecret, 1, 0)
	require.ErrorContains(t, err, "no task of the worker uses")

	c.applyOperations(buildWebRollback(1))
	c.state = reloadState(t, c.state)
	for _, version := range []uint64{1, 3} {
		_, _, err = c.state.GetSecretForWorker(0, webRegistrySecret, version, 0)
		require.NoError(t, err, "version %d", version)
	}
}
