package worker

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// sendDeltas makes manager index compress its assignment updates, and passes each delta through edit.
func (c *fakeCluster) sendDeltas(index int, edit func(*workerpb.AssignmentDelta)) {
	var base delta.Base
	c.managers[index].tamper = func(response *workerpb.WorkerResponse) bool {
		if response.AssignmentUpdate != nil {
			if base.Compress(response); response.AssignmentDelta != nil {
				edit(response.AssignmentDelta)
			}
		}
		return true
	}
}

func TestRebuiltAssignmentUpdateIsVerifiedLikeAWholeOne(t *testing.T) {
	for name, test := range map[string]struct {
		edit         func(*workerpb.AssignmentDelta)
		invalidCount int
	}{
		"genuine":        {func(*workerpb.AssignmentDelta) {}, 0},
		"forged task":    {func(delta *workerpb.AssignmentDelta) { delta.AssignmentPatch[len(delta.AssignmentPatch)-1] ^= 1 }, 1},
		"malformed":      {func(delta *workerpb.AssignmentDelta) { delta.SiblingsPatch = []byte{0xff} }, 1},
		"two signatures": {func(delta *workerpb.AssignmentDelta) { delta.Signatures = delta.Signatures[:2] }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				edit := func(*workerpb.AssignmentDelta) {}
				c.sendDeltas(3, func(delta *workerpb.AssignmentDelta) { edit(delta) })
				c.startAgent()
				c.configure(func() { edit = test.edit })
				c.commitTasks(createTasks(1), 3)
				c.expectStarts([]uint64{1}[test.invalidCount:]...)
				if count := c.getMetric("invalid_orders_total"); count != test.invalidCount {
					t.Errorf("%d assignment updates were invalid, expected %d", count, test.invalidCount)
				}
				c.commitTasks(createTasks(1), 0)
				c.expectStarts(1)
			})
		})
	}
}

func TestFloodOfAnyMessageIsRateLimited(t *testing.T) {
	const budget = workBurstBytes + workBytesPerSecond/10
	for name, test := range map[string]struct {
		hasAssignment, usesDeltas bool
		paddingBytes, cost        int
	}{
		"probes":                          {cost: messageOverheadBytes},
		"unrequested secrets":             {paddingBytes: 512 << 10, cost: 512 << 10},
		"stale deltas":                    {hasAssignment: true, usesDeltas: true, cost: messageOverheadBytes * unexpectedUpdateCostFactor},
		"stale whole assignment updates":  {hasAssignment: true, cost: messageOverheadBytes * unexpectedUpdateCostFactor},
		"padded whole assignment updates": {hasAssignment: true, paddingBytes: 64 << 10, cost: 64 << 10 * unexpectedUpdateCostFactor},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(t *testing.T, c *fakeCluster) {
				if test.usesDeltas {
					c.sendDeltas(3, func(*workerpb.AssignmentDelta) {})
				}
				c.startAgent()
				response := &workerpb.WorkerResponse{Probe: 7, Secret: &workerpb.SecretReply{Share: make([]byte, test.paddingBytes)}}
				if test.hasAssignment {
					response.AssignmentUpdate = c.managers[3].update
				}
				limit := budget/test.cost + 2
				for range limit + 20 {
					c.configure(func() { c.managers[3].send(response) })
				}
				advanceClock(100 * time.Millisecond)
				replies := slices.DeleteFunc(c.listRequests(3), func(request *workerpb.WorkerRequest) bool { return request.ProbeReply != 7 })
				if len(replies) < limit/2 || len(replies) > limit {
					t.Errorf("the agent handled %d messages in 100 ms, expected %d to %d", len(replies), limit/2, limit)
				}
				c.commit(1)
				c.expectStarts(1)
			})
		})
	}
}

func TestCopiesOfChangesAreNotRateLimited(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.startAgent()
		for range 4 * workBurstBytes / (messageOverheadBytes * unexpectedUpdateCostFactor) {
			c.pushFromFaulty(c.commitTasks(nil, 0, 1, 2))
		}
		c.commitTasks(createTasks(1), 3)
		c.expectStarts(1)
	})
}

func TestChangesOfALargeAssignmentAreNotRateLimited(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
		c.sendDeltas(3, func(*workerpb.AssignmentDelta) {})
		c.startAgent()
		taskIDs := lo.RangeFrom(uint64(1), 2000)
		tasks := createTasks(taskIDs...)
		for sentBytes := 0; sentBytes < workBurstBytes+workBytesPerSecond/10; {
			sentBytes += len(c.commitTasks(tasks, 3).Assignment)
			synctest.Wait()
		}
		c.commitTasks(createTasks(append(taskIDs, 2001)...), 3)
		c.expectStarts(append(taskIDs, 2001)...)
	})
}

func TestOnlyAWorkerWithALeaseAcceptsAPushForItsRead(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.managers[3].tamper = inflateChangeCounter
		c.startAgent()
		for _, hasLease := range []bool{true, false} {
			c.setReachable(hasLease, 0, 1)
			advanceClock(2 * streampb.LeaseDuration)
			requests := c.listRequests(3)
			if heartbeat := requests[len(requests)-1].Heartbeat; !heartbeat.GetRead() || heartbeat.AcceptsPush != hasLease {
				t.Errorf("hasLease is %v, and the heartbeat is %v", hasLease, heartbeat)
			}
		}
	})
}

func TestStatusClaimsAllStartsOnlyIfNoTaskWaits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.managers[3].tamper = func(response *workerpb.WorkerResponse) bool {
			if response.AssignmentUpdate != nil {
				response.AssignmentUpdate.Specs = nil
			}
			return true
		}
		c.startAgent()
		for _, index := range []int{3, 0} {
			c.commitTasks(createTasks(1), index)
			requests := c.listRequests(1)
			if status := requests[len(requests)-1].Status; status.GetChangeCounter() != c.height || status.HasStartedAll != (index == 0) ||
				(status.LastStartedTaskId == 1) != (index == 0) {
				t.Errorf("after the assignment update of manager %d, the status is %v", index, status)
			}
		}
	})
}

// The honest managers renew the lease while the assignment update that removes task 1 waits for their links.
func TestSupersededAssignmentUpdateIsNotRunUnderARenewedLease(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		superseded := c.commitTasks(createTasks(1))
		for _, manager := range c.managers {
			c.configure(func() {
				manager.tamper = func(response *workerpb.WorkerResponse) bool {
					response.AssignmentUpdate = nil
					return true
				}
			})
		}
		newest := c.commitTasks(createTasks(2), 0, 1, 2)
		advanceClock(streampb.LeaseDuration)
		c.pushFromFaulty(superseded)
		advanceClock(streampb.LeaseDuration)
		c.expectStarts()
		if err := c.agent.CheckReady(); err != nil {
			t.Error(err)
		}
		c.pushFromFaulty(newest)
		c.expectStarts(2)
	})
}
