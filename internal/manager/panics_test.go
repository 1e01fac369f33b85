package manager_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// maxPanicDelay is the longest time for which panics may delay an innocent command.
const maxPanicDelay = 10 * time.Second

// exclusionDuration is for how long a deposed leader is excluded.
const exclusionDuration = time.Minute

// panicInjector makes the executions of all managers panic that satisfy its condition, while isEnabled is set.
type panicInjector struct {
	isEnabled  atomic.Bool
	panicCount atomic.Int64
	// clockOffset is added to the managers' clocks.
	clockOffset atomic.Int64
}

type panicCondition func(managerIndex int, after *state.State, block state.Block, effects *state.Effects) bool

func startWithPanics(start testcluster.StartFunc, mustPanic panicCondition) (*testcluster.Cluster, *panicInjector) {
	injector := &panicInjector{}
	cluster := start(testcluster.Options{Workers: 3, ConfigureManager: func(index int, config *manager.Config) {
		config.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(injector.clockOffset.Load())) }
		config.InspectExecution = func(block state.Block, after *state.State, effects *state.Effects) {
			if injector.isEnabled.Load() && mustPanic(index, after, block, effects) {
				injector.panicCount.Add(1)
				panic("injected panic")
			}
		}
	}})
	cluster.Apply(newDeployOperation(6))
	cluster.WaitForService("web", 6)
	// A manager that starts last may be excluded as unavailable, which must not count as an effect of a panic.
	if len(listExclusions(cluster)) > 0 {
		time.Sleep(exclusionDuration)
	}
	injector.isEnabled.Store(true)
	return cluster, injector
}

func appliesPoison(_ int, _ *state.State, block state.Block, effects *state.Effects) bool {
	return slices.ContainsFunc(block.Commands, func(command *state.Command) bool {
		return slices.Contains(command.ListTargets(), "poison") && slices.ContainsFunc(effects.Results, func(result *api.Result) bool {
			return certificate.Hash(result.CommandId) == command.ID && result.Code == api.ResultCode_RESULT_CODE_APPLIED
		})
	})
}

func newPoisonOperation() *api.Operation {
	operation := newDeployOperation(0)
	operation.GetDeployService().Spec.Name = "poison"
	return operation
}

func requireAppliedInTime(t *testing.T, send func(context.Context) client.Outcome) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), maxPanicDelay)
	defer cancel()
	require.NoError(t, send(ctx).Err)
}

func requireScaleInTime(t *testing.T, cluster *testcluster.Cluster, replicas uint32) {
	t.Helper()
	requireAppliedInTime(t, func(ctx context.Context) client.Outcome {
		return cluster.Client.Execute(ctx, newDeployOperation(replicas))
	})
}

// listExclusions returns a note for the index of each manager that any other has excluded from leading.
func listExclusions(cluster *testcluster.Cluster) map[uint32]string {
	excluded := map[uint32]string{}
	for _, running := range cluster.Managers {
		for _, peer := range running.GetStatus().Peers {
			if peer.LeadershipNote != "" {
				excluded[peer.Index] = peer.LeadershipNote
			}
		}
	}
	return excluded
}

// requireNoSuspicion also requires that the managers together have excluded at most maxExclusionCount leaders.
func requireNoSuspicion(t *testing.T, cluster *testcluster.Cluster, maxExclusionCount int) {
	t.Helper()
	for _, running := range cluster.Managers {
		require.NoError(t, running.CheckReady())
		for _, peer := range running.GetStatus().Peers {
			require.Empty(t, peer.Suspicion)
		}
	}
	excluded := listExclusions(cluster)
	require.LessOrEqual(t, len(excluded), maxExclusionCount, "excluded leaders: %v", excluded)
}

func TestPanickingCommandsDelayNoOtherClientAndExpire(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster, injector := startWithPanics(start, appliesPoison)
		var poisoned []*client.Pending
		for replicas := range uint32(11) {
			poisoned = append(poisoned, cluster.Dial(cluster.AdminConfig).Submit(newPoisonOperation()))
			requireScaleInTime(t, cluster, replicas)
			time.Sleep(time.Second)
		}
		cluster.WaitForService("web", 10)
		require.Positive(t, injector.panicCount.Load())
		// Only the leader of the first such command has proposed it.
		requireNoSuspicion(t, cluster, 1)
		for _, pending := range poisoned {
			var rejected *client.RejectedError
			require.ErrorAs(t, pending.Wait(t.Context()).Err, &rejected)
			require.Equal(t, api.ResultCode_RESULT_CODE_EXPIRED, rejected.Code)
		}
		requireNoSuspicion(t, cluster, 1)
	})
}

