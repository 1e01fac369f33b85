package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

// cutPowerAtEveryWrite runs workload, and before each of its writes, and at its end, passes check several images
// of the disk after a power loss: with none, some and all of the unsynced pages and directory entries.
func cutPowerAtEveryWrite(memory *faultfs.MemFS, workload func(vfs.FS), check func(*faultfs.MemFS)) {
	random := rand.New(rand.NewPCG(1, 2))
	cutPower := func() {
		for _, percent := range []int{0, 30, 50, 80, 100} {
			check(memory.CrashClone(faultfs.CrashOptions{UnsyncedDataPercent: percent, RNG: random}))
		}
	}
	workload(faultfs.InjectErrors(memory, func(op faultfs.Operation) error {
		if op.IsWrite() {
			cutPower()
		}
		return nil
	}))
	cutPower()
}

func TestLogKeepsSyncedRecordsAcrossPowerLossAtEveryWrite(t *testing.T) {
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		var appended [][]byte
		syncedCount, removableCount := 0, 0
		workload := func(fs vfs.FS) {
			log, err := CreateLog(fs, logDirectory)
			require.NoError(t, err)
			for range 80 {
				appended = append(appended, newRecord(len(appended), 8+random.IntN(1<<random.IntN(15))))
				position, err := log.Append(appended[len(appended)-1])
				require.NoError(t, err)
				switch random.IntN(12) {
				case 0:
					require.NoError(t, log.Rotate())
				case 1:
					removableCount = len(appended) - 1
					require.NoError(t, log.RemoveBefore(position))
				case 2:
					require.NoError(t, log.Close())
					log, _, err = openRecords(fs)
					require.NoError(t, err)
				case 3, 4, 5:
					require.NoError(t, log.Sync())
				default:
					continue
				}
				syncedCount = len(appended)
			}
		}
		cutPowerAtEveryWrite(faultfs.NewCrashableMem(), workload, func(fs *faultfs.MemFS) {
			log, records, err := openRecords(fs)
			if errors.Is(err, ErrEmpty) && syncedCount == 0 {
				return
			}
			require.NoError(t, err)
			first := getRecordIndex(records[0])
			if end := first + len(records); first > removableCount || end < syncedCount {
				t.Fatalf("seed %d: recovered records [%d, %d), expected at least [%d, %d)", seed, first, end, removableCount, syncedCount)
			}
			expectRecords(t, records, appended[first:first+len(records)])
			expectAppendSurvives(t, fs, log, records)
		})
	}
}

func expectAppendSurvives(t *testing.T, fs *faultfs.MemFS, log *Log, records [][]byte) {
	t.Helper()
	record := newRecord(1<<20, 100)
	_, err := log.Append(record)
	require.NoError(t, errors.Join(err, log.Sync()))
	_, recovered, err := openRecords(fs.CrashClone(faultfs.CrashOptions{}))
	require.NoError(t, err)
	expectRecords(t, recovered, append(slices.Clip(records), record))
}

func TestPowerLossDuringRecoveryKeepsTheSyncedPrefix(t *testing.T) {
	fs, records, positions := createSingleSegment(t, 2, []int{5000, 5000, 9000, 9000, 9000})
	editFile(t, fs, getSegmentPath(1), func(content []byte) []byte {
		clear(content[positions[3].Offset+100:][:100])
		return content
	})
	cutPowerAtEveryWrite(fs, func(fs vfs.FS) {
		_, _, err := openRecords(fs)
		require.NoError(t, err)
	}, func(fs *faultfs.MemFS) {
		log, recovered, err := openRecords(fs)
		require.NoError(t, err)
		expectRecords(t, recovered, records[:3])
		expectAppendSurvives(t, fs, log, recovered)
	})
}

func TestLogFailsPermanentlyAfterAnyFailedWrite(t *testing.T) {
	for failingIndex := 0; ; failingIndex++ {
		memory, remaining := faultfs.NewCrashableMem(), -1
		log, err := CreateLog(faultfs.InjectErrors(memory, func(op faultfs.Operation) error {
			if op.IsWrite() && op != faultfs.Close {
				if remaining--; remaining == -1 {
					return faultfs.ErrInjected
				}
			}
			return nil
		}), logDirectory)
		require.NoError(t, err)
		remaining = failingIndex
		appendRecord := func() error {
			_, err := log.Append(newRecord(0, 10))
			return err
		}
		removeAll := func() error { return log.RemoveBefore(Position{Segment: 9}) }
		operations := []func() error{appendRecord, log.Sync, log.Rotate, appendRecord, removeAll}
		if !slices.ContainsFunc(operations, func(operation func() error) bool { return operation() != nil }) {
			if remaining < 0 || failingIndex == 0 {
				t.Fatalf("write %d failed without an error", failingIndex)
			}
			return
		}
		for index, operation := range operations {
			if err := operation(); !errors.Is(err, faultfs.ErrInjected) {
				t.Fatalf("operation %d after failed write %d returned %v, expected the first error", index, failingIndex, err)
			}
		}
	}
}

