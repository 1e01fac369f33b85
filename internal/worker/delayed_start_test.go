package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestDelayedStartIsAuthorizedAgain(t *testing.T) {
	withholdUpdates := func(c *fakeCluster, isWithheld bool) {
		for _, manager := range c.managers {
			c.configure(func() {
				manager.tamper = func(response *workerpb.WorkerResponse) bool {
					if isWithheld {
						response.AssignmentUpdate = nil
					}
					return true
				}
			})
		}
	}
	outages := map[string]func(c *fakeCluster, isActive bool){
		"the lease lapses":       func(c *fakeCluster, isActive bool) { c.setReachable(!isActive, 0, 1, 2, 3) },
		"the update is withheld": withholdUpdates,
		"the update arrives":     func(*fakeCluster, bool) {},
	}
	for name, setOutage := range outages {
		for driverName, isImmediate := range map[string]bool{"immediate": true, "background": false} {
			t.Run(name+"/"+driverName, func(t *testing.T) {
				runWithCluster(t, func(t *testing.T, c *fakeCluster) {
					release := make(chan struct{})
					c.driver.beforeCheck = func(uint64) { <-release }
					commit := c.commitContainers
					if isImmediate {
						commit = func(taskIDs ...uint64) { c.commitTasks(createTasks(taskIDs...), 0, 1, 2, 3) }
						c.startAgent()
					} else {
						c.startContainerAgent()
					}
					commit(1, 2)
					setOutage(c, true)
					commit(2)
					advanceClock(streampb.LeaseDuration)
					close(release)
					advanceClock(0)
					setOutage(c, false)
					advanceClock(2 * streampb.LeaseDuration)
					c.expectStarts(2)
					c.expectRunning(2)
					require.Nil(t, c.getStatusUpdate(0, 1))
				})
			})
		}
	}
}
