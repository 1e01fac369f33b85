package node

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// writeCommitRecords initializes manager 0, and gives it a log with one block, which each of records commits.
func (m *testManager) writeCommitRecords(t *testing.T, records ...*peerpb.CommitRecord) vfs.FS {
	fs := newTestDisk(t)
	require.NoError(t, Init(fs, &consensustest.KeyDirectory{Trust: m.trust}, dataDirectoryPath))
	block, checkpoint := m.signFirstBlock("final")
	var encoded [][]byte
	for _, record := range records {
		record.FormatVersion, record.Certificate = logFormatVersion, m.buildCommit(checkpoint)
		record.BlockHashes = [][]byte{checkpoint.BlockHash[:]}
		encoded = append(encoded, api.Encode(&peerpb.LogRecord{Block: block}), api.Encode(&peerpb.LogRecord{Commit: record}))
	}
	writeLog(t, fs, encoded...)
	return fs
}

func TestOnlyTheManagersOwnLogRecordsProveItsJournalStale(t *testing.T) {
	const ownName, peerName, laterSequence = "manager-0", "manager-1", 100
	for name, test := range map[string]struct {
		records       []*peerpb.CommitRecord
		expectedPhase Phase
	}{
		"own":    {[]*peerpb.CommitRecord{{ManagerName: ownName, JournalSequence: laterSequence}}, PhaseRejoining},
		"a peer": {[]*peerpb.CommitRecord{{ManagerName: peerName, JournalSequence: laterSequence}}, PhaseStarting},
		"own, then a peer": {[]*peerpb.CommitRecord{
			{ManagerName: ownName, JournalSequence: laterSequence}, {ManagerName: peerName, JournalSequence: 1},
		}, PhaseRejoining},
		"unnamed, then a peer": {[]*peerpb.CommitRecord{
			{JournalSequence: laterSequence}, {ManagerName: peerName, JournalSequence: laterSequence},
		}, PhaseStarting},
	} {
		manager := newTestManager()
		require.NoError(t, manager.openNode(manager.writeCommitRecords(t, test.records...)), name)
		require.Equal(t, test.expectedPhase, manager.getPhase(), name)
	}
}

func TestUnnamedLogAheadOfTheJournalStopsTheStartAndKeepsTheJournal(t *testing.T) {
	for directory, expectedPhase := range map[string]Phase{dataDirectoryPath: PhaseStarting, keyDirectoryPath: PhaseRejoining} {
		manager := newTestManager()
		fs := manager.writeCommitRecords(t, &peerpb.CommitRecord{JournalSequence: 100})
		require.ErrorContains(t, manager.openNode(fs), "if /data is a copy of another manager's, move it away")
		require.NoError(t, fs.RemoveAll(directory))
		require.NoError(t, storage.CreateDirectory(fs, directory))
		require.NoError(t, manager.openNode(fs))
		require.Equal(t, expectedPhase, manager.getPhase(), "after the removal of %s", directory)
	}
}

func TestJournalOfAnotherManagerStopsTheStart(t *testing.T) {
	manager, fs := newTestManager(), newTestDisk(t)
	journal := signingJournal{clusterID: manager.trust.ClusterID(), managerName: "manager-1"}
	require.NoError(t, journal.resetFile(fs, keyDirectoryPath))
	lo.Must0(journal.file.Close())
	require.ErrorContains(t, manager.openNode(fs), `it belongs to manager "manager-1", and the keys to manager "manager-0"`)
}
