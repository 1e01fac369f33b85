package table

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/quorate/quorate/api"
)

// Writer writes a snapshot as a sequence of varints and length-prefixed records. Flush returns the first failure.
type Writer struct {
	output *bufio.Writer
	buffer []byte
}

// NewWriter returns a buffered Writer to output.
func NewWriter(output io.Writer) *Writer { return &Writer{output: bufio.NewWriterSize(output, 64<<10)} }

// write ignores the error, because bufio.Writer keeps it for Flush.
func (w *Writer) write(data []byte) { _, _ = w.output.Write(data) }

// WriteUint writes a number.
func (w *Writer) WriteUint(value uint64) {
	w.write(binary.AppendUvarint(w.output.AvailableBuffer(), value))
}

// WriteBytes writes a record.
func (w *Writer) WriteBytes(record []byte) {
	w.WriteUint(uint64(len(record)))
	w.write(record)
}

// WriteMessage writes the encoding of message as a record.
func (w *Writer) WriteMessage(message api.Message) {
	w.buffer = api.AppendEncoded(w.buffer[:0], message)
	w.WriteBytes(w.buffer)
}

// Flush writes the buffered data, and returns the first failure of any write.
func (w *Writer) Flush() error { return w.output.Flush() }

// Reader reads what a Writer wrote. After a failure all reads return zero values, and Err returns the failure.
type Reader struct {
	input  *bufio.Reader
	buffer []byte
	err    error
}

// NewReader returns a buffered Reader of input.
func NewReader(input io.Reader) *Reader { return &Reader{input: bufio.NewReaderSize(input, 64<<10)} }

// Err returns the first failure.
func (r *Reader) Err() error { return r.err }

// Fail records err, unless it is nil or an earlier failure is recorded.
func (r *Reader) Fail(err error) {
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	if r.err == nil && err != nil {
		r.err = fmt.Errorf("read snapshot: %w", err)
	}
}

// ReadUint reads a number.
func (r *Reader) ReadUint() uint64 {
	if r.err != nil {
		return 0
	}
	value, err := binary.ReadUvarint(r.input)
	if r.Fail(err); err != nil {
		return 0
	}
	return value
}

// Records reads a count and iterates that many times, or until a read fails.
func (r *Reader) Records() iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for index := range r.ReadUint() {
			if r.err != nil || !yield(index) {
				return
			}
		}
	}
}

// ReadBytes reads a record. The result is valid until the next read.
func (r *Reader) ReadBytes() []byte {
	size := r.ReadUint()
	if size > MaxRecordBytes {
		r.Fail(fmt.Errorf("record has %d bytes, the limit is %d", size, MaxRecordBytes))
	}
	if r.err != nil {
		return nil
	}
	r.buffer = append(r.buffer[:0], make([]byte, size)...)
	_, err := io.ReadFull(r.input, r.buffer)
	if r.Fail(err); err != nil {
		return nil
	}
	return r.buffer
}

// ReadMessage decodes a record into message.
func (r *Reader) ReadMessage(message api.Message) {
	if record := r.ReadBytes(); r.err == nil {
		r.Fail(message.UnmarshalVT(record))
	}
}

// Finish returns the first failure, or an error if input continues after the last record.
func (r *Reader) Finish() error {
	if r.err == nil {
		if _, err := r.input.ReadByte(); err == nil {
			r.Fail(errors.New("data follows the last record"))
		} else if !errors.Is(err, io.EOF) {
			r.Fail(err)
		}
	}
	return r.err
}
