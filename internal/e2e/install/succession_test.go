package install

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/storage/keystore"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// swarmViewStub is a swarmapi.Consumer without tasks.
type swarmViewStub struct{ hasView atomic.Bool }

func (*swarmViewStub) ListSelections() []directory.Selection               { return nil }
func (*swarmViewStub) GetSelectionSignal() <-chan struct{}                 { return nil }
func (*swarmViewStub) ApplyView(certificate.PublicKey, discovery.View)     {}
func (*swarmViewStub) GetSwarmTaskSignal() <-chan struct{}                 { return nil }
func (*swarmViewStub) MaintainSwarmSockets(context.Context, bool) []uint64 { return nil }
func (*swarmViewStub) ApplySwarmView(uint64, []byte, time.Time) error      { return nil }
func (s *swarmViewStub) GetSwarmViewAge() (time.Duration, bool)            { return 0, s.hasView.Load() }

func TestRunningWorkerFollowsAnEndorsedRestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1})
	stableTasks, member := startStableService(t, cluster), cluster.Workers[0]
	member.Stop()
	identity, registry := lo.Must(worker.LoadIdentity(member.DataDirectory)), prometheus.NewRegistry()
	views := &swarmViewStub{}
	service := lo.Must(worker.NewService(worker.Config{
		Key: identity.Key, Trust: identity.Trust, DataDirectory: member.DataDirectory, Driver: member.Driver, Network: transport.NewNetwork(nil), Metrics: registry,
		Endpoints: views,
	}))
	runInBackground(t, service.Run)
	testcluster.WaitUntil(t, service.CheckReady)
	// The agent gains a metric.
	views.hasView.Store(true)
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

func TestEndorsementDoesNotCountARemovedAdministrator(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	backupPath := filepath.Join(t.TempDir(), backupFile)
	runQuorate(t, "--config", cluster.AdminConfigPath, "backup", "create", backupPath)
	second := cluster.AdminConfig
	second.Key, second.Path = certificate.GenerateKey(), ""
	operator := &api.Operator{Name: "second", Key: new(second.Key.Public())[:], Role: api.Role_ROLE_ADMIN}
	cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: operator}})
	removal := &api.RemoveOperator{Name: second.Trust.Genesis().Administrators[0].Name}
	require.NoError(t, cluster.Dial(second).Execute(t.Context(), &api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: removal}}).Err)
	testcluster.WaitUntil(t, func() error {
		if revoked, err := lo.Must(keystore.Open(cluster.Managers[0].KeyDirectory)).LoadRevokedAdministrators(); len(revoked) == 0 {
			return errors.Join(errors.New("the manager has stored no revocation"), err)
		}
		return nil
	})
	for _, member := range cluster.Managers {
		member.Stop()
	}
	config := restoreBackup(t, cluster, backupPath)
	successionPath := filepath.Join(filepath.Dir(config.Path), bootstrap.SuccessionFile)
	for index, expected := range []string{"1 of 3 signatures", "2 of 3 signatures", "is complete"} {
		output := runQuorate(t, "manager", "endorse", successionPath, config.Trust.ClusterID().String(), "--key-dir", cluster.Managers[index].KeyDirectory)
		require.Contains(t, string(output), expected)
	}
}
