package gateway

import (
	"fmt"
	"testing"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestDeployOfAJobRespondsWithItsOutcome(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1, ProcessDriver: true, AllowCommands: true})
	c := newCaller(t, Config{Client: cluster.Client, Timeout: testcluster.Timeout})
	formatJob := func(script string) string {
		const format = `{"job": true, "restart": {"max_attempts": 1, "delay_ms": 1}, "task": {"image": "job", "command": ["sh", "-c", %q]}}`
		return fmt.Sprintf(format, script)
	}
	completed := c.send("PUT", "/v1/services/good", formatJob("sleep 1"), 200)
	expectMember(t, "complete", completed, "job", "state")
	expectMember(t, "1", c.send("GET", "/v1/services/good", "", 200), "service", "completed_tasks")

	// A repeated request reports the same run.
	for range 2 {
		failed := c.send("PUT", "/v1/services/bad", formatJob("sleep 1; exit 7"), 424)
		verifyReceipt(t, cluster.Trust, failed)
		expectMember(t, "applied", failed, "outcome")
		expectMember(t, "7", failed, "job", "exit_code")
		expectMember(t, "exited with code 7", failed, "job", "cause")
	}

	expectMember(t, "complete", c.send("POST", "/v1/jobs/good/run", "", 200), "job", "state")
	expectMember(t, "7", c.send("POST", "/v1/jobs/bad/run", "", 424), "job", "exit_code")

	detached := c.send("PUT", "/v1/services/endless?detach=true", formatJob("exec sleep 3600"), 200)
	expectMember(t, "<nil>", detached, "job")
	expectMember(t, "no worker runs containers, so the tasks are stand-ins, which pull and run no image", detached, "warning")
	c.send("PUT", "/v1/services/endless?detach=later", formatJob("true"), 400)
}
