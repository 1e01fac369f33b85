package table

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/quorate/quorate/api"
)

// Table is an ordered map of protobuf messages that records which keys were written, for the state hash.
// The zero value is empty.
type Table[K Key, V api.Message] struct {
	rows Map[K, V]
	// unflushed has the writes since the last Flush.
	unflushed writeList[K, V]
}

// writeList lists writes in their order: those of inherited, and then written. A block forks its state for many of its
// commands, so a fork must not copy the earlier writes.
type writeList[K Key, V any] struct {
	// inherited is never modified, and is nil or has a write.
	inherited *writeList[K, V]
	written   []rowWrite[K, V]
}

func (l *writeList[K, V]) fork() writeList[K, V] {
	if len(l.written) == 0 {
		return writeList[K, V]{inherited: l.inherited}
	}
	return writeList[K, V]{inherited: new(*l)}
}

func (l *writeList[K, V]) addWrite(write rowWrite[K, V]) { l.written = append(l.written, write) }

// listWrites returns all writes. The caller must not modify them.
func (l *writeList[K, V]) listWrites() []rowWrite[K, V] {
	if l.inherited == nil {
		return l.written
	}
	count := 0
	for part := l; part != nil; part = part.inherited {
		count += len(part.written)
	}
	writes := make([]rowWrite[K, V], count)
	for part := l; part != nil; part = part.inherited {
		count -= len(part.written)
		copy(writes[count:], part.written)
	}
	return writes
}

type rowWrite[K Key, V any] struct {
	key       K
	row       V
	isDeleted bool
}

// Fork returns an independent copy in O(1). It inherits the writes that have not been flushed.
func (t *Table[K, V]) Fork() Table[K, V] {
	return Table[K, V]{rows: t.rows.Fork(), unflushed: t.unflushed.fork()}
}

// Len returns the number of rows.
func (t *Table[K, V]) Len() int { return t.rows.Len() }

// Get returns the row of key, which the caller must not modify.
func (t *Table[K, V]) Get(key K) (V, bool) { return t.rows.Get(key) }

// Has reports whether key is present.
func (t *Table[K, V]) Has(key K) bool { return t.rows.Has(key) }

// Min returns the row with the lowest key.
func (t *Table[K, V]) Min() (K, V, bool) { return t.rows.Min() }

// Max returns the row with the highest key.
func (t *Table[K, V]) Max() (K, V, bool) { return t.rows.Max() }

// GetAt returns the row at index in key order.
func (t *Table[K, V]) GetAt(index int) (K, V, bool) { return t.rows.GetAt(index) }

// All iterates over the rows in key order. The table must not be written during any iteration.
func (t *Table[K, V]) All() iter.Seq2[K, V] { return t.rows.All() }

// Ascend iterates in key order over the rows whose key is at least first.
func (t *Table[K, V]) Ascend(first K) iter.Seq2[K, V] { return t.rows.Ascend(first) }

// Descend iterates in reverse key order over the rows whose key is at most last.
func (t *Table[K, V]) Descend(last K) iter.Seq2[K, V] { return t.rows.Descend(last) }

// Set stores row under key. The caller must not modify row afterwards.
func (t *Table[K, V]) Set(key K, row V) {
	t.rows.Set(key, row)
	t.unflushed.addWrite(rowWrite[K, V]{key: key, row: row})
}

// Delete removes key, and reports whether it was present.
func (t *Table[K, V]) Delete(key K) bool {
	found := t.rows.Delete(key)
	if found {
		t.unflushed.addWrite(rowWrite[K, V]{key: key, isDeleted: true})
	}
	return found
}

// Take removes key, and returns its row. It is cheaper than Delete for a key that is present, and costlier otherwise.
func (t *Table[K, V]) Take(key K) (V, bool) {
	row, found := t.rows.Take(key)
	if found {
		t.unflushed.addWrite(rowWrite[K, V]{key: key, isDeleted: true})
	}
	return row, found
}

var noWrites = binary.AppendUvarint(nil, 0)

// Flush writes the number of keys written since the last Flush, then each of them in order with its row or a
// tombstone, to hasher, which must not fail. The output is self-delimiting: flush all tables in a fixed order.
func (t *Table[K, V]) Flush(hasher io.Writer) {
	written := t.unflushed.listWrites()
	if len(written) == 0 {
		_, _ = hasher.Write(noWrites)
		return
	}
	positions := listLastWrites(written)
	t.unflushed = writeList[K, V]{}
	buffer := binary.AppendUvarint(make([]byte, 0, typicalRowBytes), uint64(len(positions)))
	for _, position := range positions {
		_, _ = hasher.Write(buffer)
		write := written[position]
		if buffer = appendKey(buffer[:0], write.key); write.isDeleted {
			buffer = append(buffer, 0)
		} else {
			buffer = api.AppendEncoded(binary.AppendUvarint(buffer, uint64(write.row.SizeVT())+1), write.row)
		}
	}
	_, _ = hasher.Write(buffer)
}

// listLastWrites returns the position in written of the last write of each key, in key order.
func listLastWrites[K Key, V any](written []rowWrite[K, V]) []int32 {
	positions := make([]int32, len(written))
	for index := range positions {
		positions[index] = int32(index)
	}
	// The positions are distinct, so this is a total order.
	slices.SortFunc(positions, func(left, right int32) int {
		return cmp.Or(cmp.Compare(written[left].key, written[right].key), int(right-left))
	})
	return slices.CompactFunc(positions, func(left, right int32) bool { return written[left].key == written[right].key })
}

// WriteSnapshot writes the row count and all rows in key order.
func (t *Table[K, V]) WriteSnapshot(writer *Writer) {
	writer.WriteUint(uint64(t.Len()))
	var buffer []byte
	for key, row := range t.All() {
		buffer = appendKey(buffer[:0], key)
		writer.write(buffer)
		writer.WriteMessage(row)
	}
}

// ReadSnapshot replaces the content of t by the rows that WriteSnapshot wrote. Failures are kept in reader.
func ReadSnapshot[K Key, T any, V interface {
	*T
	api.Message
}](reader *Reader, t *Table[K, V]) {
	*t = Table[K, V]{}
	for range reader.Records() {
		key, row := readKey[K](reader), V(new(T))
		reader.ReadMessage(row)
		if previous, _, found := t.rows.Max(); found && key <= previous {
			reader.Fail(fmt.Errorf("key %#v follows key %#v", key, previous))
		}
		t.rows.Set(key, row)
	}
}

func appendKey[K Key](buffer []byte, key K) []byte {
	switch key := any(key).(type) {
	case string:
		return append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
	case uint32:
		return binary.AppendUvarint(buffer, uint64(key))
	default:
		return binary.AppendUvarint(buffer, key.(uint64))
	}
}

func readKey[K Key](reader *Reader) (key K) {
	switch target := any(&key).(type) {
	case *string:
		*target = string(reader.ReadBytes())
	case *uint32:
		*target = uint32(reader.ReadUint())
	case *uint64:
		*target = reader.ReadUint()
	}
	return key
}
