package containers

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/release"
)

// level4Stack has a service for each use of a named volume. Its parameters are the replica count of cache, and the keys of its mount.
const level4Stack = `
x-defaults: &defaults {image: REGISTRY/web:1, stop_grace_period: 2s}
services:
  db: {<<: *defaults, volumes: ["db:/data"]}
  shards: {<<: *defaults, volumes: ["shard:/data"], deploy: {replicas: 3}}
  cache: {<<: *defaults, deploy: {replicas: %d}, volumes: [{type: volume, source: cache, target: /data%s}]}
  agent: {<<: *defaults, volumes: ["agent:/data"], deploy: {mode: global}}
  stopped: {<<: *defaults, volumes: ["stopped:/data"], deploy: {replicas: 2}}
  removed: {<<: *defaults, volumes: ["removed:/data"]}
volumes: {db: , cache: , agent: , stopped: , removed: , shard: {name: "shard-{{.Task.Slot}}"}}
`

// upgradeTest is a cluster of the previous release, whose nodes are processes.
type upgradeTest struct {
	*network
	previousExecutable string
	managers           *launcher.Launcher
	machines           []*machine
	// acknowledgedNames lists the services that the load has created.
	acknowledgedNames []string
	mutex             sync.Mutex
}

// taskContainer is a running container, with the directory that it has at /data.
type taskContainer struct{ id, startTime, service, worker, dataPath string }

func TestRollingUpgradeAndRaiseKeepContainersAndVolumes(t *testing.T) {
	dockertest.RequireIsolation(t)
	t.Parallel()
	u := &upgradeTest{previousExecutable: release.BuildProgram(t, release.ExtractCommit(t, release.Level4Commit), "./cmd/quorate")}
	u.network, u.managers = startPreviousNetwork(t, u.previousExecutable, u.previousExecutable, 7510)
	u.machines = u.addMachines(2, u.previousExecutable)
	u.pushImage("web:1", "1")
	u.writeFile("stack.yaml", fmt.Sprintf(level4Stack, 4, ""))
	require.NoError(t, u.runPrevious("stack deploy --detach -c stack.yaml shop"))
	for name, task := range u.waitForContainers(13) {
		require.NoError(t, os.WriteFile(filepath.Join(task.dataPath, name), nil, 0o600))
	}
	expectedFiles := listDataFiles(u.waitForContainers(13))
	require.NoError(t, u.runPrevious("service scale --detach shop_stopped=0"))
	require.NoError(t, u.runPrevious("service rm shop_removed"))
	containers := u.waitForContainers(10)

	stopLoad := u.startLoad()
	u.upgradeManagers()
	u.upgradeWorker(u.machines[0])
	require.Equal(t, containers, u.waitForContainers(10), "containers after the upgrade")
	const addedKeys = `service "shop_cache" gets .instance: worker. in its mount at /data`
	u.waitForOutput("feature-level 5 --dry-run", addedKeys)
	u.expectSuccess("feature-level 5", addedKeys)
	u.waitForProgress()
	// The last worker shows that the previous release keeps its tasks at the new level.
	u.machines[1].createService("late", "")
	u.expectSuccess("service rm late", "")
	require.Equal(t, containers, u.waitForContainers(10), "containers beside a worker of the previous release")
	u.upgradeWorker(u.machines[1])
	u.waitForOutput("volume ls", `(?s)shop_db.*ready.*shop_stopped.*ready`)
	require.Equal(t, containers, u.waitForContainers(10), "containers after the raise")
	u.restartFromSnapshots()
	u.waitForProgress()
	stopLoad()
	output := lo.Must(u.runCommand("service ls"))
	require.Subset(t, strings.Fields(output), u.acknowledgedNames)
	require.Equal(t, containers, u.waitForContainers(10), "containers after the restart")

	// Every task is replaced, and the stopped and the removed service return.
	u.writeFile("stack.yaml", strings.Replace(fmt.Sprintf(level4Stack, 6, ", x-quorate: {instance: worker}"), "2s", "3s", 1))
	u.expectSuccess("stack deploy -c stack.yaml shop", "")
	replacements := u.waitForContainers(15)
	for name, task := range containers {
		require.NotEqual(t, task.id, replacements[name].id, "the container of %s", name)
	}
	actualFiles := listDataFiles(replacements)
	for _, name := range []string{"shop_cache.5", "shop_cache.6"} {
		require.Contains(t, lo.Values(expectedFiles), actualFiles[name], "the files of %s", name)
		delete(actualFiles, name)
	}
	require.Equal(t, expectedFiles, actualFiles)
}

// runPrevious runs the CLI of the previous release.
func (u *upgradeTest) runPrevious(arguments string) error {
	command := exec.Command(u.previousExecutable, append([]string{"--config", u.configPath}, strings.Fields(u.insertRegistry(arguments))...)...)
	command.Dir, command.Env = u.directory, append(os.Environ(), "DOCKER_CONFIG="+u.directory)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("quorate %s: %w: %s", arguments, err, output)
	}
	return nil
}

