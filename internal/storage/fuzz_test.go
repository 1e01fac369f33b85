package storage

import (
	"errors"
	"io"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/faultfs"
)

func FuzzOpenMarkAndSnapshot(f *testing.F) {
	const value = "stored value"
	memory := faultfs.NewMem()
	mark, writer := lo.Must(OpenMark(memory, "mark")), lo.Must(CreateSnapshot(memory, "snapshot"))
	lo.Must(writer.Write([]byte(value)))
	require.NoError(f, errors.Join(mark.Store([]byte(value)), mark.Close(), writer.Commit()))
	f.Add(mark.encodeSlot())
	f.Add(lo.Must(ReadFile(memory, "mark")))
	f.Add(lo.Must(ReadFile(memory, "snapshot")))
	f.Fuzz(func(t *testing.T, content []byte) {
		memory := faultfs.NewMem()
		require.NoError(t, WriteFile(memory, "file", content))
		if snapshot, err := OpenSnapshot(memory, "file"); err == nil {
			if actual := lo.Must(io.ReadAll(snapshot)); string(actual) != value {
				t.Fatalf("the snapshot holds %q, expected %q", actual, value)
			}
		} else if !errors.Is(err, ErrDamaged) {
			t.Fatalf("OpenSnapshot returns %v, expected ErrDamaged", err)
		}
		if mark, err := OpenMark(memory, "file"); err == nil && string(mark.Load()) != value {
			t.Fatalf("the mark holds %q, expected %q", mark.Load(), value)
		}
	})
}
