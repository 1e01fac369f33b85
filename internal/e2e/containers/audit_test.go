package containers

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	engineclient "github.com/moby/moby/client"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/dockertest"
	"github.com/quorate/quorate/internal/verify/release"
)

var (
	isReleaseCheck = flag.Bool("release-check", false, "run the slow tests of scripts/check-release")
	auditSeed      = flag.Uint64("audit-seed", 1, "seed of the faults of TestVolumesAndIsolationHoldUnderFaults")
)

const (
	repositoryRoot  = "../../.."
	localSlotCount  = 3
	faultyIndex     = 1
	localMountFlags = "--replicas 3 --mount type=volume,source=ledger-{{.Task.Slot}},target=/data"
)

func requireReleaseCheck(t *testing.T) {
	if !*isReleaseCheck {
		t.Skip("needs -release-check")
	}
	dockertest.RequireIsolation(t)
	t.Parallel()
}

// auditedCluster is four manager processes and three machines, under commands, volume writes and isolation probes.
type auditedCluster struct {
	*network
	managers      *launcher.Launcher
	labExecutable string
	machines      []*machine
	ledgers       ledgerReader
	prober        isolationProber
	load          commandLoad
	stopObservers func()
}

func getManagerName(index int) string { return fmt.Sprint("manager", index+1) }

// startAuditedCluster builds both programs from sourceDirectory. The lab creates the cluster, because a faulty manager
// needs its plan. The managers listen from firstPort on.
func startAuditedCluster(t *testing.T, sourceDirectory string, firstPort int) *auditedCluster {
	executable := release.BuildProgram(t, sourceDirectory, "./cmd/quorate")
	c := &auditedCluster{
		managers:      launcher.New(launcher.Config{Directory: t.TempDir(), Executable: executable}),
		labExecutable: release.BuildProgram(t, sourceDirectory, "./cmd/quorate-lab"),
	}
	getPath := c.managers.GetPath
	addresses := lo.Times(certificate.ManagerCount, func(index int) string { return fmt.Sprint("127.0.0.1:", firstPort+index) })
	lo.Must(exec.Command(c.labExecutable, "generate", getPath("trace.jsonl"), "--preset", "small", "--duration", "1s").Output())
	lo.Must(exec.Command(c.labExecutable, "prepare", getPath("trace.jsonl"), "--plan", getPath("plan"),
		"--managers", strings.Join(addresses, ","), "--clock", addresses[0]).Output())
	for index := range certificate.ManagerCount {
		name := getManagerName(index)
		require.NoError(t, os.CopyFS(getPath(name), os.DirFS(getPath("plan", "cluster", name))))
		require.NoError(t, c.managers.StartManager(name))
	}
	t.Cleanup(func() { child.Kill(c.managers.ListProcesses()...) })
	c.network = newNetwork(t, getPath("plan", "cluster", "admin.yaml"), addresses)
	c.waitUntilAllVote()
	c.machines = c.addMachines(3, executable)

	c.pushImage("web:1", "1")
	// A writer continues after its stop signal, so that an early replacement would overlap with it.
	lo.Must(c.registry.PushProgram("writer:1", v1.Config{Cmd: []string{"serve=80", "append=/data/ledger", "wait", "sleep=300"}}))
	c.createService("local", "writer:1", localMountFlags)
	c.createService("web", "web:1", "--replicas 3")
	c.createService("churn", "web:1", "--replicas 0")
	c.startObservers(t)
	c.waitForProgress("the start")
	return c
}

func (c *auditedCluster) createService(name, image, flags string) {
	c.t.Helper()
	c.expectSuccess(fmt.Sprintf("service create --detach --name %[1]s --env RESPONSE=%[1]s --network %s %s "+
		"--update-order start-first --update-parallelism 0 --update-monitor 1ms --update-failure-action continue "+
		"--restart-delay 100ms REGISTRY/%s", name, serviceNetworks[name], flags, image), "")
}

// createSharedService needs feature level 3.
func (c *auditedCluster) createSharedService() {
	directory := c.t.TempDir()
	c.expectSuccess("grant add shared bind:"+directory, "")
	c.createService("shared", "writer:1", "--mount type=bind,target=/data,scope=shared,source="+directory)
	c.ledgers.sharedDirectory = directory
	c.waitForProgress("the creation of shared")
}

func (c *auditedCluster) startObservers(t *testing.T) {
	admin := lo.Must(client.Dial(t.Context(), lo.Must(client.LoadConfig(c.configPath))))
	c.ledgers = ledgerReader{t: t, machines: c.machines, contents: map[string][]byte{}}
	c.prober.t, c.prober.machines, c.load.t, c.load.admin = t, c.machines, t, admin
	ctx, cancel := context.WithCancel(t.Context())
	var observers sync.WaitGroup
	observers.Go(func() { c.prober.runProbes(ctx) })
	observers.Go(func() { c.load.sendCommands(ctx) })
	c.stopObservers = func() {
		cancel()
		observers.Wait()
	}
	t.Cleanup(func() {
		c.stopObservers()
		_ = admin.Close()
	})
}

