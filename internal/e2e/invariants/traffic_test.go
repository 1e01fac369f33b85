package invariants

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// sendRequests is a client that refreshes the endpoints of the service web each second, and retries no request.
func (c *cluster) sendRequests(ctx context.Context) (requestCount int, failures []error) {
	requester := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}, Timeout: testcluster.Timeout}
	var endpoints []*api.Endpoint
	for refreshedAt := (time.Time{}); wait.Sleep(ctx, 20*time.Millisecond) == nil; requestCount++ {
		if time.Since(refreshedAt) >= time.Second {
			refreshedAt = time.Now()
			var err error
			if endpoints, err = c.Client.ListEndpoints(c.t.Context(), "web"); len(endpoints) == 0 {
				return requestCount, append(failures, errors.Join(errors.New("the service has no endpoint"), err))
			}
		}
		endpoint := endpoints[requestCount%len(endpoints)]
		if response, err := requester.Get("http://" + net.JoinHostPort(endpoint.Address, fmt.Sprint(endpoint.Ports[0].Published))); err != nil {
			failures = append(failures, err)
		} else {
			response.Body.Close()
		}
	}
	return requestCount, failures
}

// runReleasesAndDrains returns the requests that failed during ten start-first releases and ten drains.
func runReleasesAndDrains(t *testing.T, stopDelayMs *uint32) (failures []error) {
	c, reservation := startCluster(t), lo.Must(bootstrap.ListenOnLoopback())
	defer reservation.Close()
	port := uint32(reservation.Addr().(*net.TCPAddr).Port)
	deployRevision := func(revision int) {
		task := c.createTaskSpec(revision, lo.Must(os.Executable()), "server", fmt.Sprint(port), "ready-")
		task.Ports, task.StopDelayMs = []*api.Port{{Target: port, Published: port}}, stopDelayMs
		c.deployService(&api.ServiceSpec{
			Name: "web", Replicas: new(uint32(2)), Task: task, Update: &api.UpdatePolicy{StartFirst: true, MonitorMs: new(uint32(100))},
		})
		c.waitForService("web")
	}
	deployRevision(0)

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		var requestCount int
		requestCount, failures = c.sendRequests(ctx)
		t.Logf("%d of %d requests failed", len(failures), requestCount)
	})
	for round := range 10 {
		deployRevision(round + 1)
		c.drainAndActivate(lo.Must(c.Client.ListEndpoints(ctx, "web"))[round%2].Worker)
	}
	cancel()
	group.Wait()
	return failures
}

func TestReleasesAndDrainsFailNoRequest(t *testing.T) {
	t.Parallel()
	require.NoError(t, errors.Join(runReleasesAndDrains(t, nil)...))
}

func TestReleasesAndDrainsFailRequestsWithoutTheStopDelay(t *testing.T) {
	t.Parallel()
	if len(runReleasesAndDrains(t, new(uint32(0)))) == 0 {
		t.Error("no request failed, so this client cannot detect a task that stops too early")
	}
}
