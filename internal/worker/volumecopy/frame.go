package volumecopy

import (
	"encoding/binary"
	"fmt"
	"io"
	"sync"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A frame is the lengths of its header and its data, as 32-bit big-endian numbers, followed by both.
const framePrefixBytes = 8

// Stream is an authenticated connection to the other worker. Its owner interrupts a transfer by closing it.
type Stream interface {
	io.ReadWriter
	// Flush sends what Write has buffered.
	Flush() error
}

// frameStream reads frames on one goroutine, and writes them on any.
type frameStream struct {
	stream     Stream
	writeMutex sync.Mutex
	// writtenBytes is guarded by writeMutex.
	writtenBytes int64
}

func wrapConnectionError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrConnection, err)
}

func (f *frameStream) writeFrame(frame *workerpb.TransferFrame, data []byte) error {
	header := api.AppendEncoded(make([]byte, framePrefixBytes), frame)
	binary.BigEndian.PutUint32(header, uint32(len(header)-framePrefixBytes))
	binary.BigEndian.PutUint32(header[4:], uint32(len(data)))
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.writtenBytes += int64(len(header) + len(data))
	for _, part := range [...][]byte{header, data} {
		if len(part) == 0 {
			continue
		}
		if _, err := f.stream.Write(part); err != nil {
			return wrapConnectionError(err)
		}
	}
	return wrapConnectionError(f.stream.Flush())
}

func (f *frameStream) writeStep(step workerpb.TransferStep) error {
	return f.writeFrame(&workerpb.TransferFrame{Step: step}, nil)
}

// readFrame returns the frame's data as a prefix of buffer.
func (f *frameStream) readFrame(buffer []byte) (*workerpb.TransferFrame, []byte, error) {
	var prefix [framePrefixBytes]byte
	if _, err := io.ReadFull(f.stream, prefix[:]); err != nil {
		return nil, nil, wrapConnectionError(err)
	}
	headerBytes, dataBytes := int(binary.BigEndian.Uint32(prefix[:])), int(binary.BigEndian.Uint32(prefix[4:]))
	if headerBytes > maxHeaderBytes || dataBytes > len(buffer) {
		return nil, nil, fmt.Errorf("the peer sent a frame of %d and %d bytes, limits %d and %d", headerBytes, dataBytes, maxHeaderBytes, len(buffer))
	}
	header, frame := make([]byte, headerBytes), &workerpb.TransferFrame{}
	for _, part := range [...][]byte{header, buffer[:dataBytes]} {
		if _, err := io.ReadFull(f.stream, part); err != nil {
			return nil, nil, wrapConnectionError(err)
		}
	}
	if err := frame.UnmarshalVT(header); err != nil {
		return nil, nil, fmt.Errorf("the peer sent an invalid frame: %w", err)
	}
	return frame, buffer[:dataBytes], nil
}

// WriteRequest tells the target which copy of which move the source sends on stream.
func WriteRequest(stream Stream, moveID, copyID uint64) error {
	return (&frameStream{stream: stream}).writeFrame(&workerpb.TransferFrame{Step: workerpb.TransferStep_TRANSFER_STEP_OPEN, MoveId: moveID, CopyId: copyID}, nil)
}

// ReadRequest returns the arguments of the source's WriteRequest.
func ReadRequest(stream Stream) (moveID, copyID uint64, _ error) {
	frame, _, err := (&frameStream{stream: stream}).readFrame(nil)
	if err == nil && frame.Step != workerpb.TransferStep_TRANSFER_STEP_OPEN {
		err = fmt.Errorf("the first frame has the step %v, expected OPEN", frame.Step)
	}
	return frame.GetMoveId(), frame.GetCopyId(), err
}

// batch collects the entries of frames with one step, on one goroutine.
type batch struct {
	frames      *frameStream
	step        workerpb.TransferStep
	entries     []*workerpb.TransferEntry
	headerBytes int
	// data is a prefix of buffer, which is nil until it is needed.
	buffer *[maxDataBytes]byte
	data   []byte
}

// sendBatch sends all entries that fill adds to a batch with step.
func (f *frameStream) sendBatch(step workerpb.TransferStep, fill func(*batch) error) error {
	b := &batch{frames: f, step: step}
	err := fill(b)
	if err == nil {
		err = b.flushEntries()
	}
	if b.buffer != nil {
		dataBuffers.Put(b.buffer)
	}
	return err
}

// getSpace returns the length bytes after b.data. An entry may take up to maxSmallFileBlocks.
func (b *batch) getSpace(length int) []byte {
	if b.buffer == nil {
		b.buffer = getDataBuffer()
		b.data = b.buffer[:0]
	}
	return b.data[len(b.data) : len(b.data)+length]
}

// addEntry follows the addition of the entry's data.
func (b *batch) addEntry(entry *workerpb.TransferEntry) error {
	b.entries, b.headerBytes = append(b.entries, entry), b.headerBytes+entry.SizeVT()
	if b.headerBytes < flushHeaderBytes && len(b.data) < flushDataBytes {
		return nil
	}
	return b.flushEntries()
}

func (b *batch) flushEntries() error {
	if len(b.entries) == 0 {
		return nil
	}
	err := b.frames.writeFrame(&workerpb.TransferFrame{Step: b.step, Entries: b.entries}, b.data)
	b.entries, b.headerBytes, b.data = b.entries[:0], 0, b.data[:0]
	return err
}

// The steps, by shorter names.
const (
	stepParallel = workerpb.TransferStep_TRANSFER_STEP_PARALLEL
	stepOrdered  = workerpb.TransferStep_TRANSFER_STEP_ORDERED
	stepBarrier  = workerpb.TransferStep_TRANSFER_STEP_BARRIER
	stepSync     = workerpb.TransferStep_TRANSFER_STEP_SYNC
	stepFinish   = workerpb.TransferStep_TRANSFER_STEP_FINISH
	stepManifest = workerpb.TransferStep_TRANSFER_STEP_MANIFEST
)
