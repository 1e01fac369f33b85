package storage

import (
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/storage/vfs"
)

// writebackRecorder discards what is written, and records the argument of each StartWriteback.
type writebackRecorder struct {
	vfs.File
	isComplete bool
	sizes      []int64
}

func (*writebackRecorder) Write(data []byte) (int, error) { return len(data), nil }

func (r *writebackRecorder) StartWriteback(size int64) (bool, error) {
	r.sizes = append(r.sizes, size)
	return r.isComplete, nil
}

func TestWritebackSkipsTheMarginAndWhatIsAlreadyWritten(t *testing.T) {
	for isComplete, expected := range map[bool][]int64{false: {1 << 20, 2 << 20, 3 << 20, 4 << 20}, true: {1 << 20, 3 << 20}} {
		file := &writebackRecorder{isComplete: isComplete}
		writer := &writebackWriter{file: file}
		for writer.size < 5<<20 {
			lo.Must(writer.Write(make([]byte, snapshotBufferBytes)))
		}
		require.Equal(t, expected, file.sizes, "isComplete is %t", isComplete)
	}
}
