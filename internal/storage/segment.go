package storage

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// A segment file is a header, frames, and then zeros. Integers are little-endian, checksums CRC-32C.
//
//	header: magic (8) | segment number (8) | salt (8) | end offset of the previous segment (4) | checksum (4)
//	frame:  salt (8) | synced offset (4) | record size (4) | record checksum (4) | frame checksum (4) | record
//
// The synced offset states how much of the segment was durable when the frame was written. An invalid frame is
// therefore damage if any later frame has a synced offset beyond it, and a torn tail otherwise. The random salt
// lets recovery find those later frames, and keeps a record's content from imitating one.
//
// A frame with record size 0 is a sync marker. Sync leaves one after the last record, where the next Append
// overwrites it, so that damage to the last synced records is detected too.
const (
	segmentMagic      = "QRTLOG\x00\x01" // The last byte is the format version.
	segmentSuffix     = ".log"
	segmentHeaderSize = 32
	frameHeaderSize   = 24
)

type segmentHeader struct {
	number      uint64
	salt        [8]byte
	previousEnd uint32
}

type segment struct {
	segmentHeader
	file vfs.File
}

type frame struct {
	syncedOffset, recordSize, recordChecksum uint32
}

func formatSegmentName(number uint64) string { return fmt.Sprintf("%016x%s", number, segmentSuffix) }

func parseSegmentName(name string) (uint64, bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, segmentSuffix), 16, 64)
	return number, err == nil && name == formatSegmentName(number)
}

// createSegment creates the file atomically, so that an invalid header always means damage.
func createSegment(fs vfs.FS, directory string, number uint64, previousEnd uint32) (*segment, error) {
	header := segmentHeader{number: number, previousEnd: previousEnd}
	rand.Read(header.salt[:])
	path := filepath.Join(directory, formatSegmentName(number))
	if err := WriteFile(fs, path, header.encode()); err != nil {
		return nil, err
	}
	file, err := fs.OpenReadWrite(path)
	if err != nil {
		return nil, err
	}
	return &segment{header, file}, nil
}

func (h *segmentHeader) encode() []byte {
	encoded := binary.LittleEndian.AppendUint64([]byte(segmentMagic), h.number)
	encoded = append(encoded, h.salt[:]...)
	encoded = binary.LittleEndian.AppendUint32(encoded, h.previousEnd)
	return binary.LittleEndian.AppendUint32(encoded, computeChecksum(encoded))
}

func decodeSegmentHeader(content []byte, number uint64) (segmentHeader, error) {
	if len(content) < segmentHeaderSize || binary.LittleEndian.Uint32(content[28:]) != computeChecksum(content[:28]) {
		return segmentHeader{}, fmt.Errorf("%w: invalid segment header", ErrDamaged)
	}
	// An intact header of another version is not damage: the caller must not discard that log.
	if magic := string(content[:8]); magic != segmentMagic {
		return segmentHeader{}, fmt.Errorf("segment has format %q, expected %q", magic, segmentMagic)
	}
	if stored := binary.LittleEndian.Uint64(content[8:]); stored != number {
		return segmentHeader{}, fmt.Errorf("%w: header has segment number %d, expected %d", ErrDamaged, stored, number)
	}
	return segmentHeader{number, [8]byte(content[16:]), binary.LittleEndian.Uint32(content[24:])}, nil
}

func (h *segmentHeader) appendFrame(buffer []byte, syncedOffset uint32, record []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, h.salt[:]...)
	buffer = binary.LittleEndian.AppendUint32(buffer, syncedOffset)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(record)))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(record))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
	return append(buffer, record...)
}

// decodeFrame decodes the frame header at the start of data.
func (h *segmentHeader) decodeFrame(data []byte) (frame, bool) {
	if len(data) < frameHeaderSize || [8]byte(data) != h.salt ||
		binary.LittleEndian.Uint32(data[20:]) != computeChecksum(data[:20]) {
		return frame{}, false
	}
	decoded := frame{
		syncedOffset:   binary.LittleEndian.Uint32(data[8:]),
		recordSize:     binary.LittleEndian.Uint32(data[12:]),
		recordChecksum: binary.LittleEndian.Uint32(data[16:]),
	}
	return decoded, decoded.recordSize <= maxJournalFileBytes
}

// segmentScan describes the valid prefix of a segment.
type segmentScan struct {
	// end is the offset after the last valid record.
	end uint32
	// syncedOffset is the highest synced offset of any frame, those past end included.
	syncedOffset uint32
}

// scanRecords passes the records of the valid prefix of content to replay.
func (h *segmentHeader) scanRecords(content []byte, replay func(Position, []byte) error) (segmentScan, error) {
	scan := segmentScan{end: segmentHeaderSize, syncedOffset: segmentHeaderSize}
	for {
		rest := content[scan.end:]
		next, valid := h.decodeFrame(rest)
		size := frameHeaderSize + int(next.recordSize)
		if !valid || next.recordSize == 0 || size > len(rest) {
			break
		}
		record := rest[frameHeaderSize:size]
		if computeChecksum(record) != next.recordChecksum {
			break
		}
		if err := replay(Position{h.number, scan.end}, bytes.Clone(record)); err != nil {
			return scan, err
		}
		scan.syncedOffset = max(scan.syncedOffset, next.syncedOffset)
		scan.end += uint32(size)
	}
	for rest := content[scan.end:]; ; rest = rest[1:] {
		index := bytes.Index(rest, h.salt[:])
		if index < 0 {
			return scan, nil
		}
		rest = rest[index:]
		if later, valid := h.decodeFrame(rest); valid {
			scan.syncedOffset = max(scan.syncedOffset, later.syncedOffset)
		}
	}
}

func (s *segment) readRecord(offset uint32) ([]byte, error) {
	var header [frameHeaderSize]byte
	if err := readExactly(s.file, header[:], int64(offset)); err != nil {
		return nil, err
	}
	decoded, valid := s.decodeFrame(header[:])
	if !valid || decoded.recordSize == 0 || decoded.recordSize > MaxRecordBytes {
		return nil, fmt.Errorf("%w: invalid frame header", ErrDamaged)
	}
	record := make([]byte, decoded.recordSize)
	if err := readExactly(s.file, record, int64(offset)+frameHeaderSize); err != nil {
		return nil, err
	}
	if computeChecksum(record) != decoded.recordChecksum {
		return nil, fmt.Errorf("%w: record checksum mismatch", ErrDamaged)
	}
	return record, nil
}
