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
	mutex sync.Mutex
	file  *os.File
	// source is the request without its offset.
	source *api.BackupRequest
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

func (b *backupFile) write(directory string, request *api.BackupRequest, source *state.State) error {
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
	b.file, b.source, b.size, b.digest = file, request, uint64(size), hasher.Sum(nil)
	return nil
}

// Salvager provides the blocks that may have committed although this manager has no certificate for them.
type Salvager interface {
	GetVotes(ctx context.Context) (*api.ManagerVotes, error)
	// SalvageState returns the state that api.BackupRequest.SalvagedBlocks describes.
	SalvageState(ctx context.Context, blocks []*api.VotedBlock) (*state.State, error)
}

// ServeBackup returns a chunk of the snapshot that request names, or the latest certificate and votes if it names none.
// Each key has its own file, so no key can interrupt the backup of another.
func (s *Server) ServeBackup(
	ctx context.Context, key certificate.PublicKey, request *api.BackupRequest, salvager Salvager,
) (reply *api.BackupReply, err error) {
	if request.Height == 0 && len(request.SalvagedBlocks) == 0 {
		votes, err := salvager.GetVotes(ctx)
		return &api.BackupReply{Certificate: s.config.States.GetLatest().Certificate, Votes: votes}, err
	}
	source := &api.BackupRequest{Height: request.Height, SalvagedBlocks: request.SalvagedBlocks}
	stored, _ := s.backups.LoadOrStore(key, &backupFile{})
	backup := stored.(*backupFile)
	rateError := s.backupBytes.Run(ctx, key, func() float64 {
		backup.mutex.Lock()
		defer backup.mutex.Unlock()
		var discardedBytes uint64
		if backup.file == nil || !backup.source.EqualVT(source) {
			// A key that keeps changing the height pays for the snapshots that it has not read.
			discardedBytes = backup.size - min(backup.readBytes, backup.size)
			err = s.writeBackup(ctx, key, source, salvager, backup)
		}
		if err == nil {
			reply, err = backup.readChunk(request)
		}
		return float64(discardedBytes) + float64(len(reply.GetChunk()))
	})
	return reply, cmp.Or(rateError, err)
}

func (s *Server) writeBackup(
	ctx context.Context, key certificate.PublicKey, request *api.BackupRequest, salvager Salvager, backup *backupFile,
) (err error) {
	var source *state.State
	if id := (pinID{key, request.Height}); len(request.SalvagedBlocks) > 0 {
		source, err = salvager.SalvageState(ctx, request.SalvagedBlocks)
	} else if source, err = s.waitForSource(ctx, id, nil); err == nil {
		s.pinSource(id, nil, source)
	}
	if err != nil {
		return err
	}
	slotError := s.backupSlot.Run(ctx, key, func() { err = backup.write(s.config.DataDirectory, request, source) })
	if err = cmp.Or(slotError, err); err != nil {
		return fmt.Errorf("write the snapshot at height %d: %w", source.Height(), err)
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
