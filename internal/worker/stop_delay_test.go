package worker

import (
	"context"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/driver"
)

// startHoldingAgent runs task 1 with spec in a cluster at featureLevel. The senders confirm its removal after confirmationDelay.
func (c *fakeCluster) startHoldingAgent(featureLevel uint32, spec *api.TaskSpec, confirmationDelay time.Duration) {
	for _, manager := range c.managers {
		manager.tamper = func(response *workerpb.WorkerResponse) bool {
			if response.Heartbeat != nil {
				response.Heartbeat.FeatureLevel = featureLevel
			}
			return true
		}
	}
	c.driver.prepare = func(context.Context, uint64) error { return nil }
	c.driver.traits = &driver.Traits{Runtime: api.Runtime_RUNTIME_CONTAINER, WaitUntilUnused: func(ctx context.Context, _ uint64, _ time.Time) {
		select {
		case <-ctx.Done():
		case <-time.After(confirmationDelay):
		}
	}}
	c.startAgent()
	advanceClock(time.Second)
	spec.Image, spec.Runtime, spec.Networks = "web", api.Runtime_RUNTIME_CONTAINER.Enum(), []*api.NetworkAttachment{{Name: "app"}}
	tasks := createTasks(1)
	tasks[0].spec = api.Encode(spec)
	c.commitTasks(tasks, 0, 1, 2, 3)
	c.expectRunning(1)
}

func TestStopSignalAwaitsTheSendersForABoundedTime(t *testing.T) {
	for name, test := range map[string]struct {
		featureLevel                     uint32
		stopDelayMs                      *uint32
		confirmationDelay, expectedDelay time.Duration
	}{
		"timely senders": {6, nil, time.Second, 2 * time.Second},
		"late sender":    {6, nil, 5 * time.Second, 5 * time.Second},
		"silent sender":  {6, nil, time.Hour, api.MaxDefaultStopDelay},
		"explicit delay": {6, new(uint32(2000)), time.Hour, 2 * time.Second},
		"level 5":        {5, nil, time.Hour, 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(_ *testing.T, c *fakeCluster) {
				c.startHoldingAgent(test.featureLevel, &api.TaskSpec{StopDelayMs: test.stopDelayMs}, test.confirmationDelay)
				c.commit()
				advanceClock(test.expectedDelay - 1)
				c.expectRunning(1)
				advanceClock(1)
				c.expectRunning()
			})
		})
	}
}

func TestRemovedWorkerAwaitsNoSender(t *testing.T) {
	awaiting := &task{awaitsSenders: true}
	if awaiting.isStopDue(&workerpb.Assignment{}) || !awaiting.isStopDue(&workerpb.Assignment{Removed: true}) {
		t.Error("the stop of a task that awaits its senders must be due only on a removed worker")
	}
}

func TestAgentThatExitsDuringAHoldSendsNoStopSignal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *fakeCluster) {
		c.startHoldingAgent(api.StopHoldFeatureLevel, &api.TaskSpec{}, time.Hour)
		c.commit()
		advanceClock(2 * driver.DefaultStopDelay)
		c.stopAgent()
		c.expectRunning(1)
		// Passes run until the streams have closed, so any of them could send a signal that is due.
		if c.agent.tasks[1].isStopDue(&workerpb.Assignment{}) {
			t.Error("the end of Run has made the stop signal of task 1 due")
		}
	})
}
