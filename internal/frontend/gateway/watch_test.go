package gateway

import (
	"testing"
	"time"

	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestChangedSinceWaitsForAChangeOfItsOwnResult(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{})
	c := newCaller(t, Config{Client: cluster.Client, Timeout: testcluster.Timeout})
	for _, name := range []string{"web", "other"} {
		c.send("PUT", "/v1/services/"+name, `{"replicas": 0, "task": {"image": "nginx"}}`, 200)
	}
	target := "/v1/services/web?changed_since=" + getMember(c.send("GET", "/v1/services/web", "", 200), "height")
	scaled := make(chan struct{})
	go func() {
		defer close(scaled)
		for _, name := range []string{"other", "web"} {
			// A response that is too early needs this time to arrive.
			time.Sleep(100 * time.Millisecond)
			if err := cluster.Client.ScaleService(t.Context(), name, 3).Err; err != nil {
				t.Error(err)
			}
		}
	}()
	expectMember(t, "3", c.send("GET", target, "", 200), "service", "spec", "replicas")
	<-scaled

	// A change between two requests is not missed.
	changed := c.send("GET", target, "", 200)
	expectMember(t, "3", changed, "service", "spec", "replicas")
	c.send("DELETE", "/v1/services/web", "", 200)
	c.send("GET", "/v1/services/web?changed_since="+getMember(changed, "height"), "", 404)
	c.send("GET", "/v1/services?changed_since=yesterday", "", 400)
}
