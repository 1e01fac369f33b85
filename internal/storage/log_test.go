package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

const logDirectory = "data/log"

func getSegmentPath(number uint64) string { return logDirectory + "/" + formatSegmentName(number) }

// newRecord returns size bytes, at least 8, that start with index.
func newRecord(index, size int) []byte {
	record := bytes.Repeat([]byte{byte(index) | 1}, size)
	binary.BigEndian.PutUint64(record, uint64(index))
	return record
}

func getRecordIndex(record []byte) int { return int(binary.BigEndian.Uint64(record)) }

func openRecords(fs vfs.FS) (log *Log, records [][]byte, err error) {
	log, err = OpenLog(fs, logDirectory, func(_ Position, record []byte) error {
		records = append(records, record)
		return nil
	})
	return log, records, err
}

func expectRecords(t *testing.T, actual, expected [][]byte) {
	t.Helper()
	require.True(t, slices.EqualFunc(actual, expected, bytes.Equal), "the %d records differ from the %d expected ones", len(actual), len(expected))
}

// createSingleSegment appends records of sizes, syncs after each of the first syncedCount, and returns a disk image
// that holds the unsynced ones too.
func createSingleSegment(t *testing.T, syncedCount int, sizes []int) (fs *faultfs.MemFS, records [][]byte, positions []Position) {
	t.Helper()
	fs = faultfs.NewCrashableMem()
	log, err := CreateLog(fs, logDirectory)
	require.NoError(t, err)
	for index, size := range sizes {
		records = append(records, newRecord(index, size))
		position, err := log.Append(records[index])
		require.NoError(t, err)
		positions = append(positions, position)
		if index < syncedCount {
			require.NoError(t, log.Sync())
		}
	}
	return cloneFS(fs), records, positions
}

// createThreeSegments returns a synced log with two records of 10 bytes in each segment.
func createThreeSegments(t *testing.T) (fs *faultfs.MemFS, segmentEnd int) {
	t.Helper()
	fs = faultfs.NewCrashableMem()
	log, err := CreateLog(fs, logDirectory)
	require.NoError(t, err)
	for index := range 6 {
		if index == 2 || index == 4 {
			require.NoError(t, log.Rotate())
		}
		_, err := log.Append(newRecord(index, 10))
		require.NoError(t, err)
	}
	require.NoError(t, errors.Join(log.Sync(), log.Close()))
	return fs, segmentHeaderSize + 2*(frameHeaderSize+10)
}

func TestLogTruncatedAtEveryOffsetRecoversThePrefix(t *testing.T) {
	fs, records, positions := createSingleSegment(t, 3, []int{8, 40, 300, 9, 70})
	getEnd := func(index int) int { return int(positions[index].Offset) + frameHeaderSize + len(records[index]) }
	for size := range getEnd(4) + 1 {
		truncated := cloneFS(fs)
		editFile(t, truncated, getSegmentPath(1), func(content []byte) []byte { return content[:size] })
		log, recovered, err := openRecords(truncated)
		count := 0
		for count < len(records) && getEnd(count) <= size {
			count++
		}
		switch {
		case size < segmentHeaderSize && errors.Is(err, ErrDamaged):
		case size >= segmentHeaderSize && count == 0 && errors.Is(err, ErrEmpty):
		case count > 0 && err == nil:
			expectRecords(t, recovered, records[:count])
			expectAppendSurvives(t, truncated, log, recovered)
		default:
			t.Fatalf("size %d with %d whole records: OpenLog returned %v", size, count, err)
		}
	}
}

func TestTruncationOfAnEarlierSegmentIsDamage(t *testing.T) {
	fs, segmentEnd := createThreeSegments(t)
	for size := range segmentEnd {
		truncated := cloneFS(fs)
		editFile(t, truncated, getSegmentPath(2), func(content []byte) []byte { return content[:size] })
		if _, _, err := openRecords(truncated); !errors.Is(err, ErrDamaged) {
			t.Fatalf("size %d: OpenLog returned %v, expected ErrDamaged", size, err)
		}
	}
}

