package install

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/release"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// processCluster runs managers and workers as processes, each of which can be of either release.
type processCluster struct {
	shell
	oldBinary, newBinary string
	nodes                *launcher.Launcher
	// admin is a client of this release. Like newBinary, it cannot connect to managers of release.Level1Commit.
	admin *client.Client
	// cliBinary is the program whose commands watch and load the cluster.
	cliBinary atomic.Pointer[string]
	// taskCount is the number of tasks that deployProbe has started.
	taskCount int
}

var managerNames, workerNames = []string{"m0", "m1", "m2", "m3"}, []string{"w0", "w1"}

// startRelease creates and starts a cluster with nothing but the binary of the release at commit.
func startRelease(t *testing.T, commit string) *processCluster {
	directory := t.TempDir()
	configPath := filepath.Join(directory, bootstrap.AdminConfigFile)
	c := &processCluster{
		shell:     shell{t: t, directory: directory, environment: []string{"QUORATE_CONFIG=" + configPath}},
		oldBinary: release.BuildProgram(t, release.ExtractCommit(t, commit), "./cmd/quorate"),
		newBinary: release.BuildProgram(t, repositoryRoot, "./cmd/quorate"),
	}
	c.cliBinary.Store(&c.oldBinary)
	c.nodes = launcher.New(launcher.Config{Directory: directory, Executable: c.oldBinary, Environment: c.environment})
	secretsDirectory := lo.Must(os.MkdirTemp("/dev/shm", "quorate-test-"))
	t.Cleanup(func() {
		c.stopAll()
		require.NoError(t, os.RemoveAll(secretsDirectory))
	})
	c.runProgram(c.oldBinary, "init", "--manager", c.generateIdentities(c.oldBinary, managerNames))
	for _, name := range managerNames {
		c.runProgram(c.oldBinary, append([]string{"manager", "init", bootstrap.TrustFile}, c.nodes.ListDirectoryFlags(name)...)...)
		require.NoError(t, c.nodes.StartManager(name))
	}
	c.admin = c.dialCluster(configPath)
	c.waitUntilAllVote()
	c.writeFile("token", c.readOutput(c.oldBinary, "join-token", "create", "--uses", "10"))
	c.writeFile("password", []byte(secretValue))
	c.runProgram(c.oldBinary, "secret", "create", "password", "password", "--receipt-dir", "receipts")
	for _, name := range workerNames {
		require.NoError(t, c.nodes.StartWorker(name, "--name", name, "--join-file", c.nodes.GetPath("token"), "--address", "127.0.0.1",
			"--driver", "process", "--allow-commands", "--secrets-dir", secretsDirectory))
	}
	testcluster.WaitUntil(t, func() error {
		if count := len(bytes.Fields(c.readOutput(c.oldBinary, "node", "ls", "--quiet"))); count != len(workerNames) {
			return fmt.Errorf("%d workers have joined", count)
		}
		return nil
	})
	c.deployProbe(c.oldBinary)
	return c
}

func (c *processCluster) dialCluster(configPath string) *client.Client {
	connected := lo.Must(client.Dial(c.t.Context(), lo.Must(client.LoadConfig(configPath)), client.WithReadyTimeout(testcluster.Timeout)))
	c.t.Cleanup(func() { _ = connected.Close() })
	return connected
}

// generateIdentities returns the value of --manager for new managers on loopback.
func (c *processCluster) generateIdentities(binary string, names []string) string {
	for _, name := range names {
		listener := lo.Must(bootstrap.ListenOnLoopback())
		require.NoError(c.t, listener.Close())
		c.writeFile(name+".identity", c.readOutput(binary, "manager", "keygen", "--name", name, "--address", listener.Addr().String(), "--key-dir", name+"/keys"))
	}
	return strings.Join(names, ".identity,") + ".identity"
}

func (c *processCluster) readOutput(binary string, arguments ...string) []byte {
	output, err := c.newCommand(binary, arguments...).Output()
	require.NoError(c.t, err)
	return output
}

func (c *processCluster) writeFile(name string, content []byte) {
	require.NoError(c.t, os.WriteFile(filepath.Join(c.directory, name), content, 0o600))
}

// stopProcess sends signal and waits for the exit, whatever its status. The process may have exited already.
func (c *processCluster) stopProcess(name string, signal syscall.Signal) {
	process := c.nodes.GetProcess(name)
	process.Signal(signal)
	<-process.Exited()
}

// upgradeProcess restarts a process with this release and the same arguments.
func (c *processCluster) upgradeProcess(name string, signal syscall.Signal) {
	c.t.Log("upgrading", name)
	c.stopProcess(name, signal)
	require.NoError(c.t, c.nodes.RestartNode(name, c.newBinary))
}

// upgradeAllNodes kills all managers, and then restarts them and the workers with this release.
func (c *processCluster) upgradeAllNodes() {
	for _, name := range managerNames {
		c.stopProcess(name, syscall.SIGKILL)
	}
	for _, name := range slices.Concat(managerNames, workerNames) {
		c.upgradeProcess(name, syscall.SIGKILL)
	}
	c.cliBinary.Store(&c.newBinary)
	c.waitUntilAllVote()
}

