package cli

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/verify/testcluster"
)

// replaceSnapshot returns backup with snapshot, and with a header for that which the administrator has signed.
func replaceSnapshot(t *testing.T, cluster *testcluster.Cluster, backup, snapshot []byte) []byte {
	const magic = "quorate-backup-v1\n"
	var header map[string]json.RawMessage
	require.NoError(t, json.NewDecoder(bytes.NewReader(backup[len(magic)+4:])).Decode(&header))
	header["digest"], header["size"] = lo.Must(json.Marshal(certificate.Hash(sha256.Sum256(snapshot)))), lo.Must(json.Marshal(len(snapshot)))
	encoded, key := lo.Must(json.Marshal(header)), lo.Must(client.LoadConfig(cluster.AdminConfigPath)).Key
	signature := key.Sign(certificate.Scope{Domain: "quorate/backup/v1", ClusterID: cluster.Trust.ClusterID()}, encoded)
	return slices.Concat(binary.BigEndian.AppendUint32([]byte(magic), uint32(len(encoded))), encoded, signature, snapshot)
}

func TestBackupWhoseStateDoesNotLoadIsNotVerified(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster, path := start(testcluster.Options{}), filepath.Join(t.TempDir(), "cluster.backup")
		runCommand(t, cluster, 0, "backup", "create", path)
		backup, snapshot := lo.Must(os.ReadFile(path)), &bytes.Buffer{}
		lo.Must(client.VerifyBackup(bytes.NewReader(backup), snapshot))
		for size, expectedCode := range map[int]int{snapshot.Len(): 0, snapshot.Len() - 1: app.ExitFailure} {
			require.NoError(t, os.WriteFile(path, replaceSnapshot(t, cluster, backup, snapshot.Bytes()[:size]), 0o600))
			runCommand(t, cluster, expectedCode, "backup", "verify", path)
		}
	})
}
