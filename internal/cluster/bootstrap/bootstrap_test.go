package bootstrap

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/keystore"
)

func createTestCluster(t *testing.T) (*LocalCluster, string) {
	t.Helper()
	directory := t.TempDir()
	cluster, err := CreateLocalCluster(directory, [...]string{"a.test:1", "b.test:1", "c.test:1", "d.test:1"})
	require.NoError(t, err)
	return cluster, directory
}

func requireError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("got %v, expected an error with %q", err, expected)
	}
}

func TestOnlyTheTrustFileIsReadableByOthers(t *testing.T) {
	cluster, directory := createTestCluster(t)
	for _, root := range append(cluster.KeyDirectories[:], cluster.AdminConfigPath, cluster.RecoveryKeyPath) {
		info, err := os.Stat(root)
		if err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s: %v, %v", root, fs.FormatFileInfo(info), err)
		}
	}
	trust, err := LoadTrust(filepath.Join(directory, TrustFile))
	if err != nil || trust.ClusterID() != cluster.Trust.ClusterID() {
		t.Errorf("the trust file does not hold the cluster: %v", err)
	}
}

func TestManagerThatLostItsDataIsNotInitializedAgain(t *testing.T) {
	cluster, _ := createTestCluster(t)
	require.NoError(t, os.RemoveAll(cluster.DataDirectories[0]))
	requireError(t, InitializeManager(cluster.KeyDirectories[0], cluster.DataDirectories[0], cluster.Trust, ""), "already belong")
	if _, err := os.Stat(cluster.DataDirectories[0]); err == nil {
		t.Error("the data directory was created")
	}
}

func TestRefusedInitializationLeavesKeysUnbound(t *testing.T) {
	cluster, _ := createTestCluster(t)
	keyDirectory, dataDirectory := filepath.Join(t.TempDir(), "keys"), t.TempDir()
	if _, err := CreateManagerKeys(keyDirectory, "learner", "e.test:1"); err != nil {
		t.Fatal(err)
	}
	requireError(t, InitializeManager(keyDirectory, dataDirectory, cluster.Trust, ""), "manager join")
	requireError(t, InitializeLearner(keyDirectory, cluster.RecoveryKeyPath, cluster.Trust), "not a directory")
	requireError(t, InitializeLearner(keyDirectory, cluster.KeyDirectories[0], cluster.Trust), "expected an empty directory")
	require.NoError(t, InitializeLearner(keyDirectory, dataDirectory, cluster.Trust))
	keys, err := keystore.Open(keyDirectory)
	require.NoError(t, err)
	if trust, err := keys.LoadTrust(); err != nil || trust.ClusterID() != cluster.Trust.ClusterID() {
		t.Errorf("the learner is not bound to the cluster: %v", err)
	}
}

func TestClusterIsNotOverwritten(t *testing.T) {
	cluster, directory := createTestCluster(t)
	_, err := CreateCluster(directory, "admin", cluster.Trust.Current().Set().Managers)
	requireError(t, err, "not overwritten")
	if _, err := LoadRecoveryKey(cluster.RecoveryKeyPath, cluster.Trust); err != nil {
		t.Error(err)
	}
}

func TestRecoveryKeyOfAnotherClusterIsRefused(t *testing.T) {
	cluster, _ := createTestCluster(t)
	other, _ := createTestCluster(t)
	_, err := LoadRecoveryKey(other.RecoveryKeyPath, cluster.Trust)
	requireError(t, err, "is not the recovery key")
}

func TestIdentityFileAsPeopleSaveIt(t *testing.T) {
	cluster, directory := createTestCluster(t)
	identity := cluster.Trust.Current().Set().Managers[0]
	text := bytes.TrimSpace(EncodeIdentity(identity))
	path := filepath.Join(directory, "identity")
	write := func(parts ...[]byte) {
		require.NoError(t, os.WriteFile(path, bytes.Join(parts, []byte("\r\n  ")), 0o600))
	}
	write([]byte("\ufeff"), text[:60], text[60:], nil)
	if loaded, err := LoadIdentity(path); err != nil || !loaded.EqualVT(identity) {
		t.Errorf("a wrapped identity with CRLF and a byte order mark gives %v, %v", loaded, err)
	}
	for length := range len(text) {
		write(text[:length])
		if _, err := LoadIdentity(path); err == nil {
			t.Errorf("an identity that is truncated to %d bytes was accepted", length)
		}
	}
}
