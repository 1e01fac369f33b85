package containers

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
)

func TestLogsOfStoppedAndRunningContainersAreMergedByTime(t *testing.T) {
	f := newFixture(t, 2)
	f.pushImage("web:1", "")
	f.expectSuccess("service create --name web --update-order start-first --update-monitor 1s --stop-delay 3s "+
		"REGISTRY/web:1 print=started wait", "")
	f.expectSuccess("service update --force web", "")
	f.waitForOutput("service logs --raw web", `^started\nstarted\nsignal: terminated\n$`)
	f.expectSuccess("service logs --raw --since 2100-01-01T00:00:00Z web", `^$`)
}

func TestUnhealthyContainerStopsServingBeforeItsExit(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "")
	// The task ignores its stop signal, and its health check fails once the bind-mounted file is gone.
	f.writeFile("healthy", "")
	f.expectSuccess("grant add shop_web bind-read-only:"+f.directory, "")
	f.writeFile("stack.yml", `
services:
  web:
    image: REGISTRY/web:1
    command: [serve=80, wait, wait]
    stop_grace_period: 10m
    deploy: {restart_policy: {condition: none}}
    ports: ["8091:80"]
    volumes: [".:/host:ro"]
    healthcheck: {test: [CMD, /program, stat=/host/healthy], interval: 200ms, retries: 1}
`)
	f.expectSuccess("stack deploy -c stack.yml shop", "")
	isServing := func() bool {
		response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://127.0.0.1:8091")
		return err == nil && response.Body.Close() == nil
	}
	f.waitUntil("a response", isServing)
	containerIDs := f.listContainerIDs()
	require.NoError(t, os.Remove(filepath.Join(f.directory, "healthy")))
	f.waitForOutput("service ps shop_web", `(?i)stopping.*unhealthy`)
	f.expectSuccess("service ls", ` 0/1 `)
	f.waitUntil("no response", func() bool { return !isServing() })
	f.expectContainers(containerIDs)
	lo.Must(engine.ContainerKill(t.Context(), containerIDs[0], client.ContainerKillOptions{}))
	f.waitForOutput("service ps --no-trunc shop_web", `(?i)failed.*unhealthy: 1 consecutive`)
	f.expectSuccess("stack rm --detach shop", "")
}

func TestDeployOfAJobWaitsForItsContainer(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("job:1", "")
	f.expectSuccess("service create --name good --mode replicated-job --replicas 2 REGISTRY/job:1 sleep=3000", `2/2 complete`)
	f.expectFailure("service create --name bad --mode replicated-job --restart-delay 100ms --progress-timeout 12s REGISTRY/job:1 exit=7",
		`job bad keeps failing.* exited with code 7`)
}

func TestOnlyACommandWhoseExitCodeDecidesRunsBelowAnInit(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "")
	for name, flags := range map[string]string{
		"server": "", "retried": "--restart-condition on-failure", "single": "--restart-condition none", "job": "--mode replicated-job",
	} {
		f.expectSuccess("service create --detach --name "+name+" "+flags+" REGISTRY/web:1 read=/proc/1/comm wait", "")
		f.waitForOutput("service logs --raw "+name, lo.Ternary(name == "server", `^program\n$`, `^gate\n$`))
	}
}