func (c *auditedCluster) waitUntilAllVote() {
	c.t.Helper()
	c.waitForOutput("status", `(?s)(voting.*){4}`)
}

// waitForProgress waits until the updates have ended, each volume has new writes, commands apply and permitted probes
// cross machines.
func (c *auditedCluster) waitForProgress(step string) {
	c.t.Helper()
	c.waitUntil("the end of all updates after "+step, func() bool {
		info, err := c.load.admin.GetCluster(c.t.Context())
		return err == nil && info.Fleet.UnfinishedWork+info.Fleet.StartingTasks+info.Fleet.PendingTasks == 0
	})
	initialSizes := c.ledgers.readLedgers()
	appliedCount, remoteCount := c.load.appliedCount.Load(), c.prober.remoteCount.Load()
	c.waitUntil("writes to each volume after "+step, func() bool {
		sizes := c.ledgers.readLedgers()
		isGrowing := lo.EveryBy(lo.Keys(sizes), func(name string) bool { return sizes[name] > initialSizes[name] })
		return isGrowing && len(lo.OmitByKeys(sizes, []string{"shared"})) == localSlotCount
	})
	c.waitUntil("commands after "+step, func() bool { return c.load.appliedCount.Load() >= appliedCount+10 })
	c.waitUntil("permitted probes after "+step, func() bool { return c.prober.remoteCount.Load() >= remoteCount+10 })
	c.t.Logf("passed %s", step)
}

// listStableContainers returns the starts of the containers that the load does not change.
func (c *auditedCluster) listStableContainers() (starts []string) {
	for _, running := range listRunningContainers(c.t.Context(), c.machines) {
		if running.service != "churn" {
			starts = append(starts, fmt.Sprint(running.service, " ", running.id, " ", running.startedAt))
		}
	}
	slices.Sort(starts)
	return starts
}

func (c *auditedCluster) finishAudit() {
	c.stopObservers()
	counter := lo.Must(c.load.admin.GetService(c.t.Context(), "counter"))
	require.Equal(c.t, c.load.appliedCount.Load(), counter.Version, "version of counter")
	require.Positive(c.t, c.prober.forbiddenCount.Load())
	c.ledgers.readLedgers()
	writeCount := bytes.Count(bytes.Join(lo.Values(c.ledgers.contents), nil), []byte("\n"))
	c.t.Logf("%d commands, %d volume writes, %d probes between networks, %d responses across machines",
		counter.Version, writeCount, c.prober.forbiddenCount.Load(), c.prober.remoteCount.Load())
}

// listMoves returns the steps that could separate a task from its data.
func (c *auditedCluster) listMoves(random *rand.Rand) map[string]func() {
	findWriter := func(service string) runningContainer {
		writers := slices.DeleteFunc(listRunningContainers(c.t.Context(), c.machines),
			func(running runningContainer) bool { return running.service != service })
		require.NotEmpty(c.t, writers, "containers of %s", service)
		return writers[random.IntN(len(writers))]
	}
	waitForRemoval := func() {
		c.waitUntil("the stop of local", func() bool {
			return !slices.ContainsFunc(c.listStableContainers(), func(start string) bool { return strings.HasPrefix(start, "local ") })
		})
	}
	return map[string]func(){
		"an update": func() {
			for _, service := range []string{"local", "shared"} {
				c.expectSuccess(fmt.Sprintf("service update --env-add REVISION=%d %s", random.Uint32(), service), "")
			}
		},
		"a crash": func() {
			for _, service := range []string{"local", "shared"} {
				writer := findWriter(service)
				lo.Must(writer.machine.engine.ContainerKill(c.t.Context(), writer.id, engineclient.ContainerKillOptions{}))
			}
		},
		"a drain": func() {
			drained := findWriter("shared").machine
			c.expectSuccess("node drain --detach "+drained.name, "")
			c.waitForOutput("service ps --filter state=running shared", `shared\.1 .* worker[^`+drained.name[len("worker"):]+`]`)
			c.expectSuccess("node activate "+drained.name, "")
		},
		"scaling to zero": func() {
			c.expectSuccess("service scale --detach local=0 shared=0", "")
			c.expectSuccess(fmt.Sprint("service scale --detach shared=1 local=", localSlotCount), "")
		},
		"a removal": func() {
			c.expectSuccess("service rm local", "")
			waitForRemoval()
			c.createService("local", "writer:1", localMountFlags)
		},
	}
}

