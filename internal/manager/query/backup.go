package query

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
)

// backupFile holds the snapshot of the newest backup request in an unlinked file, which a crash cannot leave behind.
type backupFile struct {
	mutex  sync.Mutex
	file   *os.File
	height uint64
	size   uint64
	digest []byte
	usedAt time.Time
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
		b.file = nil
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

// ServeBackup returns a chunk of the snapshot at request.Height, or the latest certificate if that is 0.
func (s *Server) ServeBackup(ctx context.Context, request *api.BackupRequest) (*api.BackupReply, error) {
	if request.Height == 0 {
		return &api.BackupReply{Certificate: s.config.States.GetLatest().Certificate}, nil
	}
	backup := &s.backup
	backup.mutex.Lock()
	defer backup.mutex.Unlock()
	if backup.file == nil || backup.height != request.Height {
		source, err := s.config.States.WaitForHeight(ctx, request.Height)
		if err != nil {
			return nil, err
		}
		s.config.States.Pin(request.Height, source)
		if err := backup.write(s.config.DataDirectory, request.Height, source); err != nil {
			return nil, fmt.Errorf("write the snapshot at height %d: %w", request.Height, err)
		}
	}
	backup.usedAt = time.Now()
	reply := &api.BackupReply{Digest: backup.digest, Size: backup.size}
	if request.DigestOnly {
		return reply, nil
	}
	if request.Offset > backup.size {
		return nil, fmt.Errorf("offset %d is beyond the snapshot's %d bytes", request.Offset, backup.size)
	}
	reply.Chunk = make([]byte, min(backupChunkBytes, backup.size-request.Offset))
	if _, err := backup.file.ReadAt(reply.Chunk, int64(request.Offset)); err != nil {
		return nil, fmt.Errorf("read the snapshot at offset %d: %w", request.Offset, err)
	}
	return reply, nil
}

// CloseIdleBackup releases the file of a backup that no request has used for backupDuration.
func (s *Server) CloseIdleBackup() { s.backup.closeIfIdle(backupDuration) }

// Close releases the file of a backup. No request may be running.
func (s *Server) Close() { s.backup.closeIfIdle(0) }
