package history

import (
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/verify/lab/clock"
)

const (
	// formatVersion is the version of the records and of the file format.
	formatVersion = 1
	// fileExtension ends the name of a file: a gob stream of record slices, in which each Time is the
	// difference from the previous record's.
	fileExtension = ".history"
	// flushInterval is the least time between two writes, and so bounds what SIGKILL can lose.
	flushInterval = 10 * time.Millisecond
)

// Writer appends records to a file in the background. It is safe for concurrent use.
type Writer struct {
	// Path is the file's path.
	Path string

	mutex   sync.Mutex
	pending []Record
	// wake holds a token while pending needs a flush.
	wake     wait.Signal
	isClosed bool

	// flushMutex guards the remaining fields.
	flushMutex   sync.Mutex
	file         *os.File
	encoder      *gob.Encoder
	spare        []Record
	previousTime clock.Time
	err          error
}

// Create starts the next unused file for the component called name in directory.
func Create(directory string, clusterID certificate.Hash, kind Kind, name string, managerIndex int) (*Writer, error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	hostname, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	w := &Writer{wake: wait.NewSignal()}
	for number := 0; w.file == nil; number++ {
		w.Path = filepath.Join(directory, fmt.Sprintf("%s.%d%s", name, number, fileExtension))
		if _, err := os.Stat(w.Path + ".gz"); err == nil {
			continue
		}
		if w.file, err = os.OpenFile(w.Path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err != nil && !errors.Is(err, fs.ErrExist) {
			return nil, err
		}
	}
	w.encoder = gob.NewEncoder(w.file)
	w.Append(Record{Header: &Header{
		Version: formatVersion, ClusterID: clusterID, Kind: kind, Name: name, ManagerIndex: managerIndex,
		Machine: fmt.Sprintf("%s/%.36s", hostname, bootID), UnixMicros: time.Now().UnixMicro(),
	}})
	w.Flush()
	go func() {
		for range w.wake {
			w.Flush()
			time.Sleep(flushInterval)
		}
	}()
	return w, nil
}

// Append queues record, which the caller must not modify afterwards. A zero Time stands for the current time.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isClosed {
		return
	}
	if record.Time == 0 {
		record.Time = clock.Now()
	}
	w.pending = append(w.pending, record)
	w.wake.Notify()
}

// Flush hands the queued records to the kernel, where they survive SIGKILL. Close reports any failure.
func (w *Writer) Flush() {
	w.flushMutex.Lock()
	defer w.flushMutex.Unlock()
	w.mutex.Lock()
	batch := w.pending
	w.pending = w.spare[:0]
	w.mutex.Unlock()
	for i := range batch {
		batch[i].Time, w.previousTime = batch[i].Time-w.previousTime, batch[i].Time
	}
	if len(batch) > 0 && w.err == nil {
		w.err = w.encoder.Encode(batch)
	}
	clear(batch)
	w.spare = batch
}

// Close writes the queued records, and returns the first error of any write.
func (w *Writer) Close() error {
	w.mutex.Lock()
	w.isClosed = true
	close(w.wake)
	w.mutex.Unlock()
	w.Flush()
	w.flushMutex.Lock()
	defer w.flushMutex.Unlock()
	return errors.Join(w.err, w.file.Close())
}
