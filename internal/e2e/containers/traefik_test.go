package containers

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/prerequisite"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// fetchThroughProxy returns the body of a successful response for host, from the proxy at address.
func fetchThroughProxy(address, host string) (string, error) {
	// Traefik's default certificate is self-signed.
	transport := &http.Transport{DisableKeepAlives: true, TLSClientConfig: &tls.Config{ServerName: host, InsecureSkipVerify: true}} //nolint:gosec
	request := lo.Must(http.NewRequest(http.MethodGet, "https://"+address, nil))
	request.Host = host
	response, err := (&http.Client{Transport: transport, Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", response.Status, body)
	}
	return string(body), err
}

func TestTraefikRoutesThroughAnUpdateAndAnOutage(t *testing.T) {
	traefikPath := prerequisite.RequireProgram(t, "traefik")
	t.Parallel()
	f, cluster, machines := startMachines(t, 2, testcluster.Options{})
	f.pushHostPrograms("traefik:v3.6", v1.Config{}, fstest.MapFS{}, traefikPath)
	f.expectSuccess("network update --routes on-demand", "")
	f.pushImage("example/shop:1", "first")
	f.pushImage("example/shop:2", "second")
	command := f.runGuide("traefik.md", "refreshseconds=15", "refreshseconds=1\n      - --global.checknewversion=false")
	f.waitUntil("the route", func() bool {
		output, err := runScript(outsideNamespace, "WORKER="+machines[0].address+"; "+command)
		return err == nil && strings.Contains(output, "first ")
	})
	waitForResponse := func(host, prefix string) {
		t.Helper()
		f.waitUntil(prefix+" from "+host, func() bool { return strings.HasPrefix(lo.T2(fetchThroughProxy(machines[1].address, host)).A, prefix) })
	}
	waitForResponse("shop.example.com", "first ")

	ctx, stopRequests := context.WithCancel(t.Context())
	defer stopRequests()
	var requests sync.WaitGroup
	var failures []error
	requestCount := 0
	requests.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			if _, err := fetchThroughProxy(machines[1].address, "shop.example.com"); err != nil {
				failures = append(failures, err)
			}
			requestCount++
		}
	})
	f.expectSuccess("service update --image REGISTRY/example/shop:2 shop_web", "")
	stopRequests()
	requests.Wait()
	require.Empty(t, failures, "of %d requests", requestCount)
	t.Logf("%d requests during the update", requestCount)
	waitForResponse("shop.example.com", "second ")

	// With more than 256 names, a worker follows only the services that it needs.
	for index := range 5 {
		aliases := lo.Times(60, func(alias int) string { return fmt.Sprintf(",alias=name-%d-%d", index, alias) })
		f.expectSuccess(fmt.Sprintf("service create --name idle%d --replicas 0 --network name=public%s REGISTRY/example/shop:1", index, strings.Join(aliases, "")), "")
	}
	hosts := map[string]bool{"direct": false, "balanced": true}
	for name, usesVirtualAddress := range hosts {
		f.expectSuccess(fmt.Sprintf("service create --name %[1]s --network public --replicas 2 --env RESPONSE=%[1]s --label traefik.enable=true "+
			"--label traefik.http.routers.%[1]s.rule=Host(`%[1]s.example.com`) --label traefik.http.services.%[1]s.loadbalancer.server.port=80 "+
			"--label traefik.swarm.lbswarm=%[2]t REGISTRY/example/shop:1", name, usesVirtualAddress), "")
		waitForResponse(name+".example.com", name)
	}

	m, _, root := findTask(machines, "proxy_traefik")
	loseQuorumAndRestartAgent(cluster, m, root)
	for host, prefix := range map[string]string{"shop": "second ", "direct": "direct ", "balanced": "balanced "} {
		body, err := fetchThroughProxy(m.address, host+".example.com")
		require.NoError(t, err)
		require.True(t, strings.HasPrefix(body, prefix), "the response for %s is %q", host, body)
	}

	// The server of a task ends with it.
	for _, manager := range cluster.Managers[:2] {
		manager.Start()
	}
	f.waitForOutput("node ls", "worker1")
	f.expectSuccess("stack rm proxy", "")
	f.waitUntil("the removal of the socket", func() bool { return len(lo.Must(os.ReadDir(m.getRuntimePath("swarm-api")))) == 0 })
}
