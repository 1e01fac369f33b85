package gateway

import (
	"context"
	"fmt"
	"testing"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

func callRolloutRoutes(t *testing.T, cluster *testcluster.Cluster, c *caller) {
	const path = "/v1/services/staged"
	// stageImage returns the body that names the update.
	stageImage := func(image, expectedState string) string {
		c.send("PUT", path, `{"replicas": 3, "update": {"canaries": 1, "monitor_ms": 1}, "task": {"image": "`+image+`"}}`, 200)
		var service any
		cluster.WaitUntil(func(context.Context) error {
			service = c.send("GET", path, "", 200)
			if state := getMember(service, "service", "rollout_state"); state != expectedState || getMember(service, "service", "running_tasks") != "3" {
				return fmt.Errorf("the service is %v, expected 3 tasks and the rollout state %s", service, expectedState)
			}
			return nil
		})
		return fmt.Sprintf(`{"service_id": %s, "revision": %s}`, getMember(service, "service", "id"), getMember(service, "service", "revision"))
	}
	stageImage("v1", "none")
	stale := stageImage("v2", "awaiting_promotion")
	c.send("POST", path+"/pause", "", 200)
	expectMember(t, "paused_by_operator", c.send("GET", path, "", 200), "service", "rollout_state")
	c.send("POST", path+"/resume", "", 200)
	c.send("POST", path+"/abort", stale, 200)
	current := stageImage("v3", "awaiting_promotion")
	c.send("POST", path+"/promote", "{}", 400)
	c.send("POST", path+"/promote", stale, 409)
	c.send("POST", path+"/promote", current, 200)
	c.send("POST", path+"/promote", current, 409)
}
