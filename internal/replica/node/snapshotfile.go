package node

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// The content of a snapshot file is the application's bytes, a peerpb.SnapshotOffer, and the big-endian size of that.
const (
	snapshotFormatVersion = 1
	snapshotSuffix        = ".snapshot"
	offerSizeBytes        = 4
)

// snapshotInfo describes a snapshot whose proof is verified, absent or the manager's own. It is immutable.
type snapshotInfo struct {
	offer      *peerpb.SnapshotOffer
	checkpoint certificate.Checkpoint
	// hasAbsentAttester is set for a peer's offer with the valid signature of a third manager.
	hasAbsentAttester bool
}

func (s *snapshotInfo) countChunks() uint64 {
	return uint64(len(s.offer.Manifest.ChunkDigests) / sha256.Size)
}

// snapshotStore is the directory of snapshots. Background jobs use only fs and directory.
type snapshotStore struct {
	fs        vfs.FS
	directory string
	// stored is sorted by height.
	stored []*snapshotInfo
	// unreadableHeights has those of the intact files that did not load. They are not in stored.
	unreadableHeights []uint64
	// chainWeight is that of the committed chain.
	chainWeight uint64
	// tip is the last committed block of which a snapshot can be taken, or zero.
	tip consensus.OpaqueCommitted
	// queued is the newest block whose snapshot is due and not started.
	queued    *snapshotTask
	isWriting bool
}

func (s *snapshotStore) getPath(height uint64) string {
	return filepath.Join(s.directory, fmt.Sprintf("%016x%s", height, snapshotSuffix))
}

func (s *snapshotStore) listHeights() []uint64 {
	return lo.Map(s.stored, func(info *snapshotInfo, _ int) uint64 { return info.checkpoint.Height })
}

func (s *snapshotStore) getNewestHeight() uint64 {
	if len(s.stored) == 0 {
		return 0
	}
	return s.stored[len(s.stored)-1].checkpoint.Height
}

func (s *snapshotStore) getNewestSize() uint64 {
	if len(s.stored) == 0 {
		return 0
	}
	return s.stored[len(s.stored)-1].offer.Manifest.Size
}

// listFiles returns the sorted heights of the snapshot files, and the names of the unfinished ones.
func (s *snapshotStore) listFiles() (heights []uint64, unfinished []string, err error) {
	names, err := s.fs.List(s.directory)
	if errors.Is(err, os.ErrNotExist) {
		err = nil
	}
	slices.Sort(names)
	for _, name := range names {
		if height, err := strconv.ParseUint(strings.TrimSuffix(name, snapshotSuffix), 16, 64); err == nil {
			heights = append(heights, height)
		} else if strings.HasSuffix(name, storage.TemporarySuffix) {
			unfinished = append(unfinished, name)
		}
	}
	return heights, unfinished, err
}

// removeUnfinishedFiles creates the directory, and removes what a crash has left in it.
func (s *snapshotStore) removeUnfinishedFiles() error {
	if err := storage.CreateDirectory(s.fs, s.directory); err != nil {
		return err
	}
	_, unfinished, err := s.listFiles()
	// Each removal syncs the directory. So must a start: the last process may have ended between a rename and its sync.
	for _, name := range append(unfinished, storage.TemporarySuffix) {
		if err == nil {
			err = storage.RemoveFile(s.fs, filepath.Join(s.directory, name))
		}
	}
	return err
}

// writeFile stores what writeState writes, and completes the manifest of offer.
func (s *snapshotStore) writeFile(height uint64, offer *peerpb.SnapshotOffer, writeState func(io.Writer) error) error {
	file, err := storage.CreateSnapshot(s.fs, s.getPath(height))
	if err != nil {
		return err
	}
	defer file.Abort()
	if err := completeManifest(offer.Manifest, file, writeState); err != nil {
		return err
	}
	encoded := api.Encode(offer)
	if _, err := file.Write(binary.BigEndian.AppendUint32(encoded, uint32(len(encoded)))); err != nil {
		return err
	}
	return file.Commit()
}

// completeManifest sets the size and the chunk digests of manifest from what writeState writes to output.
func completeManifest(manifest *peerpb.SnapshotManifest, output io.Writer, writeState func(io.Writer) error) error {
	chunks := &chunkHasher{chunkBytes: manifest.ChunkSize, hasher: sha256.New()}
	if err := writeState(io.MultiWriter(output, chunks)); err != nil {
		return err
	}
	manifest.Size, manifest.ChunkDigests = chunks.size, chunks.finishDigests()
	return nil
}

func readOffer(file *io.SectionReader) (*snapshotInfo, error) {
	var sizeField [offerSizeBytes]byte
	if _, err := file.ReadAt(sizeField[:], file.Size()-offerSizeBytes); err != nil {
		return nil, err
	}
	encoded := make([]byte, min(int64(binary.BigEndian.Uint32(sizeField[:])), file.Size()-offerSizeBytes))
	if _, err := file.ReadAt(encoded, file.Size()-offerSizeBytes-int64(len(encoded))); err != nil {
		return nil, err
	}
	info := &snapshotInfo{offer: &peerpb.SnapshotOffer{}}
	err := info.offer.UnmarshalVT(encoded)
	if err != nil {
		return nil, err
	}
	if version := info.offer.Manifest.GetFormatVersion(); version != snapshotFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected %d", version, snapshotFormatVersion)
	}
	info.checkpoint, err = certificate.DecodeCheckpoint(info.offer.Manifest.Checkpoint)
	return info, err
}

// decodeState returns the state of a snapshot if it has the certified hashes.
func decodeState(application consensus.OpaqueApplication, info *snapshotInfo, content io.Reader) (consensus.OpaqueState, error) {
	execution, err := application.ReadSnapshot(content, info.checkpoint.AssignmentsRoot)
	if err != nil {
		return nil, fmt.Errorf("snapshot at height %d: %w", info.checkpoint.Height, err)
	}
	if execution.StateHash != info.checkpoint.StateHash || execution.AssignmentsRoot != info.checkpoint.AssignmentsRoot {
		return nil, fmt.Errorf("%w: the snapshot at height %d does not match its checkpoint", consensus.ErrDiverged, info.checkpoint.Height)
	}
	return execution.State, nil
}

func (s *snapshotStore) readChunk(info *snapshotInfo, index uint64) ([]byte, error) {
	file, err := s.fs.Open(s.getPath(info.checkpoint.Height))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	manifest := info.offer.Manifest
	offset := index * manifest.ChunkSize
	chunk := make([]byte, min(manifest.ChunkSize, manifest.Size-offset))
	_, err = file.ReadAt(chunk, int64(offset))
	return chunk, err
}

// chunkHasher computes the digest of every chunkBytes written to it.
type chunkHasher struct {
	chunkBytes, size uint64
	hasher           hash.Hash
	digests          []byte
}

func (h *chunkHasher) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count := min(uint64(len(rest)), h.chunkBytes-h.size%h.chunkBytes)
		h.hasher.Write(rest[:count])
		if rest, h.size = rest[count:], h.size+count; h.size%h.chunkBytes == 0 {
			h.digests = h.hasher.Sum(h.digests)
			h.hasher.Reset()
		}
	}
	return len(data), nil
}

func (h *chunkHasher) finishDigests() []byte {
	if h.size%h.chunkBytes != 0 {
		return h.hasher.Sum(h.digests)
	}
	return h.digests
}
