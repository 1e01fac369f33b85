package manager_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestManagersWithSkewedClocksExecuteAndReplayTheSameHashes(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(_ *testing.T, start testcluster.StartFunc) {
		var mutex sync.Mutex
		var checkpoints [certificate.ManagerCount]map[uint64]certificate.Checkpoint
		skews := [...]time.Duration{-24 * time.Hour, -3 * time.Second, 2 * time.Second, 365 * 24 * time.Hour}
		cluster := start(testcluster.Options{Workers: 3, ConfigureManager: func(index int, config *manager.Config) {
			skew, executed := skews[index], map[uint64]certificate.Checkpoint{}
			mutex.Lock()
			defer mutex.Unlock()
			checkpoints[index] = executed
			config.Now = func() time.Time { return time.Now().Add(skew) }
			config.OnCommit = func(commit manager.Commit) {
				mutex.Lock()
				defer mutex.Unlock()
				executed[commit.Checkpoint.Height] = commit.Checkpoint
			}
		}})
		var lastHeight uint64
		for _, replicas := range []uint32{20, 3, 9} {
			lastHeight = cluster.Apply(newDeployOperation(replicas)).Result.Height
			cluster.WaitForService("web", replicas)
		}
		waitForEqualHashes := func() {
			cluster.WaitUntil(func(context.Context) error {
				mutex.Lock()
				defer mutex.Unlock()
				for index, executed := range checkpoints {
					// A replay starts after the snapshot of height 1.
					for height := uint64(2); height <= lastHeight; height++ {
						if checkpoint, found := executed[height]; !found || checkpoint != checkpoints[0][height] {
							return fmt.Errorf("manager %d has %+v at height %d, and manager 0 %+v", index, checkpoint, height, checkpoints[0][height])
						}
					}
				}
				return nil
			})
		}
		waitForEqualHashes()

		// Each manager replays its log, with the clock of another.
		skews = [...]time.Duration{skews[3], skews[2], skews[1], skews[0]}
		for _, member := range cluster.Managers {
			member.Start()
		}
		waitForEqualHashes()
	})
}

func TestClusterTimeContinuesAfterTwoClocksAreSetBack(t *testing.T) {
	t.Parallel()
	for _, jump := range []time.Duration{3 * time.Second, 8 * time.Hour} {
		t.Run(jump.String(), func(t *testing.T) {
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				var offset atomic.Int64
				cluster := start(testcluster.Options{ConfigureManager: func(index int, config *manager.Config) {
					if index < 2 {
						config.GetWallTime = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
					}
				}})
				measureLeadMs := func() int64 {
					info, err := cluster.Client.GetCluster(t.Context())
					require.NoError(t, err)
					return info.TimeMs - time.Now().UnixMilli()
				}
				offset.Store(int64(jump))
				time.Sleep(time.Second)
				require.InDelta(t, jump.Milliseconds(), measureLeadMs(), 500)
				offset.Store(0)
				for _, member := range cluster.Managers[1:3] {
					member.Start()
					member.WaitUntilReady()
				}
				leadMs := measureLeadMs()
				time.Sleep(40 * time.Second)
				require.InDelta(t, max(0, leadMs-4000), measureLeadMs(), 500, "the lead falls by a tenth of the elapsed time")
				cluster.Apply(newDeployOperation(0))
			})
		})
	}
}
