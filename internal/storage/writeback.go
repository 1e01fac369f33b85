package storage

import "github.com/quorate/quorate/internal/storage/vfs"

// writebackWriter appends to file, and starts writeback at intervals of snapshotWritebackBytes.
type writebackWriter struct {
	file vfs.File
	// Writeback has been started for the first startedSize of the file's size bytes.
	size, startedSize int64
}

func (w *writebackWriter) Write(data []byte) (int, error) {
	count, err := w.file.Write(data)
	w.size += int64(count)
	end := (w.size - writebackMarginBytes) / pageBytes * pageBytes
	if err != nil || end < w.startedSize+snapshotWritebackBytes {
		return count, err
	}
	isComplete, err := w.file.StartWriteback(end)
	if w.startedSize = end; isComplete {
		w.startedSize = w.size
	}
	return count, err
}
