package worker

import (
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// delayResponses makes each response of the managers with indexes take delay.
func (c *fakeCluster) delayResponses(delay time.Duration, indexes ...int) {
	c.configure(func() {
		for _, index := range indexes {
			manager := c.managers[index]
			manager.tamper = func(response *workerpb.WorkerResponse) bool {
				stream := manager.stream
				time.AfterFunc(delay, func() { stream.Send(response) })
				return false
			}
		}
	})
}

// countPolls gives each manager turnCount turns, and returns the polls that each has received meanwhile.
func (c *fakeCluster) countPolls(p *directoryPoller, turnCount int) (counts [certificate.ManagerCount]int) {
	countAll := func(index int) int {
		return lo.CountBy(c.listRequests(index), func(request *workerpb.WorkerRequest) bool { return request.Directory != nil })
	}
	advanceClock(0)
	for index := range counts {
		counts[index] = -countAll(index)
	}
	for range turnCount * certificate.ManagerCount {
		p.sendRequest()
		advanceClock(directoryPollInterval)
	}
	for index := range counts {
		counts[index] += countAll(index)
	}
	return counts
}

func TestCongestedPathsGetFewPollsInTurn(t *testing.T) {
	for congestedCount := 1; congestedCount <= certificate.ManagerCount; congestedCount++ {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.startAgent()
			p, congested := c.createPoller(&fakeDataPath{}), lo.Range(congestedCount)
			c.delayResponses(1500*time.Millisecond, congested...)
			advanceClock(2 * streampb.HeartbeatInterval)
			for index, count := range c.countPolls(p, 20) {
				require.Equal(t, lo.Ternary(index < congestedCount, 4, 20), count, "the polls of manager %d with %d congested paths", index, congestedCount)
			}
			c.delayResponses(100*time.Millisecond, congested...)
			advanceClock(32 * time.Second)
			require.Equal(t, [...]int{5, 5, 5, 5}, c.countPolls(p, 5), "the polls after the congestion")
		})
	}
}

// NET-124.
func TestOneInterruptionDoesNotSlowThePollsAfterIt(t *testing.T) {
	const interruption = 2800 * time.Millisecond
	for interruptionCount, expectedCount := range map[int]int{1: 5, 2: 1} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			c.startAgent()
			p := c.createPoller(&fakeDataPath{})
			for range interruptionCount {
				endsAt := time.Now().Add(interruption + streampb.HeartbeatInterval/2)
				c.configure(func() {
					for _, manager := range c.managers {
						manager.tamper = func(response *workerpb.WorkerResponse) bool {
							stream := manager.stream
							time.AfterFunc(time.Until(endsAt), func() { stream.Send(response) })
							return false
						}
					}
				})
				advanceClock(time.Until(endsAt) + streampb.HeartbeatInterval)
			}
			require.Equal(t, [...]int{expectedCount, expectedCount, expectedCount, expectedCount}, c.countPolls(p, 5), "the polls after %d interruptions", interruptionCount)
		})
	}
}

func TestStatusOnACongestedPathWaitsForTheNextHeartbeat(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		c.delayResponses(1500*time.Millisecond, 0)
		advanceClock(2 * streampb.HeartbeatInterval)
		previousCount := len(c.listRequests(0))
		c.commit(1)
		c.commit(1, 2)
		require.True(t, c.getStatusUpdate(1, 2).GetStarted(), "the status on a timely path")
		require.Len(t, c.listRequests(0), previousCount)

		advanceClock(maxHeartbeatGap)
		require.True(t, c.getStatusUpdate(0, 1).GetStarted() && c.getStatusUpdate(0, 2).GetStarted())
		_, lastStatusIndex, _ := lo.FindLastIndexOf(c.listRequests(0), func(request *workerpb.WorkerRequest) bool { return request.Status != nil })
		_, heartbeatIndex, _ := lo.FindIndexOf(c.listRequests(0)[previousCount:], func(request *workerpb.WorkerRequest) bool { return request.Heartbeat != nil })
		require.Equal(t, lastStatusIndex+1, previousCount+heartbeatIndex, "the index of the next heartbeat")
	})
}

func TestHeartbeatNumbersRiseAcrossStreams(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		advanceClock(5 * time.Second)
		c.setReachable(false, 0)
		c.setReachable(true, 0)
		advanceClock(5 * time.Second)
		require.Equal(t, 2, lo.CountBy(c.listRequests(0), func(request *workerpb.WorkerRequest) bool { return request.Agent != nil }), "streams")
		require.IsIncreasing(t, lo.FilterMap(c.listRequests(0), func(request *workerpb.WorkerRequest, _ int) (uint64, bool) {
			return request.Heartbeat.GetNumber(), request.Heartbeat != nil
		}))
	})
}

func TestSecretThatTwoManagersPostponeFailsNoTask(t *testing.T) {
	for postponingCount, isFailureExpected := range map[int]bool{1: true, 2: false} {
		runWithCluster(t, func(t *testing.T, c *fakeCluster) {
			spec, responders := c.createSecret("value")
			for _, manager := range c.managers[:postponingCount] {
				manager.respondToSecretRequest = func(request *workerpb.SecretRequest) *workerpb.SecretReply {
					return &workerpb.SecretReply{Id: request.Id, Error: workerpb.SecretPostponedError}
				}
			}
			c.startAgent()
			c.commitTasks([]testTask{{1, 1, spec, nil}}, 0, 1, 2, 3)
			advanceClock(3 * secretTimeout)
			require.Equal(t, isFailureExpected, c.getStatusUpdate(0, 1).GetExited(), "whether the task has failed")
			c.configure(func() {
				c.managers[0].respondToSecretRequest, c.managers[1].respondToSecretRequest = responders[0], responders[1]
			})
			advanceClock(maxHeartbeatGap)
			require.Equal(t, !isFailureExpected, c.getStatusUpdate(0, 1).GetStarted(), "whether the task has started")
		})
	}
}

func TestRefusedAgentBeginsItsHeartbeatNumbersAgain(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startAgent()
		advanceClock(5 * time.Second)
		c.configure(func() { c.managers[0].send(&workerpb.WorkerResponse{IsDuplicateAgent: true}) })
		advanceClock(5 * time.Second)
		require.Equal(t, []uint64{1, 1}, lo.FilterMap(c.listRequests(0), func(request *workerpb.WorkerRequest, _ int) (uint64, bool) {
			return request.Heartbeat.GetNumber(), request.Agent != nil
		}), "the first number of each stream")
	})
}
