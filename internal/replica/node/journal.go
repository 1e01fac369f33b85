package node

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

const journalFormatVersion = 1

// GetJournalPath returns the path of the signing journal, for storage.ListJournalFiles.
func GetJournalPath(keyDirectory string) string {
	return filepath.Join(keyDirectory, "journal")
}

// signingJournal is the only authority on what the manager has signed. One background job at a time writes and syncs
// everything that has accumulated, so execution and syncs overlap.
type signingJournal struct {
	file      *storage.Journal
	clusterID certificate.Hash
	// managerName is that of this manager, or empty while it is in no manager set. It stays the same in every epoch.
	managerName string
	// sequence is that of the last record. While syncedSequence is lower, file belongs to the background job.
	sequence, syncedSequence uint64
	// writeStartedAt is when that job began.
	writeStartedAt time.Time
	// rejoinEpoch is the newest epoch in which the manager may have sent signatures that the journal lacks, or 0.
	// It has signed nothing in a later epoch, so a reconfiguration ends a rejoin too.
	rejoinEpoch uint64
	// manifests describe the snapshots that the manager can attest without its data.
	manifests []*peerpb.SnapshotManifest
	// manifestHeights are their heights, and syncedManifestHeights those at syncedSequence. The elements are immutable.
	manifestHeights, syncedManifestHeights []uint64
	// pinnedHeights has, for each peer, the height of the highest manifest whose snapshot it was last known to store.
	pinnedHeights [certificate.ManagerCount]uint64
	// peerSignatures has the last signature of a manifest from each peer, or nil.
	peerSignatures [certificate.ManagerCount]*peerpb.ManifestSignature

	// pending is the encoding of the next record, and spareBuffer that of the last one.
	pending, spareBuffer []byte
	mustWrite            bool
	// pendingBlocks are the blocks that appendOutput has added to pending.
	pendingBlocks []*peerpb.Block
	// needsLogSync is set while a final block is only in the unsynced log. The next signature then requests signatureSync,
	// for which its write waits.
	needsLogSync  bool
	signatureSync syncTicket
	// pendingSignedCount counts the signing records in pending whose confirmation the current core awaits.
	pendingSignedCount int

	// summaryBytes is the size of the record that started the current generation.
	summaryBytes int
	// rotationSync is the sync of the log for which the next generation waits, or 0.
	rotationSync syncTicket

	// restoredBlocks and restoredRecords are the content found at the start, until the core of its epoch has it.
	restoredBlocks  []*peerpb.Block
	restoredRecords []*peerpb.SigningRecord
}

func (j *signingJournal) readRecord(encoded []byte) error {
	record := &peerpb.JournalRecord{}
	switch err := record.UnmarshalVT(encoded); {
	case err != nil:
		return err
	case record.FormatVersion != journalFormatVersion:
		return fmt.Errorf("format version is %d, expected %d", record.FormatVersion, journalFormatVersion)
	case !bytes.Equal(record.ClusterId, j.clusterID[:]):
		return fmt.Errorf("it belongs to cluster %.32x, and the trust chain to cluster %s", record.ClusterId, j.clusterID)
	case j.isOtherManager(record.ManagerName):
		return fmt.Errorf("it belongs to manager %q, and the keys to manager %q: remove it to rejoin",
			record.ManagerName, j.managerName)
	}
	j.sequence, j.rejoinEpoch = record.Sequence, record.RejoinEpoch
	j.restoredBlocks, j.restoredRecords = append(j.restoredBlocks, record.Blocks...), append(j.restoredRecords, record.Signing...)
	copy(j.pinnedHeights[:], record.PinnedHeights)
	for _, manifest := range record.Snapshots {
		j.addManifest(manifest)
	}
	for _, signature := range record.ManifestSignatures {
		if signature.Signer >= certificate.ManagerCount {
			return fmt.Errorf("the signer of a manifest has index %d, expected less than %d", signature.Signer, certificate.ManagerCount)
		}
		j.peerSignatures[signature.Signer] = signature
	}
	return nil
}

