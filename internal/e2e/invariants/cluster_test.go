package invariants

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/child"
	"github.com/quorate/quorate/internal/cluster/devcluster"
	"github.com/quorate/quorate/internal/cluster/launcher"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// workerNames are also the directories in which devcluster stops the remaining tasks.
var workerNames = []string{"worker1", "worker2", "worker3", "worker4"}

// getWorkerAddress gives each worker its own loopback address, and so its own host ports.
func getWorkerAddress(name string) string { return "127.0.1." + strings.TrimPrefix(name, "worker") }

// cluster is the managers of a development cluster, with agents that a test can signal and restart.
type cluster struct {
	*devcluster.Cluster
	t                           *testing.T
	directory, secretsDirectory string
	agents                      *launcher.Launcher
}

func startCluster(t *testing.T) *cluster {
	c := &cluster{t: t, directory: t.TempDir(), secretsDirectory: lo.Must(os.MkdirTemp("/dev/shm", "invariants"))}
	c.agents = launcher.New(launcher.Config{Directory: c.directory, Executable: lo.Must(os.Executable())})
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(c.secretsDirectory)) })
	var err error
	c.Cluster, err = devcluster.Start(t.Context(), devcluster.Config{
		Directory: c.directory, Executable: lo.Must(os.Executable()), Notify: func(message string) { t.Error(message) },
	})
	require.NoError(t, err)
	t.Cleanup(func() {
		for _, agent := range c.agents.ListProcesses() {
			if child.Kill(agent); t.Failed() {
				t.Logf("log of %s (%v):\n%s", agent.Name(), agent.WaitForState(), c.readFile(agent.Name()+".log"))
			}
		}
		require.NoError(t, c.Stop())
	})
	token, outcome := c.Client.CreateJoinToken(t.Context(), client.JoinTokenOptions{Name: "workers", Lifetime: time.Hour, Uses: 100})
	require.NoError(t, outcome.Err)
	require.NoError(t, os.WriteFile(c.getPath("token"), []byte(token), 0o600))
	for _, name := range workerNames {
		c.startAgent(name, "--name", name, "--address", getWorkerAddress(name))
	}
	c.waitForWorkers()
	return c
}

func (c *cluster) getPath(name string) string { return filepath.Join(c.directory, name) }

// readFile returns "" for a file that does not exist yet.
func (c *cluster) readFile(name string) string {
	content, _ := os.ReadFile(c.getPath(name))
	return string(content)
}

func (c *cluster) startAgent(name string, flags ...string) {
	require.NoError(c.t, c.agents.StartWorker(name, append([]string{
		"--join-file", c.getPath("token"), "--driver", "process", "--allow-commands", "--secrets-dir", c.secretsDirectory,
	}, flags...)...))
}

// killAgent does nothing to an agent that has already exited.
func (c *cluster) killAgent(name string) { child.Kill(c.agents.GetProcess(name)) }

func (c *cluster) signalAgent(name string, signal syscall.Signal) {
	agent := c.agents.GetProcess(name)
	require.True(c.t, agent.IsRunning(), "%s has exited", name)
	agent.Signal(signal)
}

func (c *cluster) applyOperation(operation *api.Operation) {
	c.t.Helper()
	require.NoError(c.t, c.Client.Execute(c.t.Context(), operation).Err)
}

func (c *cluster) deployService(spec *api.ServiceSpec) {
	c.applyOperation(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
}

func (c *cluster) setAvailability(name string, availability api.Availability) {
	c.applyOperation(&api.Operation{Kind: &api.Operation_UpdateWorker{UpdateWorker: &api.UpdateWorker{Name: name, Availability: &availability}}})
}

// drainAndActivate returns once the tasks of the worker have exited and it is active again.
func (c *cluster) drainAndActivate(name string) {
	c.setAvailability(name, api.Availability_AVAILABILITY_DRAIN)
	c.waitForResult(&api.Query{Kind: api.QueryKind_QUERY_KIND_TASKS, Worker: name}, func(result *api.QueryResult) bool { return len(result.Tasks) == 0 })
	c.setAvailability(name, api.Availability_AVAILABILITY_ACTIVE)
}

func (c *cluster) waitForResult(query *api.Query, isExpected func(*api.QueryResult) bool) {
	c.t.Helper()
	testcluster.WaitUntil(c.t, func() error {
		result, _, err := c.Client.Read(c.t.Context(), query)
		if err == nil && !isExpected(result) {
			return fmt.Errorf("query %v gives %v", query, result)
		}
		return err
	})
}

func (c *cluster) waitForWorker(name string, isExpected func(*api.WorkerInfo) bool) {
	c.t.Helper()
	c.waitForResult(&api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS, Worker: name}, func(result *api.QueryResult) bool {
		return slices.ContainsFunc(result.Workers, isExpected)
	})
}

func (c *cluster) waitForWorkers() {
	c.t.Helper()
	for _, name := range workerNames {
		c.waitForWorker(name, func(info *api.WorkerInfo) bool { return !info.Down && !info.LacksLease })
	}
}

// waitForService waits until the service has only ready tasks of its current spec.
func (c *cluster) waitForService(name string) {
	c.t.Helper()
	c.waitForResult(&api.Query{Kind: api.QueryKind_QUERY_KIND_SERVICE, Service: name}, func(result *api.QueryResult) bool {
		info := result.Services[0]
		// These only make a failure hard to read.
		info.Spec, info.Revisions = nil, nil
		return info.RunningTasks == info.DesiredTasks && info.UpdatedTasks == info.DesiredTasks && info.StoppingTasks == 0 &&
			!slices.ContainsFunc(result.Tasks, func(task *api.TaskInfo) bool { return task.Assigned && task.State != api.TaskState_TASK_STATE_RUNNING })
	})
}

// createTaskSpec returns a task that knows its worker, and is healthy once it has created the file ready-TASK_ID.
func (c *cluster) createTaskSpec(revision int, command ...string) *api.TaskSpec {
	return &api.TaskSpec{
		Image: fmt.Sprint("example:", revision), Command: command, WorkingDirectory: c.directory, Env: []string{"WORKER={{.Node.Hostname}}"},
		HealthCheck: &api.HealthCheck{Command: []string{"sh", "-c", "test -e ready-$QUORATE_TASK_ID"}, StartPeriodMs: 3_600_000},
	}
}
