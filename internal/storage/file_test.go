package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/verify/faultfs"
)

func loadMark(t *testing.T, fs vfs.FS) []byte {
	t.Helper()
	mark, err := OpenMark(fs, "mark")
	require.NoError(t, err)
	defer mark.Close()
	return mark.Load()
}

func writeSnapshot(fs vfs.FS, path string, content []byte) error {
	writer, err := CreateSnapshot(fs, path)
	if err != nil {
		return err
	}
	defer writer.Abort()
	if _, err := writer.Write(content); err != nil {
		return err
	}
	return writer.Commit()
}

func readSnapshot(fs vfs.FS, path string) ([]byte, error) {
	snapshot, err := OpenSnapshot(fs, path)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	return io.ReadAll(snapshot)
}

func TestDamageToOneMarkSlotKeepsTheNewestValue(t *testing.T) {
	fs := faultfs.NewCrashableMem()
	mark, err := OpenMark(fs, "mark")
	require.NoError(t, err)
	require.NoError(t, errors.Join(mark.Store([]byte("old")), mark.Store([]byte("new"))))
	if err := mark.Store(make([]byte, MaxMarkBytes+1)); err == nil {
		t.Error("Store accepted a value above MaxMarkBytes")
	}
	for _, offset := range []int{0, markSlotStride} {
		forEachBitFlip(t, fs, "mark", offset, offset+markHeaderSize+3, func(damaged *faultfs.MemFS, description string) {
			if value := loadMark(t, damaged); string(value) != "new" {
				t.Fatalf("%s: value is %q, expected \"new\"", description, value)
			}
		})
	}
	editFile(t, fs, "mark", func(content []byte) []byte { return make([]byte, len(content)) })
	if _, err := OpenMark(fs, "mark"); !errors.Is(err, ErrDamaged) {
		t.Errorf("OpenMark returned %v for two invalid slots, expected ErrDamaged", err)
	}
}

func TestEveryBitFlipOrTruncationOfASnapshotIsDamage(t *testing.T) {
	fs := faultfs.NewCrashableMem()
	require.NoError(t, writeSnapshot(fs, "snapshot", newRecord(1, 30)))
	size := 30 + int(snapshotTrailerSize)
	forEachBitFlip(t, fs, "snapshot", 0, size, func(damaged *faultfs.MemFS, description string) {
		if _, err := readSnapshot(damaged, "snapshot"); !errors.Is(err, ErrDamaged) {
			t.Fatalf("%s: error is %v, expected ErrDamaged", description, err)
		}
	})
	for ; size > 0; size-- {
		editFile(t, fs, "snapshot", func(content []byte) []byte { return content[:size-1] })
		if _, err := readSnapshot(fs, "snapshot"); !errors.Is(err, ErrDamaged) {
			t.Fatalf("size %d: error is %v, expected ErrDamaged", size-1, err)
		}
	}
}

func TestSnapshotOnDiskIsPrivateAndReadableByOffset(t *testing.T) {
	directory := t.TempDir()
	path, content := filepath.Join(directory, "snapshot"), newRecord(7, 3<<20)
	require.NoError(t, writeSnapshot(vfs.Default, path, content))
	aborted, err := CreateSnapshot(vfs.Default, path)
	require.NoError(t, err)
	aborted.Abort()
	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("directory holds %v, expected only the snapshot", entries)
	}
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("Stat returned %v and %v, expected mode 0600", info, err)
	}
	snapshot, err := OpenSnapshot(vfs.Default, path)
	require.NoError(t, err)
	defer snapshot.Close()
	if snapshot.Digest() != sha256.Sum256(content) {
		t.Errorf("digest %x is not the SHA-256 of the content", snapshot.Digest())
	}
	tail := make([]byte, 100)
	if count, err := snapshot.ReadAt(tail, snapshot.Size()-10); !errors.Is(err, io.EOF) || !bytes.Equal(tail[:count], content[len(content)-10:]) {
		t.Errorf("ReadAt returned %x and %v, expected the last 10 bytes and io.EOF", tail[:count], err)
	}
}

// A descriptor that another user opens before a chmod would still read the key that is written after it.
func TestFileIsPrivateFromItsCreation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var isDone, wasExposed atomic.Bool
	var observer sync.WaitGroup
	observer.Go(func() {
		for !isDone.Load() {
			if info, err := os.Stat(path + TemporarySuffix); err == nil && info.Mode().Perm() != 0o600 {
				wasExposed.Store(true)
			}
		}
	})
	defer observer.Wait()
	defer isDone.Store(true)
	for range 2000 {
		pending, err := createPendingFile(vfs.Default, path)
		require.NoError(t, err)
		pending.abort()
	}
	if wasExposed.Load() {
		t.Error("the temporary file had a mode other than 0600")
	}
}

func TestUnsyncedWriteLeavesAnOpenFileUnchanged(t *testing.T) {
	path, modifiedAt := filepath.Join(t.TempDir(), "file"), time.Unix(1_000_000, 0)
	require.NoError(t, WriteUnsyncedFile(path, []byte("old"), time.Time{}))
	reader := lo.Must(os.Open(path))
	defer reader.Close()
	require.NoError(t, WriteUnsyncedFile(path, []byte("new"), modifiedAt))
	require.Equal(t, "old", string(lo.Must(io.ReadAll(reader))))
	require.Equal(t, "new", string(lo.Must(os.ReadFile(path))))
	info := lo.Must(os.Stat(path))
	require.Equal(t, modifiedAt, info.ModTime())
	require.Equal(t, os.FileMode(0o600), info.Mode())
}
