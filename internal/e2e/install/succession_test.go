package install

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
)

func TestRunningWorkerFollowsAnEndorsedRestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1})
	stableTasks, member := startStableService(t, cluster), cluster.Workers[0]
	member.Stop()
	identity, registry := lo.Must(worker.LoadIdentity(member.DataDirectory)), prometheus.NewRegistry()
	service := lo.Must(worker.NewService(worker.Config{
		Key: identity.Key, Trust: identity.Trust, DataDirectory: member.DataDirectory, Driver: member.Driver, Network: transport.NewNetwork(nil), Metrics: registry,
	}))
	runInBackground(t, service.Run)
	testcluster.WaitUntil(t, service.CheckReady)
	runningBefore := member.Driver.ListRunning()

	cluster.Managers[2].Stop()
	cluster.Managers[3].Stop()
	backupPath := filepath.Join(t.TempDir(), backupFile)
	runQuorate(t, "--config", cluster.AdminConfigPath, "backup", "create", "--without-quorum", backupPath)
	config := restoreBackup(t, cluster, backupPath)
	successionPath, successorID := filepath.Join(filepath.Dir(config.Path), bootstrap.SuccessionFile), config.Trust.ClusterID()
	for index, expected := range []string{"2 of 3 signatures", "is complete"} {
		output := runQuorate(t, "manager", "endorse", successionPath, successorID.String(), "--key-dir", cluster.Managers[index].KeyDirectory)
		if !strings.Contains(string(output), expected) {
			t.Fatalf("endorsement %d prints %q, expected %q", index+1, output, expected)
		}
	}
	testcluster.WaitUntil(t, func() error {
		if stored := lo.Must(worker.LoadIdentity(member.DataDirectory)).Trust.ClusterID(); stored != successorID {
			return fmt.Errorf("the worker trusts cluster %s, expected %s", stored, successorID)
		}
		return service.CheckReady()
	})
	cluster.Client = cluster.Dial(config)
	if running := member.Driver.ListRunning(); !slices.Equal(running, runningBefore) {
		t.Errorf("the worker runs tasks %v, expected %v", running, runningBefore)
	}
	cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "later", Task: &api.TaskSpec{Image: "nginx"}}))
	cluster.WaitForService("later", 1)
	requireStableTasks(t, cluster, cluster.Client, stableTasks)
	_, err := registry.Gather()
	require.NoError(t, err)
}
