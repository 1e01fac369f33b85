//go:build generatefixture

package install

import (
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/cluster/bootstrap"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

var fixtureVersion = flag.String("generate-fixture", "", "release for which to write a fixture to testdata")

// TestGenerateFixture archives a cluster that has replaced a manager, and has snapshots, a log after them, a secret,
// a task, a backup and a receipt. scripts/generate-fixture runs it.
func TestGenerateFixture(t *testing.T) {
	require.NotEmpty(t, *fixtureVersion, "the flag -generate-fixture")
	cluster := testcluster.Start(t, testcluster.Options{Workers: 1, ProcessDriver: true, AllowCommands: true})
	directory := filepath.Dir(cluster.AdminConfigPath)
	require.NoError(t, cluster.Client.PutSecret(t.Context(), "password", []byte(secretValue), api.WriteMode_WRITE_MODE_CREATE, nil).Err)
	recoveryKey, err := bootstrap.LoadRecoveryKey(cluster.RecoveryKeyPath, cluster.Trust)
	require.NoError(t, err)
	replaced := cluster.Managers[3]
	require.NoError(t, cluster.Client.ReplaceManager(t.Context(), client.ReplaceOptions{
		OldName: replaced.Identity.Name, Newcomer: cluster.AddLearner().Identity, RecoveryKey: recoveryKey,
	}))
	replaced.Stop()
	require.NoError(t, os.RemoveAll(filepath.Dir(replaced.KeyDirectory)))

	// Over 1 MiB of blocks causes a snapshot. The padding compresses well.
	for revision := range 12 {
		cluster.Apply(newPaddedDeployOperation(revision))
	}
	cluster.Apply(newDeployOperation(&api.ServiceSpec{Name: "reader", Task: &api.TaskSpec{
		Image: "shell", Secrets: []*api.SecretReference{{Name: "password"}},
		Command: []string{"sh", "-c", `cat "$QUORATE_SECRETS_DIR/password"; echo; exec sleep 600`},
	}}))
	cluster.WaitForService("reader", 1)
	runQuorate(t, "--config", cluster.AdminConfigPath, "--receipt-dir", directory, "service", "scale", "padded=0")
	runQuorate(t, "--config", cluster.AdminConfigPath, "backup", "create", filepath.Join(directory, backupFile))
	expected, err := protojson.Marshal(readDesiredState(t, cluster.Client))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, expectedFile), expected, 0o600))

	cluster.Workers[0].Stop()
	for _, member := range cluster.Managers {
		member.Stop()
	}
	shell{t: t}.runProgram("tar", "--create", "--gzip", "--sort=name", "--owner=0", "--group=0", "--exclude=cluster.log",
		"--file", filepath.Join("testdata", *fixtureVersion+".tar.gz"), "--directory", directory, ".")
}
