package delta

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/quorate/quorate/certificate"
)

// A patch is a sequence of edits that passes once over its base. An edit is three varints, keep, drop and insert,
// followed by insert bytes: it copies keep bytes of the base, skips drop bytes, and appends its own. What remains of
// the base after the last edit is dropped.

// patchWriter passes over a target, and merges consecutive steps into as few edits as possible.
type patchWriter struct {
	patch []byte
	// target starts with the bytes that the current edit covers.
	target                            []byte
	keepCount, dropCount, insertCount int
}

func (w *patchWriter) getRemainder() []byte { return w.target[w.keepCount+w.insertCount:] }

func (w *patchWriter) keepBytes(count int) {
	if w.dropCount > 0 || w.insertCount > 0 {
		w.flushEdit()
	}
	w.keepCount += count
}

func (w *patchWriter) replaceBytes(dropCount, insertCount int) {
	w.dropCount += dropCount
	w.insertCount += insertCount
}

// flushEdit ends the current edit, and returns the patch so far.
func (w *patchWriter) flushEdit() []byte {
	for _, count := range [...]int{w.keepCount, w.dropCount, w.insertCount} {
		w.patch = binary.AppendUvarint(w.patch, uint64(count))
	}
	*w = patchWriter{patch: append(w.patch, w.target[w.keepCount:][:w.insertCount]...), target: w.getRemainder()}
	return w.patch
}

// diffHashes returns the patch between two values that end in an array of hashes, which it compares by position.
func diffHashes(base, target []byte) []byte {
	const hashSize = len(certificate.Hash{})
	writer := patchWriter{patch: make([]byte, 0, len(target)), target: target}
	for ; len(target) > 0; target = writer.getRemainder() {
		size := (len(target)-1)%hashSize + 1
		baseSize := min(size, len(base))
		if bytes.Equal(base[:baseSize], target[:size]) {
			writer.keepBytes(size)
		} else {
			writer.replaceBytes(baseSize, size)
		}
		base = base[baseSize:]
	}
	return writer.flushEdit()
}

// diffFields returns the patch between two protobuf encodings. It keeps the top-level fields that they share in order.
func diffFields(base, target []byte) []byte {
	writer := patchWriter{patch: make([]byte, 0, typicalPatchBytes), target: target}
	for failedSearchCount := 0; len(target) > 0 && failedSearchCount < maxFailedSearches; target = writer.getRemainder() {
		field, offset := target[:getFieldSize(target)], 0
		for offset < len(base) && !bytes.HasPrefix(base[offset:], field) {
			offset += getFieldSize(base[offset:])
		}
		if offset == len(base) {
			failedSearchCount++
			writer.replaceBytes(0, len(field))
			continue
		}
		writer.replaceBytes(offset, 0)
		writer.keepBytes(len(field))
		base = base[offset+len(field):]
	}
	writer.replaceBytes(0, len(target))
	return writer.flushEdit()
}

// getFieldSize returns the size of the first field of encoded, or of all of encoded if that field is malformed.
func getFieldSize(encoded []byte) int {
	// Nearly every field is a task, whose tag and length take one byte each.
	const continuationBit, wireTypeMask = 0x80, 7
	if len(encoded) > 2 && (encoded[0]|encoded[1])&continuationBit == 0 && protowire.Type(encoded[0]&wireTypeMask) == protowire.BytesType {
		return min(2+int(encoded[1]), len(encoded))
	}
	if _, _, size := protowire.ConsumeField(encoded); size > 0 {
		return size
	}
	return len(encoded)
}

// applyPatch checks the whole patch before it allocates, so a malformed one costs only a pass over its own bytes.
func applyPatch(base, patch []byte, maxBytes int) ([]byte, error) {
	size := 0
	if err := visitEdits(base, patch, func(kept, inserted []byte) { size += len(kept) + len(inserted) }); err != nil {
		return nil, err
	}
	if size > maxBytes {
		return nil, fmt.Errorf("the result has %d bytes, limit %d", size, maxBytes)
	}
	result := make([]byte, 0, size)
	err := visitEdits(base, patch, func(kept, inserted []byte) { result = append(append(result, kept...), inserted...) })
	return result, err
}

func visitEdits(base, patch []byte, visit func(kept, inserted []byte)) error {
	for len(patch) > 0 {
		var counts [3]uint64
		for index := range counts {
			count, size := binary.Uvarint(patch)
			if size <= 0 {
				return fmt.Errorf("malformed varint %d bytes before the end", len(patch))
			}
			counts[index], patch = count, patch[size:]
		}
		keep, drop, insert := counts[0], counts[1], counts[2]
		if keep > uint64(len(base)) || drop > uint64(len(base))-keep || insert > uint64(len(patch)) {
			return fmt.Errorf("an edit keeps %d and drops %d of %d bytes, and inserts %d of %d", keep, drop, len(base), insert, len(patch))
		}
		visit(base[:keep], patch[:insert])
		base, patch = base[keep+drop:], patch[insert:]
	}
	return nil
}
