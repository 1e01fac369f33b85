package worker

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

func TestCopyLetsTheOriginalReachRestartedManagersFirst(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		c.stopAgent()
		copied := filepath.Join(t.TempDir(), "copy")
		require.NoError(t, os.CopyFS(copied, os.DirFS(c.directory)))
		c.directory = copied
		c.setReachable(false, 0, 1, 2, 3)
		c.startAgent()
		advanceClock(time.Minute)
		requestCount := len(c.listRequests(0))
		c.setReachable(true, 0, 1, 2, 3)
		advanceClock(copyDelay - time.Millisecond)
		require.Len(t, c.listRequests(0), requestCount)

		// Without an original, the directory has only been moved, and the next start does not wait.
		advanceClock(streampb.LeaseDuration)
		require.NoError(t, c.agent.CheckReady())
		c.startAgent()
		require.NoError(t, c.agent.CheckReady())
	})
}

func TestAgentThatACopyHasDisplacedLeavesNoTaskRunning(t *testing.T) {
	var violation error
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		displacedAt := time.Now().Add(time.Minute)
		for _, manager := range c.managers {
			manager.tamper = func(response *workerpb.WorkerResponse) bool {
				response.IsDuplicateAgent = time.Now().After(displacedAt)
				return true
			}
		}
		c.expectedRunError = ErrDuplicateAgent
		c.startAgent()
		c.commit(1)
		c.expectRunning(1)
		advanceClock(3 * time.Minute)
		require.Error(t, c.agent.CheckReady())
		records := lo.Must(c.agent.config.Driver.Attach(func(driver.Status) {}))
		violation = lo.Validate(len(records) == 0 || records[0].Status.Exited, "task 1 runs without an agent")
	})
	knownissue.ExpectFailure(t, "LOSS-21", violation)
}

func TestDisplacedAgentStopsOnlyTheTasksThatACurrentCertificateOmits(t *testing.T) {
	for name, test := range map[string]struct {
		// The first senderCount managers send an assignment that has only task 2 with their refusal.
		senderCount int
		cluster     string
		height      uint64
		expected    []uint64
	}{
		"three managers":        {3, "main", 9, []uint64{2}},
		"two managers":          {2, "main", 9, []uint64{1, 2}},
		"managers of 0.3.0":     {0, "main", 9, []uint64{1, 2}},
		"an earlier assignment": {4, "main", 1, []uint64{1, 2}},
		"other signers":         {4, "other", 9, []uint64{1, 2}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				displacedAt, update := time.Now().Add(time.Minute), newAuthority(test.cluster).createAssignmentUpdate(test.height, 2)
				for index, manager := range c.managers {
					manager.tamper = func(response *workerpb.WorkerResponse) bool {
						if response.IsDuplicateAgent = time.Now().After(displacedAt); response.IsDuplicateAgent {
							response.AssignmentUpdate = lo.Ternary(index < test.senderCount, update, nil)
						}
						return true
					}
				}
				c.expectedRunError = ErrDuplicateAgent
				c.startAgent()
				c.commit(1, 2)
				advanceClock(3 * time.Minute)
				require.Error(t, c.agent.CheckReady())
				c.expectRunning(test.expected...)
			})
		})
	}
}

// displaceAgent starts an agent that runs task 1 with spec. After a minute, the managers refuse it, and send an empty assignment.
func (c *fakeCluster) displaceAgent(spec *api.TaskSpec) {
	displacedAt, update := time.Now().Add(time.Minute), c.createAssignmentUpdate(9)
	for _, manager := range c.managers {
		manager.tamper = func(response *workerpb.WorkerResponse) bool {
			if response.IsDuplicateAgent = time.Now().After(displacedAt); response.IsDuplicateAgent {
				response.AssignmentUpdate = update
			}
			return true
		}
	}
	c.expectedRunError = ErrDuplicateAgent
	c.startAgent()
	c.commitTasks([]testTask{{id: 1, spec: api.Encode(spec)}}, 0, 1, 2, 3)
}

func TestDisplacedAgentWaitsForAThirdManagerBeforeItExits(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.displaceAgent(&api.TaskSpec{Image: "nginx"})
		c.setReachable(false, 2, 3)
		advanceClock(time.Hour)
		c.expectRunning(1)
		c.setReachable(true, 2)
		advanceClock(streampb.LeaseDuration)
		c.expectRunning()
	})
}

func TestFinalStopsFollowTheStopDelay(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.displaceAgent(&api.TaskSpec{StopDelayMs: new(uint32(120_000))})
		advanceClock(3 * time.Minute)
		c.expectRunning(1)
		advanceClock(time.Minute)
		c.expectRunning()
	})
}

func TestFinalStopsTimeOutAfterTheGracePeriod(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.driver.ignoresStop = true
		c.displaceAgent(&api.TaskSpec{StopGracePeriodMs: new(uint32(3_600_000))})
		advanceClock(time.Hour)
		require.False(t, c.hasRunReturned.Load())
		advanceClock(10 * time.Minute)
		require.True(t, c.hasRunReturned.Load())
	})
}

func TestDisplacedAgentStopsEachTaskWhenALaterAssignmentOmitsIt(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		displacedAt := time.Now().Add(time.Minute)
		for _, manager := range c.managers {
			manager.tamper = func(response *workerpb.WorkerResponse) bool {
				if response.Heartbeat != nil {
					response.Heartbeat.FeatureLevel = displacedAgentFeatureLevel
				}
				if response.IsDuplicateAgent = time.Now().After(displacedAt); response.IsDuplicateAgent {
					response.AssignmentUpdate = manager.update
				}
				return true
			}
		}
		c.expectedRunError = ErrDuplicateAgent
		c.startAgent()
		c.commit(1, 2)
		advanceClock(10 * time.Minute)
		c.expectRunning(1, 2)
		requests := c.listRequests(0)
		require.True(t, requests[len(requests)-1].Agent.IsDisplaced)

		c.setReachable(false, 2, 3)
		advanceClock(time.Minute)
		c.commit(2, 3)
		advanceClock(time.Minute)
		c.expectRunning(1, 2)
		c.setReachable(true, 2)
		advanceClock(time.Minute)
		c.expectRunning(2)
		require.False(t, c.hasRunReturned.Load())

		c.commit(3)
		advanceClock(time.Minute)
		c.expectRunning()
		require.True(t, c.hasRunReturned.Load())
	})
}
