package workload

import (
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/specflags"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func newConnection(cluster *testcluster.Cluster) *app.Connection {
	return &app.Connection{App: &app.App{Timeout: testcluster.Timeout, Stderr: io.Discard}, Client: cluster.Client}
}

func TestEverySimultaneousServiceUpdateApplies(t *testing.T) {
	const updateCount = 30
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		require.NoError(t, cluster.Client.DeployService(t.Context(), &api.ServiceSpec{Name: "web", Task: &api.TaskSpec{Image: "web"}}).Err)
		var updates sync.WaitGroup
		for index := range updateCount {
			flags := pflag.NewFlagSet("update", pflag.ContinueOnError)
			editor := specflags.NewEditor(flags, true)
			require.NoError(t, flags.Parse([]string{fmt.Sprintf("--label-add=key%d=value", index)}))
			updates.Go(func() {
				_, err := updateService(t.Context(), newConnection(cluster), "web", editor, &imageOptions{}, 0)
				assert.NoError(t, err)
			})
		}
		updates.Wait()
		service, err := cluster.Client.GetService(t.Context(), "web")
		require.NoError(t, err)
		require.Len(t, service.Spec.Labels, updateCount)
	})
}

func TestPreconditionThatFailsWithoutAChangeEndsTheAttempts(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		conn, preconditions := newConnection(start(testcluster.Options{})), &api.Preconditions{}
		preconditions.ExpectService("absent", &api.ServiceInfo{Id: 1})
		attemptCount := 0
		err := app.RetryAfterChange(func() error {
			attemptCount++
			require.LessOrEqual(t, attemptCount, 5)
			_, err := conn.ExecuteIf(t.Context(), preconditions, api.MakeServiceRemoval("absent"))
			return err
		})
		require.True(t, client.IsPreconditionFailure(err), err)
	})
}
