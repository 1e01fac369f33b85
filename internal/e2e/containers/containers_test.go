package containers

import (
	"context"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestMovingTheTagChangesNothingThatRuns(t *testing.T) {
	f := newFixture(t, 2)
	digest := f.pushImage("web:1", "signed")
	f.expectSuccess("service create --name web --replicas 0 REGISTRY/web:1", "")
	f.expectSuccess("service inspect web", "/web:1@"+digest)
	f.pushImage("web:1", "moved")
	f.expectSuccess("service update --replicas 2 --env-add A=1 web", "")
	f.expectSuccess("service ls", `2/2 .*/web:1 +container`)
	f.expectSuccess("service ps --no-trunc", digest+` .* container`)
	f.expectSuccess("node ls", `worker2 .* container`)
	f.waitForOutput("service logs --raw web", `^signed\nsigned\n$`)
	f.expectSuccess("service logs -t --tail 1 web", `^20\S+\.\d{9}Z web\.\S+ \| signed\n`)

	f.expectSuccess("service update --update-monitor 1s --image REGISTRY/web:1 web", "")
	f.waitForOutput("service logs --raw web", `moved`)
}

func TestDeployWithoutARegistryNeedsADigestOrAFlag(t *testing.T) {
	f := newFixture(t, 1)
	digest := f.pushImage("web:1", "1")
	f.expectFailure("service create REGISTRY/web:missing", `MANIFEST_UNKNOWN`)
	f.expectFailure("service create --no-resolve-image REGISTRY/Web", `must be lowercase`)
	f.expectSuccess("service create --detach --name missing --no-resolve-image REGISTRY/web:missing", "")
	f.waitForOutput("service ls", `0/1 .*(manifest unknown|web:missing: not found)`)
	f.expectSuccess("service create --name first --no-resolve-image REGISTRY/web:1", "")

	f.registry.Close()
	f.expectFailure("service create REGISTRY/web:1", `connection refused.*--no-resolve-image`)
	f.expectSuccess("service create --name pinned REGISTRY/web@"+digest, "")
	f.expectSuccess("service update --replicas 2 first", "")
	f.expectSuccess("service ls -q", `^first\nmissing\npinned\n$`)
}

func TestStackRunsWithSecretsConfigsVolumesAndCredentials(t *testing.T) {
	f := newFixture(t, 1)
	f.registry.Credentials.Store(&authn.Basic{Username: "user", Password: "password"})
	f.pushImage("private:1", "private")
	f.writeFile("key.txt", "the key")
	f.writeFile("settings.txt", "the settings")
	f.writeFile("stack.yml", `
services:
  web:
    image: REGISTRY/private:1
    command: [read=/run/secrets/key, read=/etc/settings, write=/data/file, read=/proc/sys/kernel/hostname, serve=80, wait]
    hostname: "web-{{.Task.Slot}}"
    read_only: true
    cap_add: [NET_ADMIN]
    secrets: [key]
    configs: [{source: settings, target: /etc/settings}]
    volumes: ["data:/data"]
    ports: [{target: 80, published: 8080, mode: host}]
    healthcheck: {test: [CMD, /program, "get=http://127.0.0.1"]}
    deploy: {resources: {limits: {memory: 64M, cpus: "0.5"}}}
secrets: {key: {file: key.txt}}
configs: {settings: {file: settings.txt}}
volumes: {data: {}}
`)
	const deploy = "stack deploy -c stack.yml --with-registry-auth shop"
	f.expectFailure(deploy, `UNAUTHORIZED`)
	f.writeFile("config.json", `{"auths": {"REGISTRY": {"username": "user", "password": "password"}}}`)
	f.expectFailure(deploy, `quorate grant add shop_web capability:NET_ADMIN`)
	f.expectSuccess("grant add shop_web capability:net_admin", "")
	f.expectSuccess("grant ls", `shop_web +capability:NET_ADMIN`)
	f.expectSuccess(deploy, `create +secret shop_web-registry-auth`)
	f.expectSuccess("service logs --raw shop_web", `^the key\nthe settings\nweb-1\n$`)
	response, err := http.Get("http://127.0.0.1:8080")
	require.NoError(t, err)
	defer response.Body.Close()
	if body := string(lo.Must(io.ReadAll(response.Body))); !strings.HasPrefix(body, "private") {
		t.Errorf("the published port responds with %q", body)
	}

	containers := f.listContainerIDs()
	f.expectSuccess(deploy, `unchanged +service shop_web`)
	f.expectSuccess("service update --with-registry-auth shop_web", "")
	f.pushImage("private:1", "moved")
	f.expectSuccess("stack deploy -c stack.yml --resolve-image changed shop", `unchanged +service shop_web`)
	f.expectSuccess("stack deploy -c stack.yml --dry-run shop", `task.image: `)
	f.expectSuccess("stack deploy -c stack.yml --resolve-image changed --with-registry-auth shop", "")
	f.expectContainers(containers)

	f.expectFailure("grant rm shop_web capability:NET_ADMIN", `still uses`)
	f.expectSuccess("stack rm shop", "")
	f.expectSuccess("secret ls -q", `^$`)
	f.expectSuccess("grant rm shop_web capability:NET_ADMIN", "")
}

func TestKilledAgentAdoptsItsContainersAndCannotAbandonThem(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "1")
	f.expectSuccess("service create --name web --replicas 3 REGISTRY/web:1", "")
	containers := f.listContainerIDs()
	pid := lo.Must(strconv.Atoi(strings.TrimSpace(string(lo.Must(os.ReadFile(filepath.Join(f.directory, "worker1", "pid")))))))
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	f.waitForOutput("worker --data-dir worker1 --driver process", `its tasks still run`)
	f.waitUntil("the restart", func() bool { return len(lo.Must(f.RestartExited())) > 0 })
	f.waitForOutput("service logs --raw web", `^1\n1\n1\n$`)
	f.expectContainers(containers)
	f.expectSuccess("service rm web", "")
	if remaining := f.listContainerIDs(); len(remaining) > 0 {
		t.Errorf("%.12s run after the service's removal", remaining)
	}
}

