package containers

import (
	"context"
	"fmt"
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
	"github.com/quorate/quorate/internal/wire/directory"
)

func TestTraefikGivesAGuestOnlyItsOwnRoutes(t *testing.T) {
	traefikPath := prerequisite.RequireProgram(t, "traefik")
	t.Parallel()
	f, _, machines := startMachines(t, 2, testcluster.Options{})
	f.pushHostPrograms("traefik:v3.6", v1.Config{}, fstest.MapFS{}, traefikPath)
	f.pushImage("example/shop:1", "shop")
	f.runGuide("traefik.md", "refreshseconds=15", "refreshseconds=1\n      - --global.checknewversion=false")
	blog, wiki := f.addTenant("blog"), f.addTenant("wiki")
	f.expectSuccess("network share public --prefix blog --host blog.example.com", "")
	f.expectSuccess("network share public --prefix wiki --host *.wiki.example.com", "")
	hasResponse := func(host, prefix string) bool {
		return strings.HasPrefix(lo.T2(fetchThroughProxy(machines[1].address, host)).A, prefix+" ")
	}
	deploy := func(tenant *fixture, stack, host, response, expectedOutput string) {
		t.Helper()
		tenant.writeFile(stack+".yml", fmt.Sprintf(`
services:
  web:
    image: REGISTRY/example/shop:1
    environment: {RESPONSE: %[3]s}
    networks: [public]
    deploy:
      replicas: 2
      update_config: {order: start-first, monitor: 1s}
      labels:
        traefik.enable: "true"
        traefik.http.routers.%[1]s.rule: Host("%[2]s")
        traefik.http.services.%[1]s.loadbalancer.server.port: "80"
        traefik.swarm.lbswarm: "true"
    x-quorate: {health_http_port: 80, stop_delay: 2s}
networks: {public: {external: true}}`, stack, host, response))
		tenant.expectSuccess(fmt.Sprintf("stack deploy -c %[1]s.yml %[1]s", stack), expectedOutput)
	}
	deploy(blog, "blog", "blog.example.com", "first", "")
	f.waitUntil("the routes", func() bool {
		return hasResponse("blog.example.com", "first") && hasResponse("shop.example.com", "shop")
	})

	ctx, stopRequests := context.WithCancel(t.Context())
	defer stopRequests()
	var requests sync.WaitGroup
	var failures []string
	requestCount := 0
	requests.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			for host, pattern := range map[string][]string{"blog.example.com": {"first", "second"}, "shop.example.com": {"shop"}} {
				body, err := fetchThroughProxy(machines[1].address, host)
				if word, _, _ := strings.Cut(body, " "); err != nil || !lo.Contains(pattern, word) {
					failures = append(failures, fmt.Sprint(host, " ", body, " ", err))
				}
				requestCount++
			}
		}
	})
	deploy(blog, "blog", "blog.example.com", "second", "")
	const warning = "traefik.enable=false"
	deploy(wiki, "wiki", "blog.example.com", "wiki", warning)
	for index, label := range []string{
		"routers.wiki-0.rule=Host(`shop.example.com`)&&PathPrefix(`/`)", "routers.wiki-1.priority=1000",
		"services.wiki-2.loadbalancer.server.url=http://blog_web", "services.blog.loadbalancer.server.port=81",
	} {
		flags := fmt.Sprintf("--label traefik.http.%s", label)
		if index > 0 {
			flags += fmt.Sprintf(" --label traefik.http.routers.wiki-%d.rule=Host(`%[1]d.wiki.example.com`)", index)
		}
		wiki.expectSuccess(fmt.Sprintf("service create --name wiki-%d --network public --env RESPONSE=wiki --label traefik.enable=true %s REGISTRY/example/shop:1",
			index, flags), warning)
	}
	// This route shows that Traefik has read the services above. It leads to the task, under a name that the worker must request.
	wiki.writeFile("idle.yml", "networks: {public: {external: true}}\nservices:\n"+strings.Join(lo.Times(directory.MaxSelectedNames, func(index int) string {
		return fmt.Sprintf("  idle%d: {image: REGISTRY/example/shop:1, networks: [public], deploy: {replicas: 0}}\n", index)
	}), ""))
	wiki.expectSuccess("stack deploy -c idle.yml wiki-idle", "")
	for name, usesVirtualAddress := range map[string]bool{"direct": false, "balanced": true} {
		wiki.expectSuccess(fmt.Sprintf("service create --name wiki.%[1]s --network public --env RESPONSE=%[1]s --label traefik.enable=true "+
			"--label traefik.http.routers.wiki-%[1]s.rule=Host(`%[1]s.wiki.example.com`) --label traefik.http.services.wiki-%[1]s.loadbalancer.server.port=80 "+
			"--label traefik.swarm.lbswarm=%[2]t REGISTRY/example/shop:1", name, usesVirtualAddress), "")
		f.waitUntil("the route "+name, func() bool { return hasResponse(name+".wiki.example.com", name) })
	}
	stopRequests()
	requests.Wait()
	require.Empty(t, failures, "of %d requests", requestCount)
	t.Logf("%d requests to the other routes", requestCount)
	require.True(t, hasResponse("blog.example.com", "second"))
	for index := 1; index <= 3; index++ {
		_, err := fetchThroughProxy(machines[1].address, fmt.Sprint(index, ".wiki.example.com"))
		require.ErrorContains(t, err, "404")
	}
}