func TestEveryBitFlipInSyncedDataIsDamage(t *testing.T) {
	fs, segmentEnd := createThreeSegments(t)
	for number := range uint64(3) {
		path := getSegmentPath(number + 1)
		forEachBitFlip(t, fs, path, 0, segmentEnd, func(damaged *faultfs.MemFS, description string) {
			before, _ := ReadFile(damaged, path)
			if _, _, err := openRecords(damaged); !errors.Is(err, ErrDamaged) {
				t.Fatalf("%s: OpenLog returned %v, expected ErrDamaged", description, err)
			}
			if after, _ := ReadFile(damaged, path); !bytes.Equal(before, after) {
				t.Fatalf("%s: OpenLog changed the file", description)
			}
		})
	}
}

func TestEveryBitFlipInAnUnsyncedRecordIsATornTail(t *testing.T) {
	fs, records, positions := createSingleSegment(t, 2, []int{10, 10, 10, 10, 10})
	forEachBitFlip(t, fs, getSegmentPath(1), int(positions[3].Offset), int(positions[4].Offset), func(torn *faultfs.MemFS, description string) {
		log, recovered, err := openRecords(torn)
		if err != nil {
			t.Fatalf("%s: %v", description, err)
		}
		expectRecords(t, recovered, records[:3])
		// A record of the same size ends exactly where the discarded record 4 began, which must not return.
		replacement := newRecord(99, 10)
		_, err = log.Append(replacement)
		require.NoError(t, errors.Join(err, log.Close()))
		_, recovered, err = openRecords(torn)
		require.NoError(t, err)
		expectRecords(t, recovered, append(records[:3:3], replacement))
	})
}

func TestZeroedPageInSyncedDataIsDamage(t *testing.T) {
	fs, _, _ := createSingleSegment(t, 4, []int{3000, 3000, 3000, 5000})
	for _, offset := range []int{4096, 8192} {
		damaged := cloneFS(fs)
		editFile(t, damaged, getSegmentPath(1), func(content []byte) []byte {
			clear(content[offset:][:4096])
			return content
		})
		if _, _, err := openRecords(damaged); !errors.Is(err, ErrDamaged) {
			t.Errorf("page at offset %d: OpenLog returned %v, expected ErrDamaged", offset, err)
		}
	}
}

func TestRecordContentCannotImitateAFrame(t *testing.T) {
	otherFS, _, _ := createSingleSegment(t, 3, []int{500, 500, 500})
	otherSegment, err := ReadFile(otherFS, getSegmentPath(1))
	require.NoError(t, err)
	fs, records, _ := createSingleSegment(t, 1, []int{10})
	log, _, err := openRecords(fs)
	require.NoError(t, err)
	_, err = log.Append(otherSegment)
	require.NoError(t, errors.Join(err, log.Close()))
	editFile(t, fs, getSegmentPath(1), func(content []byte) []byte { return content[:len(content)-1] })
	_, recovered, err := openRecords(fs)
	require.NoError(t, err)
	expectRecords(t, recovered, records)
}

func TestMissingOrMisnamedSegmentIsDamage(t *testing.T) {
	for name, edit := range map[string]func(vfs.FS) error{
		"missing":  func(fs vfs.FS) error { return fs.Remove(getSegmentPath(2)) },
		"misnamed": func(fs vfs.FS) error { return fs.Rename(getSegmentPath(3), getSegmentPath(2)) },
	} {
		fs, _ := createThreeSegments(t)
		require.NoError(t, edit(fs))
		if _, _, err := openRecords(fs); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: OpenLog returned %v, expected ErrDamaged", name, err)
		}
		log, err := ResetLog(fs, logDirectory)
		require.NoError(t, err)
		expectAppendSurvives(t, fs, log, nil)
	}
}

func TestOtherFormatVersionIsNotDamage(t *testing.T) {
	fs, _ := createThreeSegments(t)
	editFile(t, fs, getSegmentPath(1), func(content []byte) []byte {
		content[len(segmentMagic)-1]++
		binary.LittleEndian.PutUint32(content[28:], computeChecksum(content[:28]))
		return content
	})
	if _, _, err := openRecords(fs); err == nil || errors.Is(err, ErrDamaged) || errors.Is(err, ErrEmpty) {
		t.Errorf("OpenLog returned %v, expected a version error", err)
	}
}

