package containers

import (
	"regexp"
	"testing"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/lab/byzantine"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// startMachineBesideFaultyManager starts one machine, and makes the last manager follow behavior.
func startMachineBesideFaultyManager(t *testing.T, behavior string) (*testcluster.Cluster, *machine) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	var faulty *byzantine.Controller
	_, cluster, machines := startMachines(t, 1, testcluster.Options{ConfigureManager: func(index int, config *manager.Config) {
		if index == 3 {
			faulty = lo.Must(byzantine.New(byzantine.Config{Network: config.Network, KeyDirectory: config.KeyDirectory}))
			config.Network = faulty.Network()
		}
	}})
	require.NoError(t, faulty.SetBehavior(byzantine.Behavior{Name: behavior}))
	return cluster, machines[0]
}

func (m *machine) listContainersOf(service string) (ids []string) {
	options := client.ContainerListOptions{Filters: client.Filters{}.Add("label", "quorate.service="+service)}
	for _, running := range lo.Must(m.engine.ContainerList(m.t.Context(), options)).Items {
		ids = append(ids, running.ID)
	}
	return ids
}

func TestCanariesWaitForTheirPromotionBesideAManagerThatForgesStatus(t *testing.T) {
	cluster, m := startMachineBesideFaultyManager(t, byzantine.ForgeStatus)
	m.pushImage("web:1", "1")
	m.pushImage("web:2", "2")
	m.expectSuccess("service create --name web --replicas 4 --update-canaries 1 --update-parallelism 0 --update-monitor 500ms "+
		"--rollback-monitor 100ms --update-failure-action rollback --update-progress-deadline 20s REGISTRY/web:1", "")
	expectReplaced := func(earlier []string, expectedCount int) {
		t.Helper()
		current := m.listContainersOf("web")
		require.Len(t, current, 4)
		require.Len(t, lo.Without(current, earlier...), expectedCount, "new containers")
	}
	first := m.listContainersOf("web")
	m.expectSuccess("service update web --image REGISTRY/web:2", "only 1 of 4 replicas")
	cluster.Managers[0].Stop()
	cluster.Managers[0].Start()
	m.expectSuccess("service update web --image REGISTRY/web:2", "only 1 of 4 replicas")
	expectReplaced(first, 1)
	m.expectSuccess("service abort web", "")
	expectReplaced(first, 1)
	m.expectFailure("service update web --args exit=1", "the service returns to revision")
	expectReplaced(first, 1)

	m.expectSuccess("service update web --image REGISTRY/web:2", "only 1 of 4 replicas")
	m.expectSuccess("service pause web", "")
	m.expectFailure("service promote web", "service resume")
	m.expectSuccess("service resume web", "only 1 of 4 replicas")
	m.expectFailure("service promote --revision 2 web", "expected 2")
	m.expectSuccess("service promote web", "")
	expectReplaced(first, 4)
}

func TestDevicesGPUsAndPreemptionBesideAManagerThatForgesOrders(t *testing.T) {
	_, m := startMachineBesideFaultyManager(t, byzantine.ForgeAssignments)
	m.pushImage("web:1", "1")
	const create = "service create --name fuse --device /dev/null:/dev/example -e NVIDIA_VISIBLE_DEVICES=all REGISTRY/web:1 " +
		"write=/dev/example stat=/dev/example print=$NVIDIA_VISIBLE_DEVICES wait"
	m.expectFailure(create, "quorate grant add fuse device:/dev/null")
	m.expectSuccess("grant add fuse device:/dev/null", "")
	m.expectSuccess(create, "")
	m.waitForOutput("service logs fuse", `\| void`)

	// Without NVIDIA's toolkit, the engine's error shows that it has understood the request.
	m.expectSuccess("node update --gpus 2 worker1", "")
	m.expectSuccess("service create --detach --name cuda --gpus 1 --restart-condition none REGISTRY/web:1", "")
	m.waitForOutput("service ps cuda", `could not select device driver "nvidia" with capabilities: \[\[gpu\]\]`)
	m.expectSuccess("service rm cuda", "")

	// Two devices that no container has by default stand for GPUs.
	gpuPaths := []string{m.directory + "/gpu0", m.directory + "/gpu1"}
	m.expectScript(outsideNamespace, "mknod "+gpuPaths[0]+" c 1 5; mknod "+gpuPaths[1]+" c 1 7")
	m.killAgent()
	m.startAgent("--gpu-device", gpuPaths[0], "--gpu-device", gpuPaths[1])
	listGPUs := func(service string) (paths []string) {
		for _, id := range m.listContainersOf(service) {
			for _, device := range lo.Must(m.engine.ContainerInspect(t.Context(), id, client.ContainerInspectOptions{})).Container.HostConfig.Devices {
				paths = append(paths, device.PathOnHost)
			}
		}
		return paths
	}
	m.expectSuccess("service create --detach --name batch --gpus 1 --replicas 3 --priority low REGISTRY/web:1", "")
	m.waitForOutput("service ls", `batch .* 2/3 .*insufficient GPUs on 1`)
	require.ElementsMatch(t, gpuPaths, listGPUs("batch"))

	m.expectSuccess("service create --name train --gpus 1 REGISTRY/web:1", "")
	require.ElementsMatch(t, gpuPaths, append(listGPUs("batch"), listGPUs("train")...))
	m.expectSuccess("service ps batch", regexp.QuoteMeta("a replica of a higher priority preempted it"))
	m.expectSuccess("service rm train", "")
	m.waitForOutput("service ls", `batch .* 2/3 `)
	require.ElementsMatch(t, gpuPaths, listGPUs("batch"))
}
