package gateway

import (
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func callJobRoutes(t *testing.T, cluster *testcluster.Cluster, c *caller) {
	const path, format = "/v1/services/leap", `{"job": true, "schedule": {"expression": %q, "time_zone": "Europe/Berlin"}, "task": {"image": "job"}}`
	c.send("PUT", path, fmt.Sprintf(format, "0 0 30 2 *"), 400)
	c.send("PUT", path, fmt.Sprintf(format, "0 0 29 2 *"), 200)
	c.send("POST", "/v1/jobs/leap/suspend", "", 200)
	expectMember(t, "true", c.send("GET", path, "", 200), "service", "job_status", "is_suspended")
	c.send("POST", "/v1/jobs/leap/run?detach=true", "", 200)
	c.send("POST", "/v1/jobs/leap/run", "", 409)
	c.send("POST", "/v1/jobs/leap/resume", "", 200)
	c.send("DELETE", path, "", 200)

	c.send("PUT", "/v1/services/restarted", `{"task": {"image": "web"}}`, 200)
	cluster.WaitForService("restarted", 1)
	taskID := getMember(c.send("GET", "/v1/tasks?service=restarted", "", 200), "tasks", 0, "id")
	c.send("POST", "/v1/services/restarted/tasks/1.5/restart", "", 400)
	c.send("POST", "/v1/services/restarted/tasks/"+taskID+"/restart", "", 200)
}

func TestLastSuccessIsExportedForEachScheduledJob(t *testing.T) {
	schedule := &api.JobSchedule{Expression: "@daily"}
	require.NoError(t, testutil.CollectAndCompare(serviceCollector{
		{Spec: &api.ServiceSpec{Name: "backup", Stack: "shop", Schedule: schedule}, JobStatus: &api.JobStatus{LastSuccessAtMs: 1500}},
		{Spec: &api.ServiceSpec{Name: "new", Schedule: schedule}}, {Spec: &api.ServiceSpec{Name: "web"}},
	}, strings.NewReader(`
# HELP quorate_job_last_success_timestamp_seconds The end of the newest successful run of a scheduled job, or 0 if none has succeeded.
# TYPE quorate_job_last_success_timestamp_seconds gauge
quorate_job_last_success_timestamp_seconds{service="backup",stack="shop"} 1.5
quorate_job_last_success_timestamp_seconds{service="new",stack=""} 0
`), "quorate_job_last_success_timestamp_seconds"))
}
