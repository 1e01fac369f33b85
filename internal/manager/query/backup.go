package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// backupFile holds the snapshot of one key's newest backup request in an unlinked file, which a crash cannot leave behind.
type backupFile struct {
	mutex  sync.Mutex
	file   *os.File
	height uint64
	size   uint64
	digest []byte
	usedAt time.Time
	// readBytes is the size of the chunks that have been read from file.
	readBytes uint64
}

// closeIfIdle closes the file if no request has used it for idleTimeout. It does not wait for a running request.
func (b *backupFile) closeIfIdle(idleTimeout time.Duration) {
	if !b.mutex.TryLock() {
		return
	}
	defer b.mutex.Unlock()
	if time.Since(b.usedAt) >= idleTimeout {
		b.close()
	}
}

func (b *backupFile) close() {
	if b.file != nil {
		b.file.Close()
		b.file, b.size, b.readBytes = nil, 0, 0
	}
}

func (b *backupFile) write(directory string, height uint64, source *state.State) error {
	b.close()
	file, err := os.CreateTemp(directory, "backup-")
	if err != nil {
		return err
	}
	hasher := sha256.New()
	err = errors.Join(os.Remove(file.Name()), source.WriteSnapshot(io.MultiWriter(file, hasher)))
	size, seekErr := file.Seek(0, io.SeekCurrent)
	if err != nil || seekErr != nil {
		return errors.Join(err, seekErr, file.Close())
	}
	b.file, b.height, b.size, b.digest = file, height, uint64(size), hasher.Sum(nil)
	return nil
}

// ServeBackup returns a chunk of the snapshot at request.Height, or the latest certificate if that is 0. Each key has
// its own file, so no key can interrupt the backup of another.
func (s *Server) ServeBackup(
	ctx context.Context, key certificate.PublicKey, request *api.BackupRequest,
) (reply *api.BackupReply, err error) {
	if request.Height == 0 {
		return &api.BackupReply{Certificate: s.config.States.GetLatest().Certificate}, nil
	}
	stored, _ := s.backups.LoadOrStore(key, &backupFile{})
	backup := stored.(*backupFile)
	rateError := s.backupBytes.Run(ctx, key, func() float64 {
		backup.mutex.Lock()
		defer backup.mutex.Unlock()
		var discardedBytes uint64
		if backup.file == nil || backup.height != request.Height {
			// A key that keeps changing the height pays for the snapshots that it has not read.
			discardedBytes = backup.size - min(backup.readBytes, backup.size)
			err = s.writeBackup(ctx, pinID{key, request.Height}, backup)
		}
		if err == nil {
			reply, err = backup.readChunk(request)
		}
		return float64(discardedBytes) + float64(len(reply.GetChunk()))
	})
	return reply, cmp.Or(rateError, err)
}

func (s *Server) writeBackup(ctx context.Context, id pinID, backup *backupFile) error {
	source, err := s.waitForSource(ctx, id, nil)
	if err != nil {
		return err
	}
	s.pinSource(id, nil, source)
	slotError := s.backupSlot.Run(ctx, id.key, func() { err = backup.write(s.config.DataDirectory, id.height, source) })
	if err = cmp.Or(slotError, err); err != nil {
		return fmt.Errorf("write the snapshot at height %d: %w", id.height, err)
	}
	return nil
}

func (b *backupFile) readChunk(request *api.BackupRequest) (*api.BackupReply, error) {
	b.usedAt = time.Now()
	reply := &api.BackupReply{Digest: b.digest, Size: b.size}
	if request.DigestOnly {
		return reply, nil
	}
	if request.Offset > b.size {
		return nil, fmt.Errorf("offset %d is beyond the snapshot's %d bytes", request.Offset, b.size)
	}
	reply.Chunk = make([]byte, min(backupChunkBytes, b.size-request.Offset))
	if _, err := b.file.ReadAt(reply.Chunk, int64(request.Offset)); err != nil {
		return nil, fmt.Errorf("read the snapshot at offset %d: %w", request.Offset, err)
	}
	b.readBytes += uint64(len(reply.Chunk))
	return reply, nil
}

func (s *Server) closeIdleBackups(idleTimeout time.Duration) {
	for _, backup := range s.backups.Range {
		backup.(*backupFile).closeIfIdle(idleTimeout)
	}
}

// Close releases the files of backups. No request may be running.
func (s *Server) Close() { s.closeIdleBackups(0) }