func TestMarkIsOldOrNewAfterPowerLossAtEveryWrite(t *testing.T) {
	var durable, pending []byte
	cutPowerAtEveryWrite(faultfs.NewCrashableMem(), func(fs vfs.FS) {
		for round := range 4 {
			mark, err := OpenMark(fs, "mark")
			require.NoError(t, err)
			for index := range 3 {
				pending = newRecord(round*3+index, MaxMarkBytes>>index)
				require.NoError(t, mark.Store(pending))
				durable = pending
			}
			require.NoError(t, mark.Close())
		}
	}, func(fs *faultfs.MemFS) {
		value := loadMark(t, fs)
		if !bytes.Equal(value, durable) && !bytes.Equal(value, pending) {
			t.Fatalf("mark is %x, expected %x or %x", value, durable, pending)
		}
	})
}

func TestMarkReadAfterAProcessCrashIsDurable(t *testing.T) {
	memory, failsSyncs := faultfs.NewCrashableMem(), false
	mark, err := OpenMark(faultfs.InjectErrors(memory, func(op faultfs.Operation) error {
		if failsSyncs && (op == faultfs.SyncData || op == faultfs.Sync) {
			return faultfs.ErrInjected
		}
		return nil
	}), "mark")
	require.NoError(t, err)
	failsSyncs = true
	firstErr := mark.Store([]byte("unsynced"))
	failsSyncs = false
	if secondErr := mark.Store([]byte("refused")); firstErr == nil || secondErr == nil || len(mark.Load()) != 0 {
		t.Fatalf("Store returned %v and then %v with value %q, expected two errors and no value", firstErr, secondErr, mark.Load())
	}
	observed := loadMark(t, memory)
	if value := loadMark(t, memory.CrashClone(faultfs.CrashOptions{})); !bytes.Equal(value, observed) {
		t.Errorf("mark is %q after power loss, expected %q", value, observed)
	}
}

func TestFilesAreOldOrNewAfterPowerLossAtEveryWrite(t *testing.T) {
	const path = "parent/child/file"
	for name, format := range map[string]struct {
		write func(vfs.FS, string, []byte) error
		read  func(vfs.FS, string) ([]byte, error)
	}{"plain": {WriteFile, ReadFile}, "snapshot": {writeSnapshot, readSnapshot}} {
		t.Run(name, func(t *testing.T) {
			var durable, pending []byte
			cutPowerAtEveryWrite(faultfs.NewCrashableMem(), func(fs vfs.FS) {
				require.NoError(t, CreateDirectory(fs, "parent/child"))
				for index, size := range []int{100, 100_000, 9000} {
					pending = newRecord(index, size)
					require.NoError(t, format.write(fs, path, pending))
					durable = pending
				}
				pending = nil
				require.NoError(t, RemoveFile(fs, path))
				durable = nil
			}, func(fs *faultfs.MemFS) {
				content, err := format.read(fs, path)
				if err != nil && !errors.Is(err, os.ErrNotExist) {
					t.Fatal(err)
				}
				if !bytes.Equal(content, durable) && !bytes.Equal(content, pending) {
					t.Fatalf("file has %d bytes, expected the content of %d or %d bytes", len(content), len(durable), len(pending))
				}
			})
		})
	}
}

// editFile durably replaces the file at path with the result of edit.
func editFile(t testing.TB, fs vfs.FS, path string, edit func(content []byte) []byte) {
	t.Helper()
	content, err := ReadFile(fs, path)
	require.NoError(t, err)
	require.NoError(t, WriteFile(fs, path, edit(content)))
}

// forEachBitFlip passes check a copy of fs for each bit of the given byte range of the file at path.
func forEachBitFlip(t *testing.T, fs *faultfs.MemFS, path string, start, end int, check func(damaged *faultfs.MemFS, description string)) {
	t.Helper()
	for bit := 8 * start; bit < 8*end; bit++ {
		damaged := cloneFS(fs)
		editFile(t, damaged, path, func(content []byte) []byte {
			content[bit/8] ^= 1 << (bit % 8)
			return content
		})
		check(damaged, fmt.Sprintf("%s with bit %d of byte %d flipped", path, bit%8, bit/8))
	}
}

func cloneFS(fs *faultfs.MemFS) *faultfs.MemFS {
	return fs.CrashClone(faultfs.CrashOptions{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}
