package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// addOperator returns the path of a new operator's configuration, and a client with it.
func addOperator(t *testing.T, cluster *testcluster.Cluster, name string, role api.Role, prefix string) (string, *client.Client) {
	t.Helper()
	config := client.Config{Key: certificate.GenerateKey(), Trust: cluster.Trust}
	key, path := config.Key.Public(), filepath.Join(t.TempDir(), name+".yaml")
	operator := &api.Operator{Name: name, Key: key[:], Role: role, ServicePrefix: prefix}
	require.NoError(t, cluster.Client.Execute(t.Context(), &api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}}).Err)
	require.NoError(t, config.Save(path))
	connected, err := client.Dial(t.Context(), config, link.WithNetwork[client.Option](cluster.NewNetwork()))
	require.NoError(t, err)
	t.Cleanup(func() { connected.Close() })
	return path, connected
}

func TestCancellationOfACommandThatOnlyTheEventsHoldIsRejected(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		applied := cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web"}})
		require.NoError(t, applied.Err)
		// The next command of the session acknowledges the result.
		require.NoError(t, cluster.Client.ScaleService(t.Context(), "web", 0).Err)
		_, err := cluster.Client.GetCommandResult(t.Context(), applied.CommandID)
		require.Equal(t, api.ResultCode_RESULT_CODE_NOT_FOUND, client.GetResultCode(err))

		output := runCommand(t, cluster, app.ExitRejected, "command", "cancel", applied.CommandID.String(), "--format", "json")
		require.Contains(t, output, `"outcome": "rejected"`)
	})
}

func TestRejectionsDisplaceNoChangeFromTheEvents(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		runCommand(t, cluster, 0, "service", "create", "--detach", "--name", "payments", "app")
		_, scaler := addOperator(t, cluster, "scaler", api.Role_ROLE_SCALER, "shop-")
		for range 120 {
			require.Equal(t, client.StatusRejected, scaler.ScaleService(t.Context(), "payments", 2).Status)
		}
		output := runCommand(t, cluster, 0, "events", "--service", "payments")
		require.Regexp(t, `^\S+ service.deploy payments by admin applied`, output)
		require.Equal(t, 100, strings.Count(output, "permission_denied"), "rejections")
	})
}

func TestScalerDoesNotMakeAnUpdateFail(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	runCommand(t, cluster, 0, "service", "create", "--detach", "--name", "web", "app")
	ctx, cancel := context.WithCancel(t.Context())
	var scalers sync.WaitGroup
	defer scalers.Wait()
	defer cancel()
	for index := range uint32(8) {
		scalers.Go(func() {
			for ctx.Err() == nil {
				cluster.Client.ScaleService(ctx, "web", 2+index)
			}
		})
	}
	for attempt := range 10 {
		runCommand(t, cluster, 0, "service", "update", "--detach", "--env-add", fmt.Sprint("ATTEMPT=", attempt), "web")
	}
	require.Empty(t, runCommand(t, cluster, 0, "events", "--stream", "rejections"), "rejected attempts")
}

func TestUnchangedSecretIsRecognizedByAnotherKeyDespiteAFaultyManager(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{WrapNetwork: func(index int, network transport.Network) transport.Network {
			return testcluster.EditClientResponses(network, func(response *api.ClientResponse) {
				if index == 0 && response.SecretComparison != nil {
					response.SecretComparison = make([]byte, len(response.SecretComparison))
				}
			})
		}})
		directory := t.TempDir()
		stackPath := filepath.Join(directory, "stack.yml")
		const stackFile = "services: {db: {image: postgres, secrets: [password]}}\nsecrets: {password: {file: password}}"
		require.NoError(t, os.WriteFile(stackPath, []byte(stackFile), 0o600))
		deployValue := func(configPath, value string) string {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "password"), []byte(value), 0o600))
			output := runCommand(t, cluster, 0, "--config", configPath, "stack", "deploy", "--detach", "-c", stackPath, "shop")
			return strings.Join(strings.Fields(output), " ")
		}
		ciPath, _ := addOperator(t, cluster, "ci", api.Role_ROLE_DEPLOYER, "shop_")
		const unchanged, updated = "unchanged secret shop_password unchanged service shop_db", "update secret shop_password update service shop_db"
		deployValue(cluster.AdminConfigPath, "first")
		require.Equal(t, unchanged, deployValue(ciPath, "first"))
		require.Equal(t, updated, deployValue(ciPath, "second"))
		require.Equal(t, unchanged, deployValue(cluster.AdminConfigPath, "second"))
		rotatedPath := filepath.Join(directory, "rotated")
		require.NoError(t, os.WriteFile(rotatedPath, []byte("rotated"), 0o600))
		runCommand(t, cluster, 0, "--config", ciPath, "secret", "update", "--detach", "shop_password", rotatedPath)
		require.Equal(t, unchanged, deployValue(cluster.AdminConfigPath, "rotated"))
		require.Equal(t, updated, deployValue(cluster.AdminConfigPath, "second"))
		// This write keeps the labels, whose fingerprints are then those of an earlier version.
		require.NoError(t, cluster.Client.PutSecret(t.Context(), "shop_password", []byte("third"), api.WriteMode_WRITE_MODE_UPDATE, nil).Err)
		require.Equal(t, updated, deployValue(cluster.AdminConfigPath, "second"))
	})
}
