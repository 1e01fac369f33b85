package transport

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/panics"
)

// laneReader is the receiving end of a set of lanes.
type laneReader struct {
	idleTimeout time.Duration
	idleTimer   *time.Timer
	// ctx ends, with the reason, when the reader has failed or is no longer needed.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// decoded[readOffset:] is what Read returns next.
	decoded    []byte
	readOffset int

	mutex sync.Mutex
	// Read waits on groupCompleted. A lane that is maxPendingGroups ahead waits on groupTaken.
	groupCompleted, groupTaken sync.Cond
	// groups is a ring that starts at nextSequence.
	groups                   [maxPendingGroups]shardGroup
	nextSequence             uint32
	joinedCount, failedCount int
}

func newLaneReader(ctx context.Context, idleTimeout time.Duration) *laneReader {
	r := &laneReader{idleTimeout: idleTimeout}
	r.groupCompleted.L, r.groupTaken.L = &r.mutex, &r.mutex
	r.ctx, r.cancel = context.WithCancelCause(ctx)
	r.idleTimer = time.AfterFunc(idleTimeout, func() {
		r.cancel(fmt.Errorf("no data on the lanes for %s: %w", idleTimeout, os.ErrDeadlineExceeded))
	})
	r.idleTimer.Stop()
	context.AfterFunc(r.ctx, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.groupCompleted.Broadcast()
		r.groupTaken.Broadcast()
	})
	return r
}

// Read returns the bytes that were given to laneWriter.write, in order.
func (r *laneReader) Read(buffer []byte) (int, error) {
	if r.readOffset == len(r.decoded) {
		group, err := r.takeGroup()
		if err != nil {
			return 0, err
		}
		r.readOffset = 0
		if r.decoded, err = group.decode(r.decoded[:0]); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, r.decoded[r.readOffset:])
	r.readOffset += count
	return count, nil
}

func (r *laneReader) takeGroup() (shardGroup, error) {
	r.idleTimer.Reset(r.idleTimeout)
	defer r.idleTimer.Stop()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	next := &r.groups[r.nextSequence%maxPendingGroups]
	for !next.isComplete() {
		if r.ctx.Err() != nil {
			return shardGroup{}, context.Cause(r.ctx)
		}
		r.groupCompleted.Wait()
	}
	group := *next
	*next = shardGroup{}
	r.nextSequence++
	r.groupTaken.Broadcast()
	return group, nil
}

func (r *laneReader) addShard(message []byte) error {
	header, shard, err := parseShard(message)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// Each lane carries rising sequence numbers, so the next group never waits behind this shard.
	for int32(header.sequence-r.nextSequence) >= maxPendingGroups {
		if r.ctx.Err() != nil {
			return context.Cause(r.ctx)
		}
		r.groupTaken.Wait()
	}
	if int32(header.sequence-r.nextSequence) < 0 {
		return nil
	}
	group := &r.groups[header.sequence%maxPendingGroups]
	if err = group.addShard(header, shard); header.sequence == r.nextSequence && group.isComplete() {
		r.groupCompleted.Signal()
	}
	return err
}

// serveLane confirms lane to its dialer, and reads it until it or the reader ends.
func (r *laneReader) serveLane(lane *wire) {
	r.mutex.Lock()
	isFull := r.joinedCount == laneCount
	if !isFull {
		r.joinedCount++
	}
	r.mutex.Unlock()
	if isFull {
		return
	}
	defer context.AfterFunc(r.ctx, lane.abort)()
	// One lane may stay unused. idleTimer watches them all together.
	lane.socket.idleTimeout = laneIdleTimeout
	_, err := lane.connection.Write(make([]byte, frameHeaderSize))
	for shards := (framePacer{}); err == nil; shards.countFrame(maxLaneShards) {
		err = r.readShard(lane)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The other lanes may still hold the last groups.
	if r.failedCount++; r.failedCount == r.joinedCount {
		r.cancel(err)
	}
}

// readShard adds the next shard of lane. An invalid shard fails the whole reader.
func (r *laneReader) readShard(lane *wire) (err error) {
	defer panics.Recover(&err)
	message, err := lane.readMessage(shardHeaderSize + maxShardBytes)
	if err != nil {
		return err
	}
	defer message.release()
	err = r.addShard(message.data)
	if err != nil {
		r.cancel(err)
	}
	return err
}

// laneToken is a random value with which a dialer names one set of lanes.
type laneToken [16]byte

type laneKey struct {
	peerKey certificate.PublicKey
	token   laneToken
}

// expectLanes returns the reader for the lanes that will present key. It ends with ctx.
func (s *server) expectLanes(ctx context.Context, key laneKey) *laneReader {
	reader := newLaneReader(ctx, s.limits.idleTimeout)
	s.laneReaders.Store(key, reader)
	context.AfterFunc(reader.ctx, func() { s.laneReaders.CompareAndDelete(key, reader) })
	return reader
}

// acceptLane serves a lane if an authorized stream of the same key has announced its token.
func (s *server) acceptLane(lane *wire, peerKey certificate.PublicKey, releaseSlot func()) {
	message, err := lane.readMessage(len(laneToken{}))
	if err != nil || len(message.data) != len(laneToken{}) {
		return
	}
	// A lost packet can delay the announcement. Admission closes the lane if none comes.
	for {
		if reader, found := s.laneReaders.Load(laneKey{peerKey, laneToken(message.data)}); found {
			releaseSlot()
			reader.(*laneReader).serveLane(lane)
			return
		}
		if arrivals, found := s.awaitedLanes.Load(laneKey{peerKey, laneToken(message.data)}); found {
			passLaneToWriter(lane, arrivals.(chan *wire), releaseSlot)
			return
		}
		select {
		case <-lane.socket.closed:
			return
		case <-time.After(maxPollDelay):
		}
	}
}

// applyControl handles the body of a control frame. It requires w.readMutex.
func (w *wire) applyControl(body []byte) error {
	isOnLanes := w.laneReader != nil && w.source == w.laneReader
	switch {
	case len(body) == len(laneToken{}) && w.expectLanes != nil && !isOnLanes:
		if w.laneReader != nil {
			w.laneReader.cancel(ErrClosed)
		}
		if !w.laneAnnouncements.Allow() {
			return errors.New("receive: the peer announces lanes too often")
		}
		w.laneReader = w.expectLanes(laneToken(body))
	case len(body) == 0 && isOnLanes:
		w.laneReader.cancel(ErrClosed)
		w.source, w.laneReader = recordReader{w.connection}, nil
	case len(body) == 0 && w.laneReader != nil:
		w.source = w.laneReader
	default:
		return fmt.Errorf("receive: unexpected control frame of %d bytes", len(body))
	}
	return nil
}
