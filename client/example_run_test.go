package client_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// TestExamplesRunOnACluster runs the examples that need a cluster, which `go test` would only compile.
func TestExamplesRunOnACluster(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Workers: 2})
	c = cluster.Client
	t.Chdir(t.TempDir())
	require.NoError(t, cluster.AdminConfig.Save("admin.yaml"))
	require.NoError(t, os.WriteFile("password.txt", []byte("value"), 0o600))
	_, err := c.CreateBackup(t.Context(), "cluster.backup")
	require.NoError(t, err)

	for _, example := range []func(){
		Example, ExampleClient_Execute, ExampleClient_GetService, ExampleClient_Watch, ExampleClient_ListEvents,
		ExampleClient_PutSecret, ExampleClient_ReadLogs, ExampleVerifyBackup,
	} {
		require.NotPanics(t, example)
	}
	service, err := c.GetService(t.Context(), "web")
	require.NoError(t, err)
	require.EqualValues(t, 20, service.RunningTasks)

	ExampleClient_Submit()
	_, err = c.GetService(t.Context(), "web")
	require.Equal(t, api.ResultCode_RESULT_CODE_NOT_FOUND, client.GetResultCode(err))
}
