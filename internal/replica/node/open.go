package node

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
)

// The entries of the data directory. A number follows discardedDirectoryPrefix.
const (
	replicaDirectoryName     = "replica"
	discardedDirectoryPrefix = "replica.discarded."
)

// GetLogDirectory returns the directory of the log segments.
func GetLogDirectory(dataDirectory string) string {
	return filepath.Join(dataDirectory, replicaDirectoryName, "log")
}

// Init creates the signing journal of a manager of a new cluster, so that a missing journal always means loss.
func Init(fs vfs.FS, keys KeyDirectory, dataDirectory string) error {
	trust, err := keys.LoadTrust()
	if err != nil {
		return err
	}
	index, _ := keys.FindSigningKey(trust.Current().Set())
	if index < 0 || trust.Current().Epoch() != 1 {
		return errors.New("only a manager of the genesis is initialized; any other starts with an empty data directory")
	}
	if err := CheckUninitialized(fs, keys.Directory()); err != nil {
		return err
	}
	log, err := storage.CreateLog(fs, GetLogDirectory(dataDirectory))
	if err != nil {
		return err
	}
	defer log.Close()
	journal := signingJournal{clusterID: trust.ClusterID(), managerName: trust.Current().Set().Managers[index].Name}
	if err := journal.resetFile(fs, keys.Directory()); err != nil {
		return err
	}
	return errors.Join(retireMark(fs, keys.Directory()), journal.file.Close())
}

