package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

// callVolumeRoutes gives cluster its first container workers, so later services are containers.
func callVolumeRoutes(t *testing.T, cluster *testcluster.Cluster, c *caller) {
	for _, name := range []string{"east", "west"} {
		cluster.AddContainerWorker(name)
	}
	c.send("PUT", "/v1/services/db", `{"task": {"image": "db", "unresolved_image": true,
		"container": {"mounts": [{"source": "data", "target": "/data", "volume": "rows", "instance": 2}]}}}`, 200)
	cluster.WaitForService("db", 1)
	expectMember(t, "rows", c.send("GET", "/v1/volumes?service=db", "", 200), "volumes", 0, "definition", "name")
	expectMember(t, "[rows/2]", c.send("GET", "/v1/tasks?service=db", "", 200), "tasks", 0, "volume_instances")
	before := c.send("GET", "/v1/volume-instances?volume=rows", "", 200)
	require.Regexp(t, "^[0-9a-f]{16}$", getMember(before, "volume_instances", 0, "copy_id"))
	c.send("GET", "/v1/volumes?volume=absent", "", 404)
	c.send("POST", "/v1/volumes/move", `{"volume": "rows", "instance": 2, "bandwidth_limit": 1}`, 400)
	c.send("POST", "/v1/volumes/move", `{"volume": "rows", "instance": 2, "cancel": true}`, 409)
	c.send("POST", "/v1/volumes/move", `{"volume": "rows", "instance": 2, "without_data": true}`, 200)
	after := c.send("GET", "/v1/volume-instances?volume=rows", "", 200)
	expectMember(t, getMember(before, "volume_instances", 0, "copy_id"), after, "volume_instances", 0, "copies", 1, "id")
}
