package containers

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/moby/moby/client"
	"github.com/moby/moby/client/pkg/versions"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

func TestPruneKeepsAnExternalVolumeUntilTheClusterReleasesIt(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	f, _, machines := startMachines(t, 1, testcluster.Options{})
	engine := machines[0].engine
	pruneSystem := func() (deletedNames []string) {
		// A prune fails while the agent removes a container.
		_, _ = engine.ContainerPrune(t.Context(), client.ContainerPruneOptions{})
		options := client.VolumePruneOptions{All: versions.GreaterThanOrEqualTo(engine.ClientVersion(), "1.42")}
		return lo.Must(engine.VolumePrune(t.Context(), options)).Report.VolumesDeleted
	}
	countContainers := func(label string) int {
		return len(lo.Must(engine.ContainerList(t.Context(), client.ContainerListOptions{All: true, Filters: client.Filters{}.Add("label", label)})).Items)
	}
	lo.Must(engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{Name: "records"}))
	f.pushImage("web:1", "1")
	f.writeFile("stack.yml", "services: {db: {image: 'REGISTRY/web:1', volumes: ['records:/data']}}\nvolumes: {records: {external: true}}")
	f.expectSuccess("grant add shop_db external-volume:records", "")
	f.expectSuccess("stack deploy -c stack.yml shop", "")
	f.expectSuccess("stack rm shop", "")
	f.waitUntil("the holder alone", func() bool { return countContainers("quorate.holder") == 1 && countContainers("quorate.task") == 0 })
	require.Empty(t, pruneSystem())
	for _, holder := range lo.Must(engine.ContainerList(t.Context(), client.ContainerListOptions{Filters: client.Filters{}.Add("label", "quorate.holder")})).Items {
		lo.Must(engine.ContainerStop(t.Context(), holder.ID, client.ContainerStopOptions{}))
	}
	require.Empty(t, pruneSystem())

	f.expectSuccess("volume rm records", "")
	f.waitUntil("the removal of the holder", func() bool { return countContainers("quorate.holder") == 0 })
	require.Equal(t, []string{"records"}, pruneSystem())
}

func TestSwarmGuideAdoptsAVolumeWithItsData(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	f, _, machines := startMachines(t, 1, testcluster.Options{})
	volume := lo.Must(machines[0].engine.VolumeCreate(t.Context(), client.VolumeCreateOptions{
		Name: "shop_data", Labels: map[string]string{"com.docker.stack.namespace": "shop"},
	})).Volume
	require.NoError(t, os.WriteFile(filepath.Join(volume.Mountpoint, "rows"), []byte("written under Swarm"), 0o644))
	runPage(f, "from-swarm.md")
	f.expectSuccess("service update shop_db --detach --restart-delay 1h --args read=/var/lib/postgresql/data/rows", "")
	f.waitForOutput("service logs shop_db", "written under Swarm")
}