func TestUpdatePullsBeforeItStopsTheOldContainer(t *testing.T) {
	f := newFixture(t, 1)
	f.pushImage("web:1", "first")
	f.expectSuccess("service create --name web --update-monitor 1s --publish published=8081,target=80,mode=host REGISTRY/web:1", "")
	containers := f.listContainerIDs()
	f.expectFailure("service update --no-resolve-image --image REGISTRY/web:missing web", `manifest unknown|web:missing: not found`)
	f.expectSuccess("service ls", ` 1/1 `)
	f.expectContainers(containers)

	digest := f.pushImage("web:2", "second")
	var isPulling atomic.Bool
	blockedPull, releasePull := context.WithCancel(t.Context())
	defer releasePull()
	f.registry.BeforeRequest.Store(new(func(request *http.Request) {
		// The CLI reads the same manifest, for the volumes of the image.
		if strings.Contains(request.URL.Path, digest) && strings.HasPrefix(request.UserAgent(), "docker/") {
			isPulling.Store(true)
			<-blockedPull.Done()
		}
	}))
	f.expectSuccess("service update --detach --image REGISTRY/web@"+digest+" web", "")
	f.waitUntil("the pull", isPulling.Load)
	if endpoints := lo.Must(f.Client.ListEndpoints(t.Context(), "web")); len(endpoints) != 1 {
		t.Errorf("the endpoints during the pull are %v, expected the old container", endpoints)
	}
	f.expectContainers(containers)
	releasePull()
	f.waitForOutput("service logs --raw web", `second`)
}

func TestWorkerWhoseEngineHasStoppedLosesItsTasksAndGetsNoNewOnes(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	f, _, machines := startMachines(t, 2, testcluster.Options{})
	f.pushImage("web:1", "1")
	f.expectSuccess("service create --name web --replicas 2 --restart-delay 0s REGISTRY/web:1", "")
	require.NoError(t, machines[0].engine.Stop())
	f.waitForOutput("node inspect worker1", `container engine does not respond`)
	f.expectSuccess("service scale web=4", "")
	f.waitUntil("four containers on the other worker", func() bool { return len(listContainerNetworks(machines[1].engine, "web")) == 4 })
	require.NoError(t, machines[0].engine.Start())
	f.expectSuccess("service create --detach --name pinned --constraint node.hostname==worker1 REGISTRY/web:1", "")
	f.waitForOutput("service ls", `pinned .* 1/1 `)
}