func TestLogLifecycleErrors(t *testing.T) {
	fs := faultfs.NewMem()
	expectError := func(err, expected error) {
		t.Helper()
		if err == nil || expected != nil && !errors.Is(err, expected) {
			t.Errorf("error is %v, expected %v", err, expected)
		}
	}
	_, _, err := openRecords(fs)
	expectError(err, ErrEmpty)
	log, err := CreateLog(fs, logDirectory)
	require.NoError(t, err)
	_, err = ResetLog(fs, logDirectory)
	expectError(err, nil)
	_, err = log.Append(nil)
	expectError(err, nil)
	position, err := log.Append(newRecord(0, 8))
	require.NoError(t, errors.Join(err, log.Close(), log.Close()))
	expectError(log.Sync(), os.ErrClosed)
	_, err = log.Read(position)
	expectError(err, os.ErrClosed)
	_, err = CreateLog(fs, logDirectory)
	expectError(err, os.ErrExist)
	_, err = OpenLog(fs, logDirectory, func(Position, []byte) error { return os.ErrInvalid })
	expectError(err, os.ErrInvalid)
}

func TestReadDetectsDamage(t *testing.T) {
	fs, _, positions := createSingleSegment(t, 2, []int{10, 10})
	log, _, err := openRecords(fs)
	require.NoError(t, err)
	_, err = log.active.file.WriteAt([]byte{0xaa}, int64(positions[0].Offset+frameHeaderSize))
	require.NoError(t, err)
	for _, position := range []Position{positions[0], {1, positions[1].Offset + 1}, {1, 1 << 20}} {
		if _, err := log.Read(position); !errors.Is(err, ErrDamaged) {
			t.Errorf("Read(%v) returned %v, expected ErrDamaged", position, err)
		}
	}
}

func TestLogOnDiskServesConcurrentReadsAndReopens(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "log")
	log, err := CreateLog(vfs.Default, directory)
	require.NoError(t, err)
	var positions []Position
	var readers sync.WaitGroup
	getRecord := func(index int) []byte { return newRecord(index, 8+index%7*index*1000) }
	for index := range 40 {
		position, err := log.Append(getRecord(index))
		require.NoError(t, errors.Join(err, log.Sync()))
		positions = append(positions, position)
		readers.Go(func() {
			if record, err := log.Read(position); !bytes.Equal(record, getRecord(index)) && (index >= 10 || !errors.Is(err, ErrRemoved)) {
				t.Errorf("Read of record %d returned %d bytes and %v", index, len(record), err)
			}
		})
		if index == 9 {
			require.NoError(t, errors.Join(log.Rotate(), log.RemoveBefore(Position{Segment: position.Segment + 1})))
		}
	}
	readers.Wait()
	require.NoError(t, log.Close())
	next := 10
	log, err = OpenLog(vfs.Default, directory, func(position Position, record []byte) error {
		if position != positions[next] || position.Compare(positions[next-1]) <= 0 || !bytes.Equal(record, getRecord(next)) {
			t.Errorf("record %d at %v differs from the one appended at %v", next, position, positions[next])
		}
		next++
		return nil
	})
	require.NoError(t, err)
	defer log.Close()
	if _, err := log.Read(positions[0]); next != len(positions) || !errors.Is(err, ErrRemoved) {
		t.Errorf("replayed up to record %d and Read returned %v, expected %d and ErrRemoved", next, err, len(positions))
	}
}

func FuzzOpenLog(f *testing.F) {
	header := segmentHeader{number: 1, salt: [8]byte{1, 2, 3, 4, 5, 6, 7, 8}}
	frames := header.appendFrame(nil, segmentHeaderSize, []byte("first"))
	f.Add(header.appendFrame(frames, segmentHeaderSize+uint32(len(frames)), []byte("second")))
	f.Add(header.appendFrame(frames, 0, nil))
	f.Add(header.appendFrame(frames, 1<<31, nil))
	f.Fuzz(func(t *testing.T, frames []byte) {
		fs := faultfs.NewCrashableMem()
		require.NoError(t, CreateDirectory(fs, logDirectory))
		require.NoError(t, WriteFile(fs, getSegmentPath(1), append(header.encode(), frames...)))
		if log, records, err := openRecords(fs); err == nil {
			expectAppendSurvives(t, fs, log, records)
		} else if !errors.Is(err, ErrDamaged) && !errors.Is(err, ErrEmpty) {
			t.Fatal(err)
		}
	})
}
