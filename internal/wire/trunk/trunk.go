// Package trunk multiplexes the streams of many workers on one connection, between a concentrator and its manager.
//
// The frames of all streams travel in batches, so that a heartbeat costs no system call, packet or goroutine of its own.
// No worker can hold up another one. A large message is divided into chunks, which the workers' keys send in turns and
// of which only a few are in flight. Each stream has a window, so the manager pauses one worker by withholding its
// credit, and never stops reading the connection.
package trunk

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// ErrEnded is the cause with which the streams of a trunk end when its connection has.
var ErrEnded = errors.New("the connection between the concentrator and its manager has ended")

// Quota divides the memory of large messages among the workers' keys. The trunks of a process share one.
type Quota = fairshare.Quota[certificate.PublicKey]

// NewQuota returns an unused Quota. monitor may be nil.
func NewQuota(monitor *fairshare.Monitor) *Quota {
	return fairshare.NewQuota[certificate.PublicKey](monitor.NewResource("trunk_bytes"), heldByteLimits)
}

// AcceptFunc returns the Handler of a stream that the concentrator has opened, or closes the stream and returns nil.
// It must not block.
type AcceptFunc func(stream *Stream, opening *streampb.StreamOpening) Handler

// Manager is what the manager's end of a trunk does for the concentrator. The functions run on the trunk's goroutine.
type Manager struct {
	Accept AcceptFunc
	// SignHandshake is transport.SignServerHandshake with the manager's key.
	SignHandshake func(transcriptHash []byte) ([]byte, error)
}

// Trunk is one end of a connection. It is safe for concurrent use.
type Trunk struct {
	connection transport.Stream
	quota      *Quota
	// batchSignal is notified for each frame, and urgentSignal for each urgent one.
	batchSignal, urgentSignal wait.Signal
	// silentIntervals counts the ticks of watchPeer since the last input.
	silentIntervals atomic.Int32
	// ended is closed when isEnded is set.
	ended chan struct{}

	mutex   sync.Mutex
	isEnded bool
	streams map[uint64]*Stream
	lastID  uint64
	// batch holds the frames that have not been passed to connection.
	batch transport.Encoded
	// chunks wait for chunksInFlight to fall below maxChunksInFlight.
	chunks         *fairshare.Queue[chunkOwner, *chunk]
	chunksInFlight int
	// signatures holds the channel of each call of SignHandshake in progress, by the number of its request.
	signatures      map[uint64]chan []byte
	lastSignRequest uint64
}

// New returns a trunk on connection, whose greeting is complete. It carries nothing before Run.
func New(connection transport.Stream, quota *Quota) *Trunk {
	return &Trunk{
		connection: connection, quota: quota, batchSignal: wait.NewSignal(), urgentSignal: wait.NewSignal(), streams: map[uint64]*Stream{},
		ended: make(chan struct{}), signatures: map[uint64]chan []byte{},
		chunks: fairshare.NewQueue[chunkOwner, *chunk](fairshare.Resource{}, chunkBytes),
	}
}

// Run carries the streams until ctx ends or the connection fails, and then ends them and closes the connection. manager
// is nil at the concentrator.
func (t *Trunk) Run(ctx context.Context, manager *Manager) error {
	var sender sync.WaitGroup
	defer sender.Wait()
	defer t.endStreams()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, t.connection.Close)
	sender.Go(func() { t.sendBatches(ctx) })
	sender.Go(func() { t.watchPeer(ctx) })
	var received transport.Encoded
	for {
		err := t.connection.Receive(&received)
		t.silentIntervals.Store(0)
		for batch := received.Data; err == nil && len(batch) > 0; {
			var next frame
			next, batch, err = parseFrame(batch)
			if err == nil {
				err = t.receiveFrame(next, manager)
			}
		}
		if err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
}

// watchPeer sends keepalives, and measures the silence of the other end. It counts ticks, so a pause of this process counts as one.
// Only the connection's idle timeout ends a silent trunk, because the restart of all streams would add to an overload.
func (t *Trunk) watchPeer(ctx context.Context) {
	for wait.Sleep(ctx, keepaliveInterval) == nil {
		t.silentIntervals.Add(1)
		t.addFrame(frame{kind: kindKeepalive})
	}
}

// Open starts a stream for the worker with key. The first message to handler is the manager's streampb.Welcome.
func (t *Trunk) Open(key certificate.PublicKey, channelBinding []byte, handler Handler) (*Stream, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isEnded {
		return nil, ErrEnded
	}
	t.lastID++
	opened := &Stream{trunk: t, id: t.lastID, key: key, handler: handler, creditSignal: wait.NewSignal()}
	t.streams[opened.id] = opened
	opening := &streampb.StreamOpening{WorkerKey: key[:], ChannelBinding: channelBinding}
	t.addFrameLocked(frame{kind: kindOpen, streamID: opened.id, body: api.Encode(opening)})
	return opened, nil
}

func (t *Trunk) receiveFrame(received frame, manager *Manager) error {
	switch received.kind {
	case kindOpen:
		return t.acceptStream(received, manager)
	case kindKeepalive:
		return nil
	case kindSignRequest:
		return t.serveSignRequest(received, manager)
	case kindSignature:
		t.deliverSignature(received)
		return nil
	case kindChunkReceipt:
		t.releaseChunk()
		return nil
	case kindChunk, kindLastChunk:
		t.addFrame(frame{kind: kindChunkReceipt})
	case kindClose, kindMessage, kindCredit:
	default:
		return fmt.Errorf("a frame has the unknown kind %d", received.kind)
	}
	t.mutex.Lock()
	stream := t.streams[received.streamID]
	t.mutex.Unlock()
	// Frames can be in flight when this end closes their stream.
	if stream != nil {
		stream.receiveFrame(received)
	}
	return nil
}

func (t *Trunk) acceptStream(received frame, manager *Manager) error {
	opening := &streampb.StreamOpening{}
	err := api.DecodeBounded(received.body, opening)
	if err != nil {
		return fmt.Errorf("decode the opening of stream %d: %w", received.streamID, err)
	}
	if manager == nil || received.streamID <= t.lastID || len(opening.WorkerKey) != len(certificate.PublicKey{}) {
		return fmt.Errorf("the opening of stream %d is invalid", received.streamID)
	}
	accepted := &Stream{trunk: t, id: received.streamID, key: certificate.PublicKey(opening.WorkerKey)}
	handler := manager.Accept(accepted, opening)

	t.mutex.Lock()
	t.lastID, accepted.handler = accepted.id, handler
	cause := accepted.endCause
	if cause == nil {
		t.streams[accepted.id] = accepted
	}
	t.mutex.Unlock()
	if cause != nil && handler != nil {
		handler.HandleEnd(cause)
	}
	return nil
}

func (t *Trunk) endStreams() {
	t.mutex.Lock()
	t.isEnded = true
	close(t.ended)
	streams := slices.Collect(maps.Values(t.streams))
	t.mutex.Unlock()
	for _, stream := range streams {
		stream.end(ErrEnded)
	}
	t.discardChunks()
}

func (t *Trunk) addFrame(added frame) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addFrameLocked(added)
}

func (t *Trunk) addFrameLocked(added frame) {
	t.batch.Data = append(added.appendHeader(t.batch.Data, len(added.body)), added.body...)
	t.scheduleBatchLocked(added.kind != kindCredit)
}