// listFaults returns the failures of machines and managers. Each ends before it returns.
func (c *auditedCluster) listFaults(random *rand.Rand) map[string]func() {
	drawMachine := func() *machine { return c.machines[random.IntN(len(c.machines))] }
	// waitForEviction looks only at new events, since the machine may have been evicted before.
	waitForEviction := func(m *machine) {
		c.waitForOutput("events --since "+time.Now().UTC().Format(time.RFC3339), `worker.evicted `+m.name)
	}
	return map[string]func(){
		"the restart of an engine": func() {
			m := drawMachine()
			require.NoError(c.t, m.engine.Stop())
			require.NoError(c.t, m.engine.Start())
		},
		"the kill of an agent": func() {
			m := drawMachine()
			m.killAgent()
			m.startAgent()
		},
		"the eviction of a paused agent": func() {
			m := drawMachine()
			m.nodes.GetProcess(m.name).Signal(syscall.SIGSTOP)
			waitForEviction(m)
			m.nodes.GetProcess(m.name).Signal(syscall.SIGCONT)
		},
		"the eviction of a killed agent": func() {
			m := drawMachine()
			m.killAgent()
			waitForEviction(m)
			m.startAgent()
		},
		"a firewall reload": func() { c.expectScript(drawMachine().namespace, "nft flush ruleset") },
		"the kill of the honest managers": func() {
			names := lo.Without(lo.Times(certificate.ManagerCount, getManagerName), getManagerName(faultyIndex))
			child.Kill(lo.Map(names, func(name string, _ int) *child.Process { return c.managers.GetProcess(name) })...)
			for _, name := range names {
				require.NoError(c.t, c.managers.StartManager(name))
			}
		},
	}
}

func (c *auditedCluster) restartFaultyManager(behavior string) {
	name, getPath := getManagerName(faultyIndex), c.managers.GetPath
	child.Kill(c.managers.GetProcess(name))
	require.NoError(c.t, c.managers.StartProgram(name, c.labExecutable, "manager", "--plan", getPath("plan"),
		"--number", fmt.Sprint(faultyIndex), "--data-directory", getPath(name), "--output-directory", getPath("faulty"),
		"--fault", fmt.Sprintf("byzantine:manager:%d:%s", faultyIndex, behavior)))
}

func TestRollingUpgradeRestartsNoContainerAndLeavesNoVolumeBehind(t *testing.T) {
	requireReleaseCheck(t)
	c := startAuditedCluster(t, release.ExtractCommit(t, release.Level2Commit), 7510)
	c.waitUntil("all containers", func() bool { return len(c.listStableContainers()) == 2*localSlotCount })
	expectedStarts := c.listStableContainers()
	for index := range certificate.ManagerCount {
		name := getManagerName(index)
		child.Kill(c.managers.GetProcess(name))
		require.NoError(t, c.managers.RestartNode(name, executablePath))
		c.waitUntilAllVote()
		c.waitForProgress("the upgrade of " + name)
	}
	for _, m := range c.machines {
		m.killAgent()
		m.executable = executablePath
		m.startAgent()
		// Only the new agent can start this task.
		m.createService("on-"+m.name, "--network c")
		c.waitForProgress("the upgrade of " + m.name)
	}
	// The command is rejected until a report of each upgraded manager has committed.
	c.waitUntil("the raise", func() bool { return lo.T2(c.runCommand("feature-level 3")).B == nil })
	c.waitForTunnel("wireguard", c.machines)
	c.waitForProgress("the raise")
	require.Equal(t, expectedStarts, c.listStableContainers())

	c.createSharedService()
	moves := c.listMoves(rand.New(rand.NewPCG(*auditSeed, 0)))
	for _, name := range slices.Sorted(maps.Keys(moves)) {
		moves[name]()
		c.waitForProgress(name)
	}
	c.finishAudit()
}

// Each step runs twice, in random order, and each time beside a random behavior of the faulty manager.
func TestVolumesAndIsolationHoldUnderFaults(t *testing.T) {
	requireReleaseCheck(t)
	c := startAuditedCluster(t, lo.Must(filepath.Abs(repositoryRoot)), 7520)
	c.createSharedService()
	random := rand.New(rand.NewPCG(*auditSeed, 1))
	steps := lo.Assign(c.listMoves(random), c.listFaults(random))
	names := slices.Repeat(slices.Sorted(maps.Keys(steps)), 2)
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	behaviors := []string{"forge-status", "drop-status", "forge-orders", "replay-orders", "skew-clock", "equivocate", "silent"}
	for _, name := range names {
		behavior := behaviors[random.IntN(len(behaviors))]
		c.restartFaultyManager(behavior)
		steps[name]()
		c.waitForProgress(name + " beside " + behavior)
	}
	c.finishAudit()
}
