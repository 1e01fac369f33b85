package transport

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

// wire carries frames on a TLS connection. It reads only inside readMessage, so TCP flow control is the only receive buffer.
type wire struct {
	connection *tls.Conn
	socket     *socket
	budget     *streamBudget
	// incompleteBytes is charged to budget for the messages that have begun to arrive.
	incompleteBytes atomic.Int64
	// lastMessageBytes stays charged to budget until the next read, because the handler holds the decoded message.
	lastMessageBytes atomic.Int64

	// laneWriter replaces connection for writes while it is set.
	laneWriter atomic.Pointer[laneWriter]

	readMutex sync.Mutex
	// source is connection or laneReader.
	source     io.Reader
	laneReader *laneReader
	// expectLanes is nil unless the peer may open lanes.
	expectLanes       func(laneToken) *laneReader
	laneAnnouncements *rate.Limiter
	isDraining        bool
	// overheadFrames counts keepalives, control frames and tiny fragments since the last message.
	overheadFrames framePacer
	header         [frameHeaderSize]byte
	incomplete     [priorityCount]*buffer
}

func newWire(connection *tls.Conn, budget *streamBudget) *wire {
	return &wire{connection: connection, source: recordReader{connection}, socket: connection.NetConn().(*socket), budget: budget}
}

// writeFrames sends whole frames, and takes ownership of the buffer.
func (w *wire) writeFrames(frames *buffer) error {
	defer frames.release()
	lanes := w.laneWriter.Load()
	if lanes == nil {
		return w.writeToConnection(frames.data)
	}
	err := lanes.write(frames.data)
	if err != nil {
		w.abort()
	}
	return err
}

// writeToConnection blocks until the kernel has accepted data. Its chunks bound the socket's backlog.
func (w *wire) writeToConnection(data []byte) error {
	for chunk := range slices.Chunk(data, maxWriteChunkBytes) {
		_, err := w.connection.Write(chunk)
		if err == nil {
			err = w.socket.flushBacklog()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// switchWrites continues the outgoing bytes on next, or on the connection if next is nil.
func (w *wire) switchWrites(next *laneWriter) {
	if previous := w.laneWriter.Load(); previous != nil {
		_ = w.writeFrames(&buffer{appendFragment(nil, priorityControl, nil, true)})
		previous.close()
		w.laneWriter.Store(nil)
	}
	if next != nil {
		_ = w.writeFrames(&buffer{appendFragment(nil, priorityControl, nil, true)})
		w.laneWriter.Store(next)
		// A concurrent abort may have missed next.
		select {
		case <-w.socket.closed:
			next.close()
		default:
		}
	}
}

// readStatistics describes lanes, or the connection if lanes is nil.
func (w *wire) readStatistics(lanes *laneWriter) (pathStatistics, bool) {
	if lanes != nil {
		return lanes.readStatistics()
	}
	return w.socket.readStatistics()
}

// readMessage returns the next encoded message other than a keepalive. The caller releases the buffer.
func (w *wire) readMessage(maxBytes int) (*buffer, error) {
	w.readMutex.Lock()
	defer w.readMutex.Unlock()
	if w.isDraining {
		return nil, ErrClosed
	}
	w.releaseLastMessage()
	for {
		message, err := w.readFrame(maxBytes)
		switch {
		case err != nil:
			return nil, err
		case message == nil:
		case bytes.Equal(message.data, keepaliveMessage):
			message.release()
			w.releaseLastMessage()
			w.overheadFrames.countFrame(maxOverheadFrames)
		default:
			w.overheadFrames.frameCount = 0
			return message, nil
		}
	}
}

// readFrame returns the message that the next frame completes, or nil.
func (w *wire) readFrame(maxBytes int) (*buffer, error) {
	if _, err := io.ReadFull(w.source, w.header[:]); err != nil {
		return nil, err
	}
	header := binary.BigEndian.Uint32(w.header[:])
	level, size := priority(header>>framePriorityShift), int(header&frameSizeMask)
	// The first message precedes authorization, and is read with a smaller limit.
	if level == priorityControl && size <= len(laneToken{}) && maxBytes > maxFirstMessageBytes {
		body := make([]byte, size)
		if _, err := io.ReadFull(w.source, body); err != nil {
			return nil, err
		}
		w.overheadFrames.countFrame(maxOverheadFrames)
		return nil, w.applyControl(body)
	}
	if isFragment := header > frameSizeMask; isFragment && (level == priorityUrgent || level >= priorityCount) {
		return nil, fmt.Errorf("receive: frame header %#x is invalid", header)
	}
	message := w.incomplete[level]
	if message == nil {
		message = acquireBuffer(min(size, minBufferGrowthBytes))
	}
	offset := len(message.data)
	if err := checkMessageSize(offset+size, maxBytes); err != nil {
		return nil, err
	}
	if err := w.budget.reserveBytes(size); err != nil {
		return nil, fmt.Errorf("receive: %w", err)
	}
	w.incompleteBytes.Add(int64(size))
	err := w.readBody(message, size)
	if err != nil {
		return nil, err
	}
	if header&frameIncompleteBit != 0 {
		if size < minFragmentBytes/2 {
			w.overheadFrames.countFrame(maxOverheadFrames)
		}
		w.incomplete[level] = message
		return nil, nil
	}
	w.incomplete[level] = nil
	w.incompleteBytes.Add(-int64(len(message.data)))
	w.lastMessageBytes.Store(int64(len(message.data)))
	return message, nil
}

// readBody appends size bytes to message. The buffer grows with what has arrived, so a header alone allocates little.
func (w *wire) readBody(message *buffer, size int) error {
	for end := len(message.data) + size; len(message.data) < end; {
		offset := len(message.data)
		count := min(end-offset, max(cap(message.data)-offset, bufferGrowthFactor*offset, minBufferGrowthBytes))
		message.ensureCapacity(offset + count)
		message.data = message.data[:offset+count]
		_, err := io.ReadFull(w.source, message.data[offset:])
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *wire) releaseLastMessage() { w.budget.releaseBytes(int(w.lastMessageBytes.Swap(0))) }

// releaseReceivedBytes returns to the budget all that reads have reserved.
func (w *wire) releaseReceivedBytes() {
	w.releaseLastMessage()
	w.budget.releaseBytes(int(w.incompleteBytes.Swap(0)))
}

// interruptReads makes the current readMessage and all later ones fail.
func (w *wire) interruptReads() { w.socket.interruptReads() }

// finishWrites discards input until the peer closes. Closing a socket with unread input would reset the connection,
// and drop what the kernel has not yet delivered.
func (w *wire) finishWrites() {
	w.switchWrites(nil)
	if w.connection.CloseWrite() != nil {
		return
	}
	// CloseWrite leaves an expired write deadline.
	if w.socket.SetWriteDeadline(time.Time{}) != nil || w.socket.flushBacklog() != nil {
		return
	}
	w.readMutex.Lock()
	w.isDraining = true
	w.readMutex.Unlock()
	w.socket.resumeReads()
	_, _ = io.Copy(io.Discard, recordReader{w.connection})
}

// abort closes the connection without blocking. It may be called repeatedly.
func (w *wire) abort() {
	_ = w.socket.Close()
	if lanes := w.laneWriter.Load(); lanes != nil {
		lanes.close()
	}
}
