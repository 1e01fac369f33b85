package install

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/worker"
)

const stableReplicas = 12

// load creates the services load0, load1 and so on, in order and without waiting for each outcome.
type load struct {
	appliedCount atomic.Int64
	// stop ends the load, and fails the test unless every command has applied.
	stop func()
}

func startLoad(t *testing.T, cluster *testcluster.Cluster) *load {
	// Every command must apply within the default timeouts.
	sender := cluster.Dial(cluster.AdminConfig, client.WithReadyTimeout(client.DefaultReadyTimeout))
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	l := &load{stop: func() { cancel(); group.Wait() }}
	t.Cleanup(l.stop)
	outstanding := make(chan *client.Pending, 64)
	group.Go(func() {
		defer close(outstanding)
		for index := 0; ctx.Err() == nil; index++ {
			outstanding <- sender.Submit(newDeployOperation(&api.ServiceSpec{Name: fmt.Sprint("load", index), Task: &api.TaskSpec{Image: "nginx"}}))
			time.Sleep(10 * time.Millisecond)
		}
	})
	group.Go(func() {
		for pending := range outstanding {
			if outcome := pending.Wait(context.Background()); outcome.Err != nil {
				t.Errorf("a command was %s: %v", outcome.Status, outcome.Err)
			} else {
				l.appliedCount.Add(1)
			}
		}
	})
	return l
}

func (l *load) waitForProgress(t *testing.T) {
	t.Helper()
	expectedCount := l.appliedCount.Load() + 20
	testcluster.WaitUntil(t, func() error {
		if count := l.appliedCount.Load(); count < expectedCount {
			return fmt.Errorf("%d commands have applied, expected %d", count, expectedCount)
		}
		return nil
	})
}

// startStableService returns the tasks of a service that no command changes afterwards.
func startStableService(t *testing.T, cluster *testcluster.Cluster) []*api.TaskInfo {
	cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "stable", Replicas: new(uint32(stableReplicas)), Task: &api.TaskSpec{Image: "nginx"}}))
	cluster.WaitForService("stable", stableReplicas)
	tasks, err := cluster.Client.ListTasks(t.Context(), "stable")
	require.NoError(t, err)
	return tasks
}

func requireStableTasks(t *testing.T, cluster *testcluster.Cluster, reader *client.Client, expected []*api.TaskInfo) {
	t.Helper()
	tasks, err := reader.ListTasks(t.Context(), "stable")
	require.NoError(t, err)
	if !slices.EqualFunc(tasks, expected, (*api.TaskInfo).EqualVT) {
		t.Errorf("the tasks are %v, expected %v", tasks, expected)
	}
	var runningIDs []uint64
	for _, member := range cluster.Workers {
		runningIDs = append(runningIDs, member.Driver.ListRunning()...)
	}
	for _, task := range expected {
		if !slices.Contains(runningIDs, task.Id) {
			t.Errorf("task %d no longer runs", task.Id)
		}
	}
}

func TestRollingRestartUnderLoadRefusesNoCommand(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 3})
	stableTasks := startStableService(t, cluster)
	load := startLoad(t, cluster)
	for _, member := range cluster.Managers {
		load.waitForProgress(t)
		member.Stop()
		load.waitForProgress(t)
		member.Start()
		member.WaitUntilReady()
	}
	load.waitForProgress(t)
	load.stop()
	services, err := cluster.Client.ListServices(t.Context(), "")
	require.NoError(t, err)
	if expectedCount := int(load.appliedCount.Load()) + 1; len(services) != expectedCount {
		t.Errorf("the cluster has %d services, expected %d", len(services), expectedCount)
	}
	requireStableTasks(t, cluster, cluster.Client, stableTasks)
}

func TestBackupUnderLoadRestoresWhole(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 3})
	stableTasks := startStableService(t, cluster)
	require.NoError(t, cluster.Client.PutSecret(t.Context(), "password", []byte(secretValue), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	load := startLoad(t, cluster)
	load.waitForProgress(t)
	acknowledgedCount := int(load.appliedCount.Load())
	backupPath := filepath.Join(t.TempDir(), backupFile)
	runQuorate(t, "--config", cluster.AdminConfigPath, "backup", "create", backupPath)
	load.waitForProgress(t)
	load.stop()
	expected := readDesiredState(t, cluster.Client)
	for _, member := range cluster.Managers {
		member.Stop()
	}

	config := restoreBackup(t, cluster, backupPath)
	restored := cluster.Dial(config)
	actual := readDesiredState(t, restored)
	// The backup holds a prefix of the commands, with all that were acknowledged before it began.
	loadCount := len(actual.Services) - 1
	expected.Services = slices.DeleteFunc(expected.Services, func(service *api.ServiceInfo) bool {
		var index int
		_, err := fmt.Sscanf(service.Spec.Name, "load%d", &index)
		return err == nil && index >= loadCount
	})
	if loadCount < acknowledgedCount || !actual.EqualVT(expected) {
		t.Fatalf("restored %d of %d acknowledged services in\n%v\nexpected\n%v", loadCount, acknowledgedCount, actual, expected)
	}

	for _, member := range cluster.Workers {
		member.Stop()
		require.NoError(t, worker.SaveTrust(member.DataDirectory, config.Trust))
		member.Start()
		testcluster.WaitUntil(t, member.CheckReady)
	}
	cluster.Client = restored
	cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "reader", Task: &api.TaskSpec{Image: "nginx", Secrets: []*api.SecretReference{{Name: "password"}}}}))
	cluster.WaitForService("reader", 1)
	requireStableTasks(t, cluster, restored, stableTasks)
}

// restoreBackup runs the commands of docs/operations.md, and returns the administrator's new configuration.
func restoreBackup(t *testing.T, cluster *testcluster.Cluster, backupPath string) client.Config {
	directory := t.TempDir()
	var identityPaths []string
	var directoryFlags [certificate.ManagerCount][]string
	for index := range directoryFlags {
		listener, err := bootstrap.ListenOnLoopback()
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		name := fmt.Sprint("restored", index)
		prefix := filepath.Join(directory, name)
		identity := runQuorate(t, "manager", "keygen", "--key-dir", prefix+"-keys", "--name", name, "--address", listener.Addr().String())
		require.NoError(t, os.WriteFile(prefix+".identity", identity, 0o600))
		identityPaths = append(identityPaths, prefix+".identity")
		directoryFlags[index] = []string{"--key-dir", prefix + "-keys", "--data-dir", prefix + "-data"}
	}
	restore := []string{"--config", cluster.AdminConfigPath, "backup", "restore", backupPath,
		"--manager", strings.Join(identityPaths, ","), "--recovery-key", cluster.RecoveryKeyPath, "--output-dir", directory}
	runQuorate(t, append(restore, "--detach")...)
	for _, flags := range directoryFlags {
		runQuorate(t, append([]string{"manager", "init", filepath.Join(directory, bootstrap.TrustFile), "--backup", backupPath}, flags...)...)
		startQuorate(t, append([]string{"manager"}, flags...)...)
	}
	runQuorate(t, restore...)
	config, err := client.LoadConfig(filepath.Join(directory, bootstrap.AdminConfigFile))
	require.NoError(t, err)
	return config
}