// isOtherManager reports whether a stored manager name is known to differ from that of this manager.
func (j *signingJournal) isOtherManager(name string) bool {
	return name != "" && j.managerName != "" && name != j.managerName
}

// resetFile replaces the journal with one that holds the restored content.
func (j *signingJournal) resetFile(fs vfs.FS, keyDirectory string) (err error) {
	j.appendPending(&peerpb.JournalRecord{Blocks: j.restoredBlocks, Signing: j.restoredRecords})
	j.appendAttesters()
	j.file, err = storage.ResetJournal(fs, GetJournalPath(keyDirectory), j.takePending())
	return err
}

// appendPending adds the lists of part to the next record. Concatenated encodings decode as one message.
func (j *signingJournal) appendPending(part *peerpb.JournalRecord) {
	j.pending = api.AppendEncoded(j.pending, part)
}

// appendAttesters repeats all manifests and their signatures in the next record.
func (j *signingJournal) appendAttesters() {
	j.appendPending(&peerpb.JournalRecord{Snapshots: j.manifests, ManifestSignatures: lo.Compact(j.peerSignatures[:])})
}

func (j *signingJournal) takePending() []byte {
	j.sequence++
	j.appendPending(&peerpb.JournalRecord{
		FormatVersion: journalFormatVersion, Sequence: j.sequence, ClusterId: j.clusterID[:],
		RejoinEpoch: j.rejoinEpoch, ManagerName: j.managerName, PinnedHeights: j.pinnedHeights[:],
	})
	encoded := j.pending
	j.pending, j.spareBuffer, j.mustWrite, j.pendingSignedCount = j.spareBuffer[:0], encoded, false, 0
	j.pendingBlocks = nil
	return encoded
}

// appendOutput queues what one Step of the core has asked to store. signed may be nil.
func (j *signingJournal) appendOutput(blocks []*peerpb.Block, signed *peerpb.SigningRecord) {
	if len(blocks) > 0 {
		j.appendPending(&peerpb.JournalRecord{Blocks: blocks})
		j.pendingBlocks = append(j.pendingBlocks, blocks...)
	}
	if signed != nil {
		j.appendPending(&peerpb.JournalRecord{Signing: []*peerpb.SigningRecord{signed}})
		j.pendingSignedCount++
	}
	j.mustWrite = j.mustWrite || signed != nil || len(j.pending) >= consensus.OverlapSyncBytes
}

func (j *signingJournal) hasManifest(manifest *peerpb.SnapshotManifest) bool {
	return slices.ContainsFunc(j.manifests, manifest.EqualVT)
}

// getOldestManifestHeight returns the lowest height of the last journaledManifests snapshots, or 0 if there were fewer.
func (j *signingJournal) getOldestManifestHeight() uint64 {
	if len(j.manifests) < journaledManifests {
		return 0
	}
	return lo.Min(j.manifestHeights[len(j.manifests)-journaledManifests:])
}

func listManifestHeights(manifests []*peerpb.SnapshotManifest) []uint64 {
	return lo.Map(manifests, func(manifest *peerpb.SnapshotManifest, _ int) uint64 {
		// A malformed checkpoint gives height 0, which keeps the log.
		checkpoint, _ := certificate.DecodeCheckpoint(manifest.Checkpoint)
		return checkpoint.Height
	})
}

