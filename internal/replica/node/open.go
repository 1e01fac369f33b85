package node

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
)

// The entries of the data directory.
const (
	replicaDirectoryName   = "replica"
	discardedDirectoryName = "replica.discarded"
)

// GetLogDirectory returns the directory of the log segments.
func GetLogDirectory(fs vfs.FS, dataDirectory string) string {
	return fs.PathJoin(dataDirectory, replicaDirectoryName, "log")
}

// Init writes the first log record of a manager of a new cluster, so that an empty data directory always means loss.
func Init(fs vfs.FS, keys KeyDirectory, dataDirectory string) (err error) {
	trust, err := keys.LoadTrust()
	if err != nil {
		return err
	}
	if index, _ := keys.FindSigningKey(trust.Current().Set()); index < 0 || trust.Current().Epoch() != 1 {
		return errors.New("only a manager of the genesis is initialized; any other starts with an empty data directory")
	}
	log := &blockLog{}
	defer func() { err = errors.Join(err, log.close()) }()
	if log.mark, err = storage.OpenMark(fs, keys.MarkPath()); err != nil {
		return err
	}
	if len(log.mark.Load()) != 0 {
		return fmt.Errorf("these keys were initialized before; with an empty data directory the manager rejoins by itself: %w", os.ErrExist)
	}
	if log.records, err = storage.CreateLog(fs, GetLogDirectory(fs, dataDirectory)); err != nil {
		return err
	}
	clusterID := trust.ClusterID()
	return log.storeSignatures(&api.SigningRecord{ClusterId: clusterID[:], History: &api.SigningHistory{Epoch: 1}}, nil)
}

// Open restores a Node from its directories, and passes the committed state to the application. A log that is empty,
// stale or damaged leads to a rejoin, and not to an error.
func Open(config Config, now time.Time) (*Node, error) {
	trust, err := config.Keys.LoadTrust()
	if err != nil {
		return nil, err
	}
	node := newNode(config, trust, now)
	cause := consensus.ErrDiverged
	if !config.DiscardData {
		cause = node.restoreFromDisk()
	}
	if errors.Is(cause, storage.ErrEmpty) || errors.Is(cause, storage.ErrDamaged) || errors.Is(cause, consensus.ErrDiverged) {
		signedEpoch := node.recovery.loggedEpoch
		if err := node.Close(); err != nil {
			return nil, err
		}
		node = newNode(config, node.trust, now)
		cause = node.startEmpty(signedEpoch, cause)
	}
	if err := errors.Join(cause, node.renewNonce()); err != nil {
		return nil, errors.Join(err, node.Close())
	}
	node.recovery.isReplaying = false
	if node.core != nil {
		node.offerHandover()
	}
	node.startSnapshotJob()
	node.publishStatus()
	return node, nil
}

func newNode(config Config, trust *certificate.Trust, now time.Time) *Node {
	node := &Node{config: config, now: now, openedAt: now, log: &blockLog{uncommitted: map[certificate.Hash]blockLocation{}}}
	node.recovery.isReplaying = true
	node.snapshots = snapshotStore{fs: config.FS, directory: config.FS.PathJoin(config.DataDirectory, replicaDirectoryName, "snapshots")}
	node.adoptTrust(trust)
	return node
}

// openMark returns the high-water mark. A damaged one proves nothing, and is replaced by an empty one.
func (n *Node) openMark() (highWaterMark, error) {
	fs, path := n.config.FS, n.config.Keys.MarkPath()
	mark, err := storage.OpenMark(fs, path)
	if errors.Is(err, storage.ErrDamaged) {
		n.config.Logger.Warn("replacing the damaged high-water mark", "error", err)
		if err = storage.RemoveFile(fs, path); err == nil {
			mark, err = storage.OpenMark(fs, path)
		}
	}
	if err != nil {
		return highWaterMark{}, err
	}
	n.log.mark = mark
	n.log.marked, err = decodeMark(mark.Load())
	return n.log.marked, err
}

// startEmpty starts a new log. signedEpoch is the newest epoch of which the old one showed signatures.
func (n *Node) startEmpty(signedEpoch uint64, cause error) error {
	fs := n.config.FS
	mark, err := n.openMark()
	if err != nil {
		return err
	}
	if mark.sequence == 0 && n.signer.Index >= 0 {
		mark.epoch = n.trust.Current().Epoch()
	}
	if snapshots, _ := fs.List(n.snapshots.directory); len(snapshots) > 0 || !errors.Is(cause, storage.ErrEmpty) {
		if err := n.setDataAside(); err != nil {
			return err
		}
	}
	if n.log.records, err = storage.ResetLog(fs, GetLogDirectory(fs, n.config.DataDirectory)); err != nil {
		return err
	}
	if err := storage.CreateDirectory(fs, n.snapshots.directory); err != nil {
		return err
	}
	n.log.sequence = mark.sequence
	n.installGenesis()
	return n.beginRejoin(max(signedEpoch, mark.epoch), cause.Error())
}

// setDataAside renames the unusable data, which an operator may need if other managers lose theirs too.
// Creating the new log makes the rename durable.
func (n *Node) setDataAside() error {
	fs := n.config.FS
	discarded := fs.PathJoin(n.config.DataDirectory, discardedDirectoryName)
	if err := fs.RemoveAll(discarded); err != nil {
		return err
	}
	if err := fs.Rename(fs.PathJoin(n.config.DataDirectory, replicaDirectoryName), discarded); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
