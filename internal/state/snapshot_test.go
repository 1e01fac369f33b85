package state

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/stretchr/testify/require"
)

// newPopulatedCluster returns a cluster that has rows in every table.
func newPopulatedCluster(t testing.TB) *cluster {
	c := newCluster(t)
	c.applyOperations(buildAddWorker("w0"), buildAddWorker("w1"), buildAddWorker("w2"), buildAddOperator("alice", api.Role_ROLE_DEPLOYER, "w"))
	c.applyOperations(c.buildCreateToken("token", 3), c.buildPutSecret("key", "one"), buildDeploy("web", 4, "key"))
	c.replaceManager(3)
	c.settleTasks()
	c.applyOperations(buildScale("web", 5))
	c.executeReports(&statepb.Report{UnresponsiveWorkers: []uint32{2}}, 0, 1, 2)
	c.executeReports(&statepb.Report{StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: c.listTaskIDs(0)[0], Exited: true}}}, 3)
	return c
}

func TestTruncatedOrExtendedSnapshotIsRefused(t *testing.T) {
	snapshot := encodeSnapshot(t, newPopulatedCluster(t).state)
	for size := 0; size < len(snapshot); size += 7 {
		if _, err := ReadSnapshot(bytes.NewReader(snapshot[:size])); err == nil {
			t.Fatalf("the first %d of %d bytes were accepted", size, len(snapshot))
		}
	}
	if _, err := ReadSnapshot(bytes.NewReader(append(snapshot, 0))); err == nil {
		t.Fatal("a trailing byte was accepted")
	}
}

func TestRestoreStartsANewClusterWithTheSameWorkload(t *testing.T) {
	old := newPopulatedCluster(t)
	snapshot := encodeSnapshot(t, old.state)
	digest := sha256.Sum256(snapshot)
	genesis := buildGenesis("n", "successor")
	genesis.RestoredSnapshotDigest = digest[:]
	for messagePart, mutate := range map[string]func(*api.Genesis){
		"the genesis names":    func(genesis *api.Genesis) { genesis.RestoredSnapshotDigest[0]++ },
		"a manager of epoch 2": func(genesis *api.Genesis) { genesis.Managers.Managers[0] = deriveManager("m0", 2) },
		`worker "w0"`:          func(genesis *api.Genesis) { genesis.Administrators[0].Key = derivePublicKey("w0") },
	} {
		wrong := genesis.CloneVT()
		mutate(wrong)
		if _, err := Restore(buildTrust(t, wrong), bytes.NewReader(snapshot)); err == nil || !strings.Contains(err.Error(), messagePart) {
			t.Errorf("error is %v, expected one that contains %q", err, messagePart)
		}
	}
	trust := buildTrust(t, genesis)
	if _, err := New(trust); err == nil {
		t.Error("New ignores the genesis's backup")
	}
	restored, err := Restore(trust, bytes.NewReader(snapshot))
	if err != nil {
		t.Fatal(err)
	}
	c := &cluster{t: t, state: reloadState(t, restored), clockMs: old.clockMs + 24*hourMs}
	require.Equal(t, trust.ClusterID(), c.state.ClusterID(), "cluster ID")
	require.Zero(t, c.state.Height(), "height")
	for index := range old.state.Fleet().ListWorkers() {
		expected, _, _ := old.state.Fleet().GetAssignment(index)
		actual, _, _ := c.state.Fleet().GetAssignment(index)
		require.NotZero(t, actual.RestoreId, "restore ID")
		actual.RestoreId, actual.ChangeCounter = 0, actual.ChangeCounter-1
		require.Equal(t, api.Encode(expected), api.Encode(actual), "assignment")
	}
	require.Zero(t, c.state.sessions.sessions.Len(), "sessions")
	for keyName, expected := range map[string]bool{"root": false, "token": false, "alice": true, "successor": true} {
		_, found := c.state.getAccess().findSigner(deriveKey(keyName).Public())
		require.Equal(t, expected, found, "rights of "+keyName)
	}

	c.advanceTime(500)
	if _, _, err := c.state.GetSecretForWorker(0, "key", 1, 0); err == nil {
		t.Error("the secret has shares before it is reshared")
	}
	c.expectResult("successor", codeApplied, "", c.buildReshares(c.state.Managers())...)
	if _, _, err := c.state.GetSecretForWorker(0, "key", 1, 0); err != nil {
		t.Error(err)
	}
	restoredID := c.expectResult("successor", codeApplied, "", buildScale("web", 6)).TaskChanges[0].TaskID
	if oldID := old.applyOperations(buildScale("web", 6)).TaskChanges[0].TaskID; restoredID <= oldID {
		t.Errorf("the restored cluster uses task ID %d, and the old one went on with %d", restoredID, oldID)
	}
}
