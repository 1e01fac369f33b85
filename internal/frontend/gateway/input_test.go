package gateway

import (
	"testing"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestGatewayDropsAndChangesNoInput(t *testing.T) {
	t.Parallel()
	c := newCaller(t, Config{Client: testcluster.Start(t, testcluster.Options{}).Client})
	c.send("PUT", "/v1/services/web", `{"task": {"image": "a", "env": ["A=\ud83d\ude00\\ud800"]}}`, 200)
	c.send("PUT", "/v1/services/web", "{\"task\": {\"image\": \"a\", \"env\": [\"A=caf\xe9\"]}}", 400)
	c.send("PUT", "/v1/services/web", `{"task": {"image": "a", "env": ["A=\ud800"]}}`, 400)
	c.send("PUT", "/v1/services/web?expected_revision=0", webSpec, 400)
	c.send("PUT", "/v1/services/web?expected_service_id=0", webSpec, 400)
	c.send("DELETE", "/v1/services/web", `{"expected_version": 99}`, 400)
	c.send("POST", "/v1/operators/other/suspend", `{"dry_run": true}`, 400)
	c.send("GET", "/v1/events?before_event=0", "", 400)

	c.send("POST", "/v1/services/web/scale", `{"replicas": 0}`, 200)
	expectMember(t, "service.deploy", c.send("GET", "/v1/events?service=web&limit=1&after_event=0", "", 200), "events", 0, "action")
	expectMember(t, "[]", c.send("GET", "/v1/prometheus/targets?service=removed", "", 200))
}
