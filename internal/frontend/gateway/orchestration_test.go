package gateway

import "testing"

func callOrchestrationRoutes(t *testing.T, c *caller) {
	c.send("POST", "/v1/orchestration/pause", `{"signer": "other"}`, 400)
	c.send("POST", "/v1/orchestration/pause", "", 200)
	expectMember(t, "admin", c.send("GET", "/v1/cluster", "", 200), "cluster", "orchestration_pause", "signer")
	c.send("POST", "/v1/orchestration/resume", "", 200)
}