// waitForContainers returns the running containers by the service and slot of their task, or by its worker in a global service.
func (u *upgradeTest) waitForContainers(expectedCount int) (containers map[string]taskContainer) {
	u.waitUntil(fmt.Sprint(expectedCount, " containers"), func() bool {
		containers = map[string]taskContainer{}
		for _, m := range u.machines {
			options := client.ContainerListOptions{Filters: client.Filters{}.Add("label", "test="+u.directory)}
			for _, running := range lo.Must(m.engine.ContainerList(u.t.Context(), options)).Items {
				inspected, err := m.engine.ContainerInspect(u.t.Context(), running.ID, client.ContainerInspectOptions{})
				if err != nil {
					return false
				}
				state, service, suffix := inspected.Container.State, running.Labels["quorate.service"], m.name
				for _, variable := range inspected.Container.Config.Env {
					if slot, isSlot := strings.CutPrefix(variable, "QUORATE_TASK_SLOT="); isSlot && slot != "0" {
						suffix = slot
					}
				}
				containers[service+"."+suffix] = taskContainer{running.ID, state.StartedAt, service, m.name, fmt.Sprintf("/proc/%d/root/data", state.Pid)}
			}
		}
		return len(containers) == expectedCount
	})
	return containers
}

// listDataFiles returns the names of the files in the volume of each of containers.
func listDataFiles(containers map[string]taskContainer) map[string][]string {
	return lo.MapValues(containers, func(task taskContainer, _ string) []string {
		return lo.Map(lo.Must(os.ReadDir(task.dataPath)), func(entry os.DirEntry, _ int) string { return entry.Name() })
	})
}

// startLoad creates services with a volume and without replicas in a closed loop, with the CLI of the previous release.
func (u *upgradeTest) startLoad() (stop func()) {
	ctx, cancel := context.WithCancel(u.t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		for index := 0; wait.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
			name := fmt.Sprint("load", index)
			if u.runPrevious(fmt.Sprintf("service create --detach --no-resolve-image --timeout 2s --replicas 0 --name %[1]s --mount source=%[1]s,target=/data REGISTRY/web:1", name)) == nil {
				u.mutex.Lock()
				u.acknowledgedNames = append(u.acknowledgedNames, name)
				u.mutex.Unlock()
			}
		}
	})
	stop = func() { cancel(); group.Wait() }
	u.t.Cleanup(stop)
	return stop
}

func (u *upgradeTest) waitForProgress() {
	u.t.Helper()
	countCommands := func() int {
		u.mutex.Lock()
		defer u.mutex.Unlock()
		return len(u.acknowledgedNames)
	}
	expectedCount := countCommands() + 5
	u.waitUntil("5 more commands", func() bool { return countCommands() >= expectedCount })
}

func (u *upgradeTest) waitUntilAllVote() {
	u.t.Helper()
	u.waitForOutput("status", fmt.Sprintf(`(?s)(voting.*){%d}`, certificate.ManagerCount))
}

// upgradeManagers kills one manager at a time, and starts it with this release.
func (u *upgradeTest) upgradeManagers() {
	for _, process := range u.managers.ListProcesses() {
		child.Kill(process)
		require.NoError(u.t, u.managers.RestartNode(process.Name(), executablePath))
		u.waitUntilAllVote()
		u.waitForProgress()
	}
}

func (u *upgradeTest) upgradeWorker(m *machine) {
	m.killAgent()
	m.executable = executablePath
	m.startAgent()
	u.waitForProgress()
}

// restartFromSnapshots kills and starts all nodes, once each manager has a snapshot of feature level 5.
func (u *upgradeTest) restartFromSnapshots() {
	raisedHeight := findLastNumber(lo.Must(u.runCommand("status --format json")), `"height": "?(\d+)`)
	require.Positive(u.t, raisedHeight)
	paddingCount := 0
	u.waitUntil("a snapshot of each manager", func() bool {
		// Over 1 MiB of blocks causes a snapshot.
		paddingCount++
		u.expectSuccess(fmt.Sprintf("service create --detach --name padded%d --replicas 0 --env PADDING=%s REGISTRY/web:1", paddingCount, strings.Repeat("x", 100_000)), "")
		directories := map[string]bool{}
		for _, path := range lo.Must(filepath.Glob(u.managers.GetPath("data*", "replica", "snapshots", "*.snapshot"))) {
			if lo.Must(strconv.ParseInt(strings.TrimSuffix(filepath.Base(path), ".snapshot"), 16, 64)) > int64(raisedHeight) {
				directories[filepath.Dir(path)] = true
			}
		}
		return len(directories) == certificate.ManagerCount
	})
	processes := u.managers.ListProcesses()
	for _, process := range processes {
		child.Kill(process)
	}
	for _, m := range u.machines {
		m.killAgent()
		m.startAgent()
	}
	for _, process := range processes {
		require.NoError(u.t, u.managers.RestartNode(process.Name(), executablePath))
	}
	u.waitUntilAllVote()
	for _, process := range u.managers.ListProcesses() {
		log := string(lo.Must(os.ReadFile(process.LogPath())))
		require.Greater(u.t, findLastNumber(log, `snapshot_height=(\d+)`), raisedHeight, "the snapshot that %s has started from", process.Name())
	}
}

// findLastNumber returns the first group of the last match of pattern in text, or 0.
func findLastNumber(text, pattern string) int {
	match, isFound := lo.Last(regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1))
	if !isFound {
		return 0
	}
	return lo.Must(strconv.Atoi(match[1]))
}
