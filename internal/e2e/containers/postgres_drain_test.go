package containers

import (
	"testing"

	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// fullWorkerStack reserves all of a worker with two CPUs while its backup job runs.
const fullWorkerStack = "services:\n  db:" + postgresService + `      resources: {reservations: {cpus: "1"}}
  backup:
    image: REGISTRY/postgres:1
    command: [/bin/sh, -c, "[ -s /data/cluster/PG_VERSION ] && until pg_isready -h 127.0.0.1; do :; done"]
    network_mode: host
    volumes: ["data:/data:ro"]
    deploy: {mode: replicated-job, resources: {reservations: {cpus: "0.5"}}}
    x-quorate: {schedule: "0 2 29 2 *"}
  web:
    image: REGISTRY/tool:1
    command: [wait]
    deploy: {replicas: 2, update_config: {monitor: 1ms}, resources: {reservations: {cpus: "0.25"}}}
volumes:
  data: {}
`

func TestPostgresLosesNoAcknowledgedRowInADrainOfEveryWorker(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	n, _ := startNetwork(t, testcluster.Options{})
	n.expectSuccess("grant add ledger_backup host-network", "")
	d := startDatabase(t, n, executablePath, fullWorkerStack)
	d.watchServers()
	for _, m := range d.machines {
		m.killAgent()
		m.startAgent("--cpus", "2")
		d.waitForOutput("node ls", m.name+` .* [\d.]+/2 `)
	}
	for range d.machines {
		source := d.waitForWrites("the previous step")
		target, server := lo.Without(d.machines, source)[0], source.listContainers(d.service)[0]
		drain := "node drain --move-volumes " + source.name
		requireSameServer := func(step string) {
			require.Equal(t, source, d.waitForWrites(step))
			require.Equal(t, server.ID, source.listContainers(d.service)[0].ID, "the server has kept running during %s", step)
		}

		d.waitUntil("the removal of the target's image", func() bool {
			_, _ = target.engine.ImageRemove(t.Context(), server.ImageID, client.ImageRemoveOptions{Force: true})
			_, err := target.engine.ImageInspect(t.Context(), server.ImageID)
			return err != nil
		})
		d.registry.Credentials.Store(&authn.Basic{Username: "unknown", Password: "unknown"})
		d.expectFailure(drain, "was cancelled")
		d.registry.Credentials.Store(nil)
		requireSameServer("the failure of the registry")

		d.expectSuccess(drain+" --detach --bandwidth 1M", "")
		d.waitForOutput("volume ps", "copied [1-9]")
		d.expectSuccess("volume move ledger_data/1 --cancel", "")
		requireSameServer("the cancelled move")

		d.expectSuccess("node activate "+source.name, "")
		d.expectSuccess("job run --detach ledger_backup", "")
		d.expectSuccess(drain, "moved to "+target.name)
		require.Equal(t, target, d.waitForWrites("the drain"))
		d.waitForOutput("job ls", "succeeded")
		d.waitForOutput("service ls", `ledger_web .* 2/2 `)
		d.expectSuccess("job run ledger_backup", "")
		d.expectSuccess("node activate "+source.name, "")
	}
	d.verifyRows()
}
