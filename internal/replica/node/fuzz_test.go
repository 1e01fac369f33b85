package node

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// recordSeparator joins the records of a fuzzed file, which the target frames with valid checksums.
var recordSeparator = []byte("<record>")

func splitRecords(joined []byte) [][]byte {
	return slices.DeleteFunc(bytes.Split(joined, recordSeparator), func(record []byte) bool { return len(record) == 0 })
}

func readLogRecords(t testing.TB, fs vfs.FS) (joined []byte) {
	log := lo.Must(storage.OpenLog(fs, GetLogDirectory(dataDirectoryPath), func(_ storage.Position, record []byte) error {
		joined = slices.Concat(joined, record, recordSeparator)
		return nil
	}))
	require.NoError(t, log.Close())
	return joined
}

// FuzzOpen starts a manager on arbitrary records. It must fail or run, and then reach the same height again.
func FuzzOpen(f *testing.F) {
	manager, fs := newTestManager(), newTestDisk(f)
	manager.writeVersion1Files(f, fs, "voted", 2)
	f.Add([]byte{}, readLogRecords(f, fs), []byte{})
	require.NoError(f, manager.openNode(fs))
	_, checkpoint := manager.signFirstBlock("voted")
	manager.Receive(manager.now, 1, &peerpb.PeerMessage{Epoch: 1, Commit: manager.buildCommit(checkpoint)})
	manager.passStartupCheck()
	require.NoError(f, manager.Close())
	var journalRecords []byte
	journalPath, snapshotPath := GetJournalPath(keyDirectoryPath), manager.snapshots.getPath(1)
	lo.Must(storage.OpenJournal(fs, journalPath, func(record []byte) error {
		journalRecords = slices.Concat(journalRecords, record, recordSeparator)
		return nil
	}))
	f.Add(journalRecords, readLogRecords(f, fs), []byte{})
	f.Add(journalRecords, []byte{}, lo.Must(io.ReadAll(lo.Must(storage.OpenSnapshot(fs, snapshotPath)))))

	f.Fuzz(func(t *testing.T, journalRecords, logRecords, snapshot []byte) {
		fs := newTestDisk(t)
		writeLog(t, fs, splitRecords(logRecords)...)
		if records := splitRecords(journalRecords); len(records) > 0 {
			journal := lo.Must(storage.ResetJournal(fs, journalPath, records[0]))
			for _, record := range records[1:] {
				require.NoError(t, journal.Append(record))
			}
			require.NoError(t, journal.Close())
		}
		if len(snapshot) > 0 {
			require.NoError(t, storage.CreateDirectory(fs, filepath.Dir(snapshotPath)))
			writer := lo.Must(storage.CreateSnapshot(fs, snapshotPath))
			lo.Must(writer.Write(snapshot))
			require.NoError(t, writer.Commit())
		}
		if manager.openNode(fs) != nil {
			return
		}
		manager.Receive(manager.now, 1, &peerpb.PeerMessage{SyncRequest: &peerpb.SyncRequest{}})
		manager.Receive(manager.now, 2, &peerpb.PeerMessage{SyncRequest: &peerpb.SyncRequest{SnapshotHeight: 1}})
		if manager.passStartupCheck(); manager.Err() != nil {
			return
		}
		height := manager.getCommittedHeight()
		require.NoError(t, errors.Join(manager.Flush(), manager.Close(), manager.openNode(fs)))
		if manager.getCommittedHeight() != height {
			t.Fatalf("the height is %d after a restart, expected %d", manager.getCommittedHeight(), height)
		}
	})
}

// FuzzSyncResponse expects a manager to commit nothing but the certified block, whatever one peer sends.
func FuzzSyncResponse(f *testing.F) {
	block, checkpoint := newTestManager().signFirstBlock("final")
	commit := newTestManager().buildCommit(checkpoint)
	f.Add(api.Encode(&peerpb.SyncResponse{Entries: []*peerpb.SyncEntry{{Commit: commit}, {Block: block}}}))
	f.Add(api.Encode(&peerpb.SyncResponse{SnapshotHeight: 1, Chunk: []byte{1}}))
	f.Add(api.Encode(&peerpb.SyncResponse{Offers: []*peerpb.SnapshotOffer{{
		Manifest: &peerpb.SnapshotManifest{FormatVersion: snapshotFormatVersion, Checkpoint: commit.Checkpoint}, Proof: &api.CheckpointProof{Certificate: commit},
	}}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		response := &peerpb.SyncResponse{}
		if response.UnmarshalVT(encoded) != nil {
			return
		}
		manager := newRequestingManager(t)
		manager.Receive(manager.now, 1, &peerpb.PeerMessage{SyncResponse: response})
		manager.runUntilIdle()
		if require.NoError(t, manager.Err()); manager.selectDownload(&manager.peers[1].source) || manager.getCommittedHeight() != 0 && manager.snapshots.tip.Checkpoint != checkpoint {
			t.Fatalf("the manager trusts the peer's snapshot, or has committed %+v", manager.snapshots.tip.Checkpoint)
		}
	})
}
