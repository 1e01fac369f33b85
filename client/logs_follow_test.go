package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestFollowerGetsTheOutputOfEveryTaskThatEndsBetweenTwoListings(t *testing.T) {
	t.Parallel()
	const replicas = 30
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1, ProcessDriver: true, AllowCommands: true})
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	spec := &api.ServiceSpec{
		Name: "job", Task: &api.TaskSpec{Image: "job", Command: []string{"echo", "line"}},
		Restart: &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE},
	}
	require.NoError(t, cluster.Client.DeployService(ctx, spec).Err)
	waitForCompletions := func(count uint32) {
		cluster.WaitUntil(func(ctx context.Context) error {
			service, err := cluster.Client.GetService(ctx, "job")
			if err == nil && service.CompletedTasks < count {
				return errors.New("some replicas have not completed")
			}
			return err
		})
	}
	waitForCompletions(1)
	lineCounts, errComplete := map[uint64]int{}, errors.New("complete")
	err := cluster.Client.ReadLogs(ctx, "job", client.LogOptions{Follow: true}, func(line client.LogLine) error {
		// The follower lists no tasks while it waits for this function.
		if lineCounts[line.TaskID]++; len(lineCounts) == 1 {
			require.NoError(t, cluster.Client.ScaleService(ctx, "job", replicas).Err)
			waitForCompletions(replicas)
		}
		require.NoError(t, line.Err)
		require.Equal(t, 1, lineCounts[line.TaskID])
		if len(lineCounts) == replicas {
			return errComplete
		}
		return nil
	})
	require.ErrorIs(t, err, errComplete, "the follower has the output of %d tasks", len(lineCounts))
}