// CheckUninitialized returns an error that matches os.ErrExist if keyDirectory has a signing journal or a mark.
func CheckUninitialized(fs vfs.FS, keyDirectory string) error {
	for _, path := range [...]string{storage.ListJournalFiles(GetJournalPath(keyDirectory))[0], getMarkPath(keyDirectory)} {
		if _, err := fs.Stat(path); err == nil {
			return fmt.Errorf("these keys were initialized before; with an empty data directory the manager catches up by itself: %w", os.ErrExist)
		} else if !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// Open restores a Node from its directories, and passes the committed state to the application. Lost or damaged data
// leads to catch-up, and a lost, damaged or stale journal to a rejoin; neither is an error. If the log replays
// differently than it was written, the error matches consensus.ErrDiverged.
func Open(config Config, now time.Time) (*Node, error) {
	trust, err := config.Keys.LoadTrust()
	if err != nil {
		return nil, err
	}
	node := &Node{config: config, now: now, openedAt: now, journal: signingJournal{clusterID: trust.ClusterID()}}
	node.recovery.isReplaying = true
	node.snapshots = snapshotStore{fs: config.FS, directory: filepath.Join(config.DataDirectory, replicaDirectoryName, "snapshots")}
	node.adoptTrust(trust)
	if err := errors.Join(node.restoreFromDisk(), node.renewNonce()); err != nil {
		return nil, errors.Join(err, node.Close())
	}
	node.recovery.isReplaying = false
	if node.core != nil {
		node.restoreSignatures()
		node.offerReconfiguration()
	}
	node.publishStatus()
	return node, nil
}

func (n *Node) restoreFromDisk() error {
	fs, keyDirectory := n.config.FS, n.config.Keys.Directory()
	// The journal's lock comes first, because it excludes another process of this manager.
	var journalLoss error
	n.journal.file, journalLoss = storage.OpenJournal(fs, GetJournalPath(keyDirectory), n.journal.readRecord)
	if journalLoss != nil && !errors.Is(journalLoss, storage.ErrEmpty) && !errors.Is(journalLoss, storage.ErrDamaged) {
		return journalLoss
	}
	unusablePaths, err := n.restoreSnapshots()
	if err != nil {
		return err
	}
	// Without a state, no block of the log can be replayed, and none is missing.
	stateHeight := uint64(math.MaxUint64)
	if n.core != nil {
		stateHeight = n.getCommittedHeight()
	}
	content, err := n.readLog(stateHeight)
	if err != nil {
		return err
	}
	// The log may be the only proof that the journal is stale, so it is set aside only afterwards.
	if err := n.checkJournal(content, journalLoss); err != nil {
		return err
	}
	if err := n.repairData(content.damage, unusablePaths); err != nil {
		return err
	}
	for _, info := range n.snapshots.stored {
		n.journal.storeManifest(info.offer.Manifest)
	}
	n.config.Logger.Info("replaying the log", "snapshot_height", n.getCommittedHeight(), "last_height", n.log.last.Height)
	return n.replayBatches(content.batches)
}

// checkJournal leaves an open journal, which demands a rejoin if signatures may be missing from it. loss is the reason
// for which it could not be opened, or nil.
func (n *Node) checkJournal(content *logContent, loss error) error {
	journal := &n.journal
	mark, err := readMark(n.config.FS, n.config.Keys.Directory())
	if err != nil {
		return err
	}
	isMigrating := mark.isAuthoritative(loss)
	switch {
	case isMigrating:
		loss = journal.adoptVersion1(content, mark)
	case loss == nil && content.journalSequence > journal.sequence:
		loss = fmt.Errorf("the journal ends at record %d, and the log has seen record %d", journal.sequence, content.journalSequence)
	case loss == nil && content.unnamedJournalSequence > journal.sequence:
		// A needless rejoin of two managers would stop the cluster for good, so the operator decides.
		return fmt.Errorf("the signing journal ends at record %d, and the log, which does not name its manager, has seen "+
			"record %d: if %s is a copy of another manager's, move it away; if %s is from a backup, move its journal "+
			"files away to rejoin", journal.sequence, content.unnamedJournalSequence, n.config.DataDirectory,
			n.config.Keys.Directory())
	}
	if loss != nil {
		// The clock exceeds the sequences of the lost journal, which a backup of either directory may still hold.
		clock := uint64(max(n.now.UnixMicro(), 0))
		journal.sequence = max(journal.sequence, content.journalSequence, content.unnamedJournalSequence, clock)
		n.beginRejoin(max(n.trust.Current().Epoch(), n.log.last.Epoch), loss.Error())
	}
	if loss != nil || isMigrating {
		if err := n.closeJournal(); err != nil {
			return err
		}
		if err := journal.resetFile(n.config.FS, n.config.Keys.Directory()); err != nil {
			return err
		}
	}
	journal.syncedManifestHeights = journal.manifestHeights
	if journal.syncedSequence = journal.sequence; mark.isRetired {
		return nil
	}
	return retireMark(n.config.FS, n.config.Keys.Directory())
}

// repairData sets aside the unusable snapshots, and the log if it has damage. The replay then writes the readable
// start of a damaged log to the new one.
func (n *Node) repairData(logDamage error, unusablePaths []string) error {
	logDirectory := GetLogDirectory(n.config.DataDirectory)
	if logDamage != nil {
		n.config.Logger.Warn("the log is damaged, so the replica needs its peers' blocks", "error", logDamage)
		unusablePaths = append(unusablePaths, logDirectory)
	}
	if err := n.setAside(unusablePaths); err != nil {
		return err
	}
	if n.log.records == nil {
		records, err := storage.ResetLog(n.config.FS, logDirectory)
		if err != nil {
			return err
		}
		n.log = blockLog{records: records}
		n.log.appendEvidence(n.evidence...)
	}
	return n.snapshots.removeUnfinishedFiles()
}

// setAside moves unusable data to a new directory, because an operator may need it if other managers lose theirs too.
// It is safe in a background job.
func (n *Node) setAside(paths []string) error {
	fs := n.config.FS
	for number := 1; len(paths) > 0; number++ {
		directory := filepath.Join(n.config.DataDirectory, fmt.Sprint(discardedDirectoryPrefix, number))
		if _, err := fs.Stat(directory); err == nil {
			continue
		}
		n.config.Logger.Warn("setting data aside", "paths", paths, "directory", directory)
		err := storage.CreateDirectory(fs, directory)
		for _, path := range paths {
			if err == nil {
				err = storage.MoveEntry(fs, path, filepath.Join(directory, filepath.Base(path)))
			}
		}
		return err
	}
	return nil
}

// Flush writes the final blocks that are still in memory, so that the next start need not fetch them. It is optional,
// and precedes Close. The caller first waits for the background jobs.
func (n *Node) Flush() error {
	n.log.requestSync()
	return n.log.takeJob(&n.journal).writeRecords(n.log.records)
}

// Close closes the files. The caller first waits for the background jobs.
func (n *Node) Close() error {
	if n.log.records == nil {
		return n.closeJournal()
	}
	return errors.Join(n.log.records.Close(), n.closeJournal())
}

func (n *Node) closeJournal() error {
	if n.journal.file == nil {
		return nil
	}
	return n.journal.file.Close()
}