func (c *processCluster) restartManager(name, binary string) {
	c.t.Helper()
	c.stopProcess(name, syscall.SIGKILL)
	require.NoError(c.t, c.nodes.RestartNode(name, binary))
	c.waitUntilAllVote()
}

func (c *processCluster) removeReplicaData(name string) {
	replicaDirectory := filepath.Join(c.directory, name, "data", "replica")
	require.DirExists(c.t, replicaDirectory)
	require.NoError(c.t, os.RemoveAll(replicaDirectory))
}

func (c *processCluster) stopAll() {
	for _, process := range c.nodes.ListProcesses() {
		if child.Kill(process); c.t.Failed() {
			c.t.Logf("the log of %s ends with:\n%s", process.Name(), process.ReadLogTail())
		}
	}
}

func (c *processCluster) waitUntilAllVote() {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		if output, err := c.newCommand(*c.cliBinary.Load(), "status").CombinedOutput(); err != nil || bytes.Count(output, []byte("voting")) != len(managerNames) {
			return fmt.Errorf("not all managers vote:\n%s", output)
		}
		return nil
	})
}

// deployProbe starts a task on each worker, which records its PID if it can read the secret. It exits when the test
// removes its directory.
func (c *processCluster) deployProbe(binary string) {
	c.t.Helper()
	const script = `test -s "$QUORATE_SECRETS_DIR/password" && echo $$ >>"$0" && while test -e "$0"; do sleep 1; done`
	c.runProgram(binary, "service", "create", "--detach", "--name", fmt.Sprint("probe", c.taskCount), "--mode", "global", "--secret", "password",
		"shell", "sh", "-c", script, filepath.Join(c.directory, "task-pids"))
	c.taskCount += len(workerNames)
	testcluster.WaitUntil(c.t, c.checkTasks)
}

// checkTasks fails unless each task of deployProbe has started once, still runs, and is known to run.
func (c *processCluster) checkTasks() error {
	content, _ := os.ReadFile(filepath.Join(c.directory, "task-pids")) // The first task creates it.
	pids := strings.Fields(string(content))
	for _, pid := range pids {
		if commandLine, _ := os.ReadFile(filepath.Join("/proc", pid, "cmdline")); len(commandLine) == 0 {
			return fmt.Errorf("the task with PID %s has exited", pid)
		}
	}
	taskIDs, err := c.newCommand(*c.cliBinary.Load(), "service", "ps", "--quiet", "--filter", "state=running").Output()
	if running := len(bytes.Fields(taskIDs)); err == nil && (len(pids) != c.taskCount || running != c.taskCount) {
		return fmt.Errorf("%d tasks have started and %d are reported as running, expected %d", len(pids), running, c.taskCount)
	}
	return err
}

// serviceCreator creates a service without tasks.
type serviceCreator func(ctx context.Context, name string) error

func (c *processCluster) createThroughCLI(_ context.Context, name string) error {
	return c.newCommand(*c.cliBinary.Load(), "service", "create", "--detach", "--timeout", "2s", "--name", name, "--replicas", "0", "nginx").Run()
}

func (c *processCluster) createThroughClient(ctx context.Context, name string) error {
	return c.admin.Execute(ctx, newDeployOperation(&api.ServiceSpec{Name: name, Replicas: new(uint32(0)), Task: &api.TaskSpec{Image: "nginx"}})).Err
}

// mixedLoad runs several serviceCreators in closed loops.
type mixedLoad struct {
	cluster *processCluster
	stop    func()
	mutex   sync.Mutex
	// acknowledged holds the names of the created services, for each creator.
	acknowledged [][]string
}

func (c *processCluster) startLoad(creators ...serviceCreator) *mixedLoad {
	ctx, cancel := context.WithCancel(c.t.Context())
	var group sync.WaitGroup
	load := &mixedLoad{cluster: c, stop: func() { cancel(); group.Wait() }, acknowledged: make([][]string, len(creators))}
	c.t.Cleanup(load.stop)
	for clientIndex, createService := range creators {
		group.Go(func() {
			for index := 0; wait.Sleep(ctx, 10*time.Millisecond) == nil; index++ {
				name := fmt.Sprintf("load%d-%d", clientIndex, index)
				if createService(ctx, name) == nil {
					load.mutex.Lock()
					load.acknowledged[clientIndex] = append(load.acknowledged[clientIndex], name)
					load.mutex.Unlock()
				}
			}
		})
	}
	load.waitForProgress()
	return load
}

func (l *mixedLoad) listAcknowledged() [][]string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.acknowledged)
}

func (l *mixedLoad) waitForProgress() {
	l.cluster.t.Helper()
	before := l.listAcknowledged()
	testcluster.WaitUntil(l.cluster.t, func() error {
		for clientIndex, names := range l.listAcknowledged() {
			if count := len(names) - len(before[clientIndex]); count < 5 {
				return fmt.Errorf("%d more commands of client %d have applied, expected 5", count, clientIndex)
			}
		}
		return nil
	})
}

func requireServices(t *testing.T, reader *client.Client, expectedNames [][]string) {
	t.Helper()
	actualNames := map[string]bool{}
	for _, service := range readDesiredState(t, reader).Services {
		actualNames[service.Spec.Name] = true
	}
	for _, name := range slices.Concat(expectedNames...) {
		if !actualNames[name] {
			t.Fatalf("the acknowledged service %s is lost", name)
		}
	}
}
