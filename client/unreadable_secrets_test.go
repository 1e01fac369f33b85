package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
)

func TestSecretUpdateMustCoverEveryUnreadableSecretOfARunningService(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		task := &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "password", Version: 1}, {Name: "certificate", Version: 1}}}
		otherVersion := &api.SecretVersionInfo{Version: 1}
		f.setFilter(func(request *api.ClientRequest, response *api.ClientResponse) bool {
			if response.Read != nil {
				setResult(request, response, &api.QueryResult{
					Code:     api.ResultCode_RESULT_CODE_APPLIED,
					Services: []*api.ServiceInfo{{Spec: &api.ServiceSpec{Name: "db", Task: task}, RunningTasks: 1}},
					Secrets: []*api.SecretInfo{
						{Name: "password", Versions: []*api.SecretVersionInfo{{Version: 1}}}, {Name: "certificate", Versions: []*api.SecretVersionInfo{otherVersion}},
					},
				})
			}
			return true
		}, 0, 1, 2, 3)
		c := f.dial()
		outcome := c.PutSecret(t.Context(), "password", []byte("value"), api.WriteMode_WRITE_MODE_UPSERT, nil)
		expectStatus(t, outcome, StatusRefused)
		require.ErrorContains(t, outcome.Err, "`quorate secret update password FILE certificate FILE`")
		require.False(t, IsTransient(outcome.Err))
		require.Zero(t, f.countRequests(hasCommands))
		require.NoError(t, c.CheckSecretWrite(t.Context(), "password", "certificate"))
		put := &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: &api.PutSecret{Name: "password"}}}
		next := &api.ServiceSpec{Name: "db", Task: &api.TaskSpec{Secrets: []*api.SecretReference{{Name: "password"}, {Name: "certificate"}}}}
		deploy := &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: next}}}
		require.ErrorIs(t, c.CheckSecretOperations(t.Context(), put, deploy), ErrUnreadableSecret)
		next.Task.Secrets = next.Task.Secrets[:1]
		require.NoError(t, c.CheckSecretOperations(t.Context(), put, deploy))
		f.update(func() { otherVersion.ManagerSetHashes = [][]byte{{1}} })
		expectStatus(t, c.PutSecret(t.Context(), "password", []byte("value"), api.WriteMode_WRITE_MODE_UPSERT, nil), StatusApplied)
	})
}
