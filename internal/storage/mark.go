package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// A mark file has two slots in separate pages:
//
//	checksum (4) | format version (2) | value size (2) | sequence number (8) | value
//
// Store writes and syncs slot (sequence mod 2), so a torn write leaves the previous value in the other slot. It then
// copies the value to the other slot without a sync, so that later damage to one slot does not bring back an old value.
const (
	markVersion    = 1
	markHeaderSize = 16
	markSlotStride = 4096
)

// Mark is a small value that is replaced atomically and durably. It is not safe for concurrent use.
type Mark struct {
	path     string
	file     vfs.File
	sequence uint64
	value    []byte
	failure  error
}

// OpenMark opens the mark at path, and creates one with an empty value if the file is missing.
// The error matches ErrDamaged if neither slot is valid.
func OpenMark(fs vfs.FS, path string) (*Mark, error) {
	mark := &Mark{path: path}
	content, err := ReadFile(fs, path)
	if errors.Is(err, os.ErrNotExist) {
		content = make([]byte, markSlotStride+markHeaderSize+MaxMarkBytes)
		copy(content, mark.encodeSlot())
		err = WriteFile(fs, path, content)
	}
	if err != nil {
		return nil, err
	}
	if err := mark.decodeSlots(content); err != nil {
		return nil, fmt.Errorf("mark %s: %w", path, err)
	}
	if mark.file, err = fs.OpenReadWrite(path); err != nil {
		return nil, err
	}
	// The previous process may have ended before it synced the value, or the directory entry, that was just read.
	if err := errors.Join(mark.writeSlots(), SyncDirectory(fs, filepath.Dir(path))); err != nil {
		return nil, errors.Join(err, mark.Close())
	}
	return mark, nil
}

// Load returns the value, which is empty before the first Store. The caller must not modify it.
func (m *Mark) Load() []byte { return m.value }

// Store replaces the value, with one fdatasync. After one failed write or sync, every later Store fails.
func (m *Mark) Store(value []byte) error {
	if len(value) > MaxMarkBytes {
		return fmt.Errorf("mark value has %d bytes, limit %d", len(value), MaxMarkBytes)
	}
	if m.failure != nil {
		return m.failure
	}
	next := *m
	next.sequence, next.value = m.sequence+1, bytes.Clone(value)
	if err := next.writeSlots(); err != nil {
		m.failure = fmt.Errorf("mark %s: %w", m.path, err)
		return m.failure
	}
	*m = next
	return nil
}

// Close closes the file. It may be called repeatedly.
func (m *Mark) Close() error {
	file := m.file
	if file == nil {
		return nil
	}
	m.file, m.failure = nil, os.ErrClosed
	return file.Close()
}

func (m *Mark) writeSlots() error {
	slot, offset := m.encodeSlot(), int64(m.sequence%2)*markSlotStride
	if _, err := m.file.WriteAt(slot, offset); err != nil {
		return err
	}
	if err := m.file.SyncData(); err != nil {
		return err
	}
	_, err := m.file.WriteAt(slot, markSlotStride-offset)
	return err
}

func (m *Mark) encodeSlot() []byte {
	slot := make([]byte, 4, markHeaderSize+len(m.value))
	slot = binary.LittleEndian.AppendUint16(slot, markVersion)
	slot = binary.LittleEndian.AppendUint16(slot, uint16(len(m.value)))
	slot = binary.LittleEndian.AppendUint64(slot, m.sequence)
	slot = append(slot, m.value...)
	binary.LittleEndian.PutUint32(slot, computeChecksum(slot[4:]))
	return slot
}

// decodeSlots adopts the valid slot with the highest sequence number.
func (m *Mark) decodeSlots(content []byte) error {
	found := false
	for _, slot := range [][]byte{content, content[min(markSlotStride, len(content)):]} {
		if len(slot) < markHeaderSize {
			continue
		}
		size := markHeaderSize + int(binary.LittleEndian.Uint16(slot[6:]))
		if size > len(slot) || binary.LittleEndian.Uint32(slot) != computeChecksum(slot[4:size]) {
			continue
		}
		if version := binary.LittleEndian.Uint16(slot[4:]); version != markVersion {
			return fmt.Errorf("format version is %d, expected %d", version, markVersion)
		}
		if sequence := binary.LittleEndian.Uint64(slot[8:]); sequence >= m.sequence {
			m.sequence, m.value, found = sequence, slot[markHeaderSize:size], true
		}
	}
	if !found {
		return fmt.Errorf("%w: no valid slot", ErrDamaged)
	}
	return nil
}
