package progress

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker/driver/memory"
)

func observeDoneGoal(context.Context) (observation, error) {
	return observation{done: true, stabilityPeriod: stabilityPeriod}, nil
}

func TestWaitForManyServicesBoundsItsConcurrentReads(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, _ *testcluster.Cluster, conn *app.Connection) {
		var readCount atomic.Int32
		observeSlowly := func(ctx context.Context) (observation, error) {
			defer readCount.Add(-1)
			if count := readCount.Add(1); count > maxConfirmationReads {
				return observation{}, fmt.Errorf("%d concurrent reads", count)
			}
			time.Sleep(time.Second)
			return observeDoneGoal(ctx)
		}
		var failureCount atomic.Int32
		observers := make([]Observer, 2*maxConfirmationReads)
		for index := range observers {
			check := &stabilityCheck{conn: conn, serviceName: "web", observeWatch: observeDoneGoal, observeFresh: observeSlowly}
			observers[index] = func(ctx context.Context) (observation, error) {
				current, err := check.observeProgress(ctx)
				if err != nil {
					failureCount.Add(1)
				}
				return current, err
			}
		}
		require.NoError(t, followGoals(t.Context(), observers, newProgressDisplay(io.Discard), DefaultProgressTimeout))
		require.Zero(t, failureCount.Load())
	})
}

func TestWaitRetriesARefusedConfirmationUntilItsTimeout(t *testing.T) {
	runWithRunningTask(t, nil, func(t *testing.T, _ *testcluster.Cluster, conn *app.Connection) {
		waitWithRefusals := func(refusalCount int) error {
			check := &stabilityCheck{conn: conn, serviceName: "web", observeWatch: observeDoneGoal}
			check.observeFresh = func(ctx context.Context) (observation, error) {
				if refusalCount--; refusalCount >= 0 {
					return observation{}, &client.QuorumError{Summary: "no quorum"}
				}
				return observeDoneGoal(ctx)
			}
			return followGoals(t.Context(), []Observer{check.observeProgress}, newProgressDisplay(io.Discard), 10*time.Second)
		}
		require.NoError(t, waitWithRefusals(2))
		require.ErrorContains(t, waitWithRefusals(1_000_000), "no quorum")
	})
}

func TestStabilityPeriodRestartsAfterAnImmediateRestart(t *testing.T) {
	runWithRunningTask(t, &api.RestartPolicy{DelayMs: new(uint32(100))}, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		check := &stabilityCheck{conn: conn, serviceName: "web", observeWatch: observeDoneGoal, observeFresh: observeDoneGoal}
		const exitDelay = stabilityPeriod * 6 / 10
		startedAt := time.Now()
		time.AfterFunc(exitDelay, func() { cluster.Workers[0].Driver.(*memory.Driver).CrashTasks() })
		require.NoError(t, followGoals(t.Context(), []Observer{check.observeProgress}, newProgressDisplay(io.Discard), DefaultProgressTimeout))
		require.GreaterOrEqual(t, time.Since(startedAt), exitDelay+stabilityPeriod)
	})
}

func TestWaitFailsIfItsTaskExitsOnADisconnectedWorker(t *testing.T) {
	restart := &api.RestartPolicy{Condition: api.RestartCondition_RESTART_CONDITION_NONE}
	runWithRunningTask(t, restart, func(t *testing.T, cluster *testcluster.Cluster, conn *app.Connection) {
		driver := cluster.Workers[0].Driver.(*memory.Driver)
		cluster.Workers[0].Stop()
		driver.CrashTasks()
		require.ErrorContains(t, conn.Client.ConfirmTasks(t.Context(), "web"), "does not respond")
		require.Error(t, followGoals(t.Context(), []Observer{ObserveDeploy(conn, "web")}, newProgressDisplay(io.Discard), DefaultProgressTimeout))
	})
}

func TestGoalsShareAClusterReadThatStartsAfterTheirCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := newSharedReads()
		var readCount, staleCount atomic.Uint32
		readCluster := func(ctx context.Context) (*api.ClusterInfo, error) {
			cluster := &api.ClusterInfo{FeatureLevel: readCount.Add(1)}
			time.Sleep(time.Second)
			return cluster, ctx.Err()
		}
		var calls sync.WaitGroup
		for range maxPolledGoals {
			calls.Go(func() {
				earlierCount := readCount.Load()
				if cluster, _ := reads.getCluster(t.Context(), readCluster); cluster.GetFeatureLevel() <= earlierCount {
					staleCount.Add(1)
				}
			})
			synctest.Wait()
		}
		calls.Wait()
		require.EqualValues(t, 2, readCount.Load())
		require.Zero(t, staleCount.Load())
	})
}
