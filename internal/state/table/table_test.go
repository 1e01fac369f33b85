package table

import (
	"bytes"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/quorate/quorate/api"
)

// forkableArray is what Array and DenseArray have in common.
type forkableArray[A any] interface {
	*A
	Fork() A
	Len() int
	Get(index uint32) *int
	Set(index uint32, value *int)
	FindFreeIndex() uint32
	SeekFreeIndex(first uint32) uint32
	Seek(first uint32) (uint32, *int)
	Ascend(first uint32) iter.Seq2[uint32, *int]
}

func TestArrayAgreesWithAMapAndLeavesItsParentIntact(t *testing.T) {
	t.Run("Array", compareArrayWithMap[Array[int]])
	t.Run("DenseArray", compareArrayWithMap[DenseArray[int]])
}

func compareArrayWithMap[A any, P forkableArray[A]](t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	array := P(new(A))
	expected := map[uint32]*int{}
	for round := range 300 {
		parent, parentExpected := array, maps.Clone(expected)
		array = new(parent.Fork())
		for range 5 {
			index := random.Uint32N(1 << random.IntN(1+round/15))
			switch random.IntN(3) {
			case 0:
				array.Set(index, nil)
				delete(expected, index)
				continue
			case 1:
				index = array.FindFreeIndex()
			}
			expected[index] = new(round)
			array.Set(index, expected[index])
		}
		free := uint32(0)
		for expected[free] != nil {
			free++
		}
		if !maps.Equal(maps.Collect(array.Ascend(0)), expected) || !maps.Equal(maps.Collect(parent.Ascend(0)), parentExpected) ||
			array.Len() != len(expected) || array.FindFreeIndex() != free {
			t.Fatalf("round %d: the array or its parent differs from the map", round)
		}
		if dense, isDense := any(array).(*DenseArray[int]); isDense {
			patched := maps.Clone(parentExpected)
			dense.VisitChanges(any(parent).(*DenseArray[int]), func(index uint32, previousValue, value *int) {
				if previousValue == value || previousValue != parentExpected[index] {
					t.Fatalf("round %d: VisitChanges has visited index %d with a wrong or unchanged value", round, index)
				}
				if patched[index] = value; value == nil {
					delete(patched, index)
				}
			})
			if !maps.Equal(patched, expected) {
				t.Fatalf("round %d: VisitChanges has omitted a change", round)
			}
		}
		for _, first := range []uint32{0, free / 2, free, free + 1} {
			nextFree := first
			for expected[nextFree] != nil {
				nextFree++
			}
			if actual := array.SeekFreeIndex(first); actual != nextFree {
				t.Fatalf("round %d: SeekFreeIndex(%d) returned %d, expected %d", round, first, actual, nextFree)
			}
		}
		first, indexes := random.Uint32N(1<<random.IntN(22)), slices.Sorted(maps.Keys(expected))
		position, _ := slices.BinarySearch(indexes, first)
		if index, value := array.Seek(first); (value == nil) != (position == len(indexes)) || value != nil && index != indexes[position] ||
			array.Get(first) != expected[first] {
			t.Fatalf("round %d: Seek(%d) returned index %d", round, first, index)
		}
	}
}

func TestMapForksConcurrently(t *testing.T) {
	var parent Map[uint32, int]
	for key := range uint32(1000) {
		parent.Set(key, -1)
	}
	var group sync.WaitGroup
	for value := range 4 {
		group.Go(func() {
			fork := parent.Fork()
			for key := range uint32(1000) {
				fork.Set(key, value)
				fork.Delete(key - 1)
				if stored, _ := parent.Get(key); stored != -1 {
					t.Errorf("a fork wrote %d to key %d of its parent", stored, key)
				}
			}
		})
	}
	group.Wait()
}

func flushTable(rows *Table[string, *api.Label]) string {
	var buffer bytes.Buffer
	rows.Flush(&buffer)
	return buffer.String()
}

func TestFlushCoversTheFinalValuesOfWrittenKeys(t *testing.T) {
	var rows Table[string, *api.Label]
	rows.Set("b", &api.Label{Key: "old"})
	rows.Set("a", &api.Label{})
	fork := rows.Fork()
	fork.Set("b", &api.Label{Key: "x"})
	if output := flushTable(&fork); output != "\x02\x01a\x01\x01b\x04\x0a\x01x" {
		t.Fatalf("got %q", output)
	}
	fork.Delete("a")
	fork.Delete("missing")
	if output := flushTable(&fork) + flushTable(&fork); output != "\x01\x01a\x00\x00" {
		t.Fatalf("got %q", output)
	}
}

func TestSnapshotRoundTripsAndRefusesOtherLengths(t *testing.T) {
	var rows, restored Table[uint64, *api.Label]
	rows.Set(1<<40, &api.Label{Key: "b"})
	rows.Set(7, &api.Label{Key: "a"})
	var buffer bytes.Buffer
	writer := NewWriter(&buffer)
	rows.WriteSnapshot(writer)
	if err := writer.Flush(); err != nil {
		t.Fatal(err)
	}
	padded := append(buffer.Bytes(), 0)
	for length := range len(padded) + 1 {
		reader := NewReader(bytes.NewReader(padded[:length]))
		ReadSnapshot(reader, &restored)
		if err := reader.Finish(); (err == nil) != (length == buffer.Len()) {
			t.Fatalf("%d of %d bytes: error %v", length, buffer.Len(), err)
		}
	}
	if !maps.EqualFunc(maps.Collect(rows.All()), maps.Collect(restored.All()), (*api.Label).EqualVT) {
		t.Fatal("the restored table differs")
	}
}