func TestCommandThatPanicsOnOneManagerCommits(t *testing.T) {
	t.Parallel()
	for affected := range certificate.ManagerCount {
		testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
			cluster, injector := startWithPanics(start, func(index int, after *state.State, block state.Block, effects *state.Effects) bool {
				return index == affected && appliesPoison(index, after, block, effects)
			})
			requireAppliedInTime(t, func(ctx context.Context) client.Outcome { return cluster.Client.Execute(ctx, newPoisonOperation()) })
			cluster.WaitUntil(func(context.Context) error {
				if status := cluster.Managers[affected].GetStatus(); status.Phase != "failed" {
					return fmt.Errorf("the phase is %s, expected failed", status.Phase)
				}
				return nil
			})
			require.ErrorContains(t, cluster.Managers[affected].CheckReady(), "has panicked at height")
			injector.isEnabled.Store(false)
			cluster.Managers[affected].WaitUntilReady()
		})
	}
}

func TestPauseCommitsDuringAnEvictionPanic(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster, injector := startWithPanics(start, func(_ int, _ *state.State, _ state.Block, effects *state.Effects) bool {
			return len(effects.TaskChanges) > 0
		})
		cluster.Workers[0].Stop()
		cluster.WaitUntil(func(context.Context) error {
			if injector.panicCount.Load() == 0 {
				return fmt.Errorf("no eviction has panicked")
			}
			return nil
		})
		for range 12 {
			requireScaleInTime(t, cluster, 6)
			time.Sleep(time.Second)
		}
		requireNoSuspicion(t, cluster, 1)

		requireAppliedInTime(t, cluster.Client.PauseOrchestration)
		waitForClusterTime(cluster, time.Now().Add(time.Second))
		panicCount := injector.panicCount.Load()
		// The exits of a pause must survive it, because a worker sends each only once.
		require.NotEmpty(t, cluster.Workers[1].Driver.CrashTasks())
		tasks := listRunningTasks(cluster)
		requireScaleInTime(t, cluster, 8)
		waitForClusterTime(cluster, time.Now().Add(5*time.Second))
		require.Equal(t, tasks, listRunningTasks(cluster))
		require.Equal(t, panicCount, injector.panicCount.Load())

		injector.isEnabled.Store(false)
		requireAppliedInTime(t, cluster.Client.ResumeOrchestration)
		cluster.WaitUntil(func(context.Context) error {
			if count := len(cluster.Workers[1].Driver.ListRunning()) + len(cluster.Workers[2].Driver.ListRunning()); count != 8 {
				return fmt.Errorf("the remaining workers run %d tasks, expected 8", count)
			}
			return nil
		})
	})
}

func TestPauseCommitsHoursAfterEveryOtherBlockHasBegunToPanic(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster, injector := startWithPanics(start, func(_ int, after *state.State, _ state.Block, _ *state.Effects) bool {
			return !after.IsOrchestrationPaused()
		})
		cluster.Dial(cluster.AdminConfig).Submit(newDeployOperation(7))
		time.Sleep(time.Minute)
		injector.clockOffset.Store(int64(3 * time.Hour))
		requireAppliedInTime(t, cluster.Dial(cluster.AdminConfig).PauseOrchestration)

		// A resume that panics is omitted like any other command.
		cluster.Dial(cluster.AdminConfig).Submit(&api.Operation{Kind: &api.Operation_ResumeOrchestration{ResumeOrchestration: &api.ResumeOrchestration{}}})
		waitForClusterTime(cluster, time.Now().Add(3*time.Hour+2*time.Second))
		info, err := cluster.Client.GetCluster(t.Context())
		require.NoError(t, err)
		require.NotNil(t, info.OrchestrationPause)
	})
}
