package transport

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// sendQueue holds the messages that Send has accepted and the writer has not taken.
type sendQueue struct {
	// frames holds whole messages, which are written at once. It is nil if there are none.
	frames *buffer
	// fragmented holds, for each priority, a large message and the messages that have followed it.
	fragmented [priorityCount]fragmentQueue
}

type fragmentQueue struct {
	messages []*buffer
	// offset is how much of the first message has been taken.
	offset int
}

// addMessage queues the size bytes that encode writes.
func (q *sendQueue) addMessage(level priority, size int, encode func(body []byte) error) error {
	header := uint32(size)
	if level == priorityControl {
		header |= uint32(level) << framePriorityShift
	} else if waiting := &q.fragmented[level]; level != priorityUrgent && (size > maxUnfragmentedBytes || len(waiting.messages) > 0) {
		message := acquireBuffer(size)
		message.data = message.data[:size]
		if err := encode(message.data); err != nil {
			return err
		}
		waiting.messages = append(waiting.messages, message)
		return nil
	}
	if q.frames == nil {
		q.frames = acquireBuffer(max(frameHeaderSize+size, minFramesBufferBytes))
	}
	q.frames.ensureCapacity(len(q.frames.data) + frameHeaderSize + size)
	frames := binary.BigEndian.AppendUint32(q.frames.data, header)
	frames = append(frames, make([]byte, size)...)
	if err := encode(frames[len(frames)-size:]); err != nil {
		return err
	}
	q.frames.data = frames
	return nil
}

// dropRepetition removes the newest bulk message if an equal one is queued before it, and reports whether it did.
func (q *sendQueue) dropRepetition() bool {
	waiting := &q.fragmented[priorityBulk]
	lastIndex := len(waiting.messages) - 1
	newest := waiting.messages[lastIndex]
	if !slices.ContainsFunc(waiting.messages[:lastIndex], func(earlier *buffer) bool { return bytes.Equal(earlier.data, newest.data) }) {
		return false
	}
	waiting.messages = slices.Delete(waiting.messages, lastIndex, lastIndex+1)
	newest.release()
	return true
}

// takeFrames removes and returns the whole messages, or nil.
func (q *sendQueue) takeFrames() *buffer {
	frames := q.frames
	q.frames = nil
	return frames
}

// findFragmented returns the highest priority that has fragments to send, or -1.
func (q *sendQueue) findFragmented() int {
	return slices.IndexFunc(q.fragmented[:], func(waiting fragmentQueue) bool { return len(waiting.messages) > 0 })
}

// takeFragments removes about maxBytes of the fragmented messages, and returns them as frames. releasedBytes is the
// size, as whole frames, of the messages that it has finished.
func (q *sendQueue) takeFragments(maxBytes int) (frames *buffer, releasedBytes int) {
	frames = acquireBuffer(maxBytes + frameHeaderSize)
	for level := q.findFragmented(); level >= 0 && len(frames.data) < maxBytes; level = q.findFragmented() {
		waiting := &q.fragmented[level]
		message := waiting.messages[0]
		end := min(len(message.data), waiting.offset+maxBytes-len(frames.data))
		frames.data = appendFragment(frames.data, priority(level), message.data[waiting.offset:end], end == len(message.data))
		if waiting.offset = end; end == len(message.data) {
			releasedBytes += frameHeaderSize + end
			message.release()
			waiting.messages[0], waiting.messages, waiting.offset = nil, waiting.messages[1:], 0
		}
	}
	return frames, releasedBytes
}
