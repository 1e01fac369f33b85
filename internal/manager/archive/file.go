package archive

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/quorate/quorate/internal/state/history"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// A file is fileMagic, the blocks of the Bloom filter, and the segment in the block format of S2. Each block and the
// segment end with a CRC-32C that also covers fileMagic, their offset and the segment's chain hash, so that a part of
// another file or format version fails like a damaged one.
const (
	fileMagic        = "quorate/event-segment/v1"
	storedBlockBytes = history.FilterBlockBytes + crc32.Size
	bodyOffset       = len(fileMagic) + history.FilterBlockCount*storedBlockBytes
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(record *statepb.SegmentRecord, offset int, part []byte) uint32 {
	scope := binary.BigEndian.AppendUint32(append([]byte(fileMagic), record.Last.GetChainHash()...), uint32(offset))
	return crc32.Update(crc32.Checksum(scope, castagnoli), castagnoli, part)
}

func encodeFile(record *statepb.SegmentRecord, encoded []byte) []byte {
	compressed := s2.EncodeBetter(nil, encoded)
	content := append(make([]byte, 0, bodyOffset+len(compressed)+crc32.Size), fileMagic...)
	for _, part := range append(slices.Collect(slices.Chunk(history.BuildFilter(encoded), history.FilterBlockBytes)), compressed) {
		content = binary.BigEndian.AppendUint32(append(content, part...), computeChecksum(record, len(content), part))
	}
	return content
}

// readPart fills buffer from offset, and returns it without the checksum.
func readPart(file *os.File, record *statepb.SegmentRecord, offset int, buffer []byte) ([]byte, error) {
	if _, err := file.ReadAt(buffer, int64(offset)); errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("%w: %s ends before offset %d", storage.ErrDamaged, file.Name(), offset+len(buffer))
	} else if err != nil {
		return nil, err
	}
	part, checksum := buffer[:len(buffer)-crc32.Size], buffer[len(buffer)-crc32.Size:]
	if computeChecksum(record, offset, part) != binary.BigEndian.Uint32(checksum) {
		return nil, fmt.Errorf("%w: %s fails its checksum at offset %d", storage.ErrDamaged, file.Name(), offset)
	}
	return part, nil
}

func readFilterBlock(file *os.File, record *statepb.SegmentRecord, index int) ([]byte, error) {
	return readPart(file, record, len(fileMagic)+index*storedBlockBytes, make([]byte, storedBlockBytes))
}

func readBody(file *os.File, record *statepb.SegmentRecord, buffer []byte) ([]byte, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	// A size outside the possible range fails the checksum.
	size := int(min(max(info.Size()-int64(bodyOffset), crc32.Size), int64(s2.MaxEncodedLen(history.GetEncodedSize(record))+crc32.Size)))
	return readPart(file, record, bodyOffset, slices.Grow(buffer[:0], size)[:size])
}
