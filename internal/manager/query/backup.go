package query

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// backupStream serves the snapshot of one backup. It encodes each chunk on demand from the
// immutable state, so a backup needs no disk space.
type backupStream struct {
	// state is nil while the stream is closed.
	state *state.State
	// source is the request without its offset.
	source *api.BackupRequest
	size   uint64
	digest []byte
	usedAt time.Time
	// readBytes is the size of the chunks that have been read.
	readBytes uint64
	// reader is nil, or returns the snapshot from offset on.
	reader *io.PipeReader
	offset uint64
}

// keyBackups holds the streams of one key.
type keyBackups struct {
	mutex   sync.Mutex
	streams [maxKeyBackups]backupStream
}

// closeIfIdle closes the streams that no request has used for idleTimeout. It does not wait for a running request.
func (k *keyBackups) closeIfIdle(idleTimeout time.Duration) {
	if !k.mutex.TryLock() {
		return
	}
	defer k.mutex.Unlock()
	for index := range k.streams {
		if stream := &k.streams[index]; time.Since(stream.usedAt) >= idleTimeout {
			stream.close()
		}
	}
}

// selectStream returns the stream of source that is closest before the offset of request, or else the least recently used one.
func (k *keyBackups) selectStream(source, request *api.BackupRequest) (selected *backupStream, isOpen bool) {
	oldest := &k.streams[0]
	for index := range k.streams {
		stream := &k.streams[index]
		canServe := stream.state != nil && stream.source.EqualVT(source) && (request.DigestOnly || stream.offset <= request.Offset)
		if canServe && (selected == nil || stream.offset > selected.offset) {
			selected = stream
		}
		if stream.usedAt.Before(oldest.usedAt) {
			oldest = stream
		}
	}
	return cmp.Or(selected, oldest), selected != nil
}

// copyStream returns a new stream at the start of the snapshot of source, if one is open.
func (k *keyBackups) copyStream(source *api.BackupRequest) (backupStream, bool) {
	for _, stream := range k.streams {
		if stream.state != nil && stream.source.EqualVT(source) {
			// The copy has cost no digest, so discarding it is not charged.
			return backupStream{state: stream.state, source: source, size: stream.size, digest: stream.digest, readBytes: stream.size}, true
		}
	}
	return backupStream{}, false
}

func (b *backupStream) close() {
	b.stopEncoder()
	b.state, b.size, b.readBytes, b.offset = nil, 0, 0, 0
}

func (b *backupStream) stopEncoder() {
	if b.reader != nil {
		b.reader.Close()
		b.reader = nil
	}
}

func (b *backupStream) restartEncoder() {
	b.stopEncoder()
	reader, writer := io.Pipe()
	b.reader, b.offset = reader, 0
	go func(source *state.State) { writer.CloseWithError(source.WriteSnapshot(writer)) }(b.state)
}

// open computes the size and the digest of the snapshot of source.
func (b *backupStream) open(request *api.BackupRequest, source *state.State) error {
	b.close()
	b.state, b.source = source, request
	b.restartEncoder()
	hasher := sha256.New()
	size, err := io.Copy(hasher, b.reader)
	if err != nil {
		b.close()
		return err
	}
	b.stopEncoder()
	b.size, b.digest = uint64(size), hasher.Sum(nil)
	return nil
}

// Salvager provides the blocks that may have committed although this manager has no certificate for them.
type Salvager interface {
	GetVotes(ctx context.Context) (*api.ManagerVotes, error)
	// SalvageState returns the state that api.BackupRequest.SalvagedBlocks describes.
	SalvageState(ctx context.Context, blocks []*api.VotedBlock) (*state.State, error)
}

// ServeBackup returns a chunk of the snapshot that request names, or the latest certificate and votes if it names none.
// Each key has its own streams, so no key can interrupt the backup of another.
func (s *Server) ServeBackup(
	ctx context.Context, key certificate.PublicKey, request *api.BackupRequest, salvager Salvager,
) (reply *api.BackupReply, err error) {
	if request.Height == 0 && len(request.SalvagedBlocks) == 0 {
		votes, err := salvager.GetVotes(ctx)
		return &api.BackupReply{Certificate: s.config.States.GetLatest().Certificate, Votes: votes}, err
	}
	source := &api.BackupRequest{Height: request.Height, SalvagedBlocks: request.SalvagedBlocks}
	stored, _ := s.backups.LoadOrStore(key, &keyBackups{})
	backups := stored.(*keyBackups)
	rateError := s.backupBytes.Run(ctx, key, func() float64 {
		backups.mutex.Lock()
		defer backups.mutex.Unlock()
		var discardedBytes, skippedBytes uint64
		backup, isOpen := backups.selectStream(source, request)
		if !isOpen {
			// A key that keeps changing the height pays for the snapshots that it has not read.
			discardedBytes = backup.size - min(backup.readBytes, backup.size)
			if copied, found := backups.copyStream(source); found {
				backup.close()
				*backup = copied
			} else {
				err = s.writeBackup(ctx, key, source, salvager, backup)
			}
		}
		if err == nil {
			reply, skippedBytes, err = backup.readChunk(request)
		}
		return float64(discardedBytes+skippedBytes) + float64(len(reply.GetChunk()))
	})
	return reply, cmp.Or(rateError, err)
}

func (s *Server) writeBackup(
	ctx context.Context, key certificate.PublicKey, request *api.BackupRequest, salvager Salvager, backup *backupStream,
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
	slotError := s.backupSlot.Run(ctx, key, func() { err = backup.open(request, source) })
	if err = cmp.Or(slotError, err); err != nil {
		return fmt.Errorf("write the snapshot at height %d: %w", source.Height(), err)
	}
	return nil
}

// readChunk also returns how many bytes it had to encode to reach the offset of request.
func (b *backupStream) readChunk(request *api.BackupRequest) (reply *api.BackupReply, skippedBytes uint64, err error) {
	b.usedAt = time.Now()
	reply = &api.BackupReply{Digest: b.digest, Size: b.size}
	if request.DigestOnly {
		return reply, 0, nil
	}
	if request.Offset > b.size {
		return nil, 0, fmt.Errorf("offset %d is beyond the snapshot's %d bytes", request.Offset, b.size)
	}
	if b.reader == nil {
		b.restartEncoder()
	}
	reply.Chunk, skippedBytes = make([]byte, min(backupChunkBytes, b.size-request.Offset)), request.Offset-b.offset
	if _, err = io.CopyN(io.Discard, b.reader, int64(skippedBytes)); err == nil {
		_, err = io.ReadFull(b.reader, reply.Chunk)
	}
	if err != nil {
		b.stopEncoder()
		return nil, skippedBytes, fmt.Errorf("read the snapshot at offset %d: %w", request.Offset, err)
	}
	b.offset = request.Offset + uint64(len(reply.Chunk))
	b.readBytes += uint64(len(reply.Chunk))
	return reply, skippedBytes, nil
}

func (s *Server) closeIdleBackups(idleTimeout time.Duration) {
	for _, backup := range s.backups.Range {
		backup.(*keyBackups).closeIfIdle(idleTimeout)
	}
}

// Close releases the states of backups. No request may be running.
func (s *Server) Close() { s.closeIdleBackups(0) }