// addManifest reports whether manifest is new. It keeps the last journaledManifests, and as many highest ones. The two sets differ after
// a start from an old data directory, when the peers may have only the highest snapshots. It also keeps those at pinnedHeights.
func (j *signingJournal) addManifest(manifest *peerpb.SnapshotManifest) bool {
	if j.hasManifest(manifest) {
		return false
	}
	j.manifests = append(j.manifests, manifest)
	heights := listManifestHeights(j.manifests)
	firstIndex := max(len(heights)-journaledManifests, 0)
	// The limit is exclusive, so that equal heights cannot extend the list.
	var heightLimit uint64
	if firstIndex > 0 {
		heightLimit = slices.Sorted(slices.Values(heights))[firstIndex-1]
	}
	j.manifests = lo.Filter(j.manifests, func(_ *peerpb.SnapshotManifest, index int) bool {
		return index >= firstIndex || heights[index] > heightLimit || slices.Contains(j.pinnedHeights[:], heights[index])
	})
	j.manifestHeights = listManifestHeights(j.manifests)
	return true
}

func (j *signingJournal) storeManifest(manifest *peerpb.SnapshotManifest) {
	if j.addManifest(manifest) {
		j.appendPending(&peerpb.JournalRecord{Snapshots: []*peerpb.SnapshotManifest{manifest}})
		j.mustWrite = true
	}
}

// getRestoredHistory returns the newest history that no core has taken yet, or nil.
func (j *signingJournal) getRestoredHistory() *peerpb.SigningHistory {
	if len(j.restoredRecords) == 0 {
		return nil
	}
	return j.restoredRecords[len(j.restoredRecords)-1].GetHistory()
}

// restoreSignatures gives a new core the journal's content. After a loss of data, the state may have to pass several
// epochs before it reaches that of the last signature.
func (n *Node) restoreSignatures() {
	journal := &n.journal
	n.core.Restore(n.now, journal.restoredBlocks, journal.restoredRecords)
	if n.core.Managers().Epoch() >= journal.getRestoredHistory().GetEpoch() {
		journal.restoredBlocks, journal.restoredRecords = nil, nil
	}
}

// appendSummary queues a record that replaces all earlier ones, given the blocks that have committed.
func (n *Node) appendSummary() {
	blocks, summary := n.core.Summarize()
	n.journal.appendPending(&peerpb.JournalRecord{Blocks: blocks, Signing: []*peerpb.SigningRecord{summary}})
	n.journal.appendAttesters()
	n.journal.mustWrite = true
}

// prepareRotation reports whether the next write starts a generation. That destroys the generation before the current
// one, so the blocks in it must first be durable in the log.
func (n *Node) prepareRotation() bool {
	journal := &n.journal
	growthLimit := max(n.config.Tuning.JournalBytes, min(journalAmplification*journal.summaryBytes, maxJournalGrowthBytes))
	if journal.file.Size() < journal.summaryBytes+growthLimit || !n.isCoreCurrent() || n.core.IsRecovering() {
		return false
	}
	if journal.rotationSync == 0 {
		journal.rotationSync = n.log.requestSync()
	}
	return n.log.hasSynced(journal.rotationSync)
}

// writeJournal starts the next write, unless one is in progress.
func (n *Node) writeJournal() {
	journal := &n.journal
	if journal.syncedSequence < journal.sequence || !journal.mustWrite || n.isJournalAwaitingLog() || n.failure != nil {
		return
	}
	write := journal.file.Append
	if n.prepareRotation() {
		// The summary covers the pending records. Restored before it, their votes would hide the older ones in it.
		journal.pending = journal.pending[:0]
		journal.appendPending(&peerpb.JournalRecord{Blocks: n.listPendingFinalBlocks()})
		n.appendSummary()
		write, journal.summaryBytes, journal.rotationSync = journal.file.Rotate, len(journal.pending), 0
	}
	core, signedCount, manifestHeights := n.core, journal.pendingSignedCount, journal.manifestHeights
	encoded := journal.takePending()
	journal.writeStartedAt = n.now
	n.runInBackground(func() func() {
		err := write(encoded)
		return func() {
			if n.stopOnError(err) {
				return
			}
			journal.syncedSequence, journal.syncedManifestHeights = journal.sequence, manifestHeights
			if signedCount > 0 && n.core == core {
				core.ConfirmSynced(signedCount)
			}
			n.writeJournal()
		}
	})
}
