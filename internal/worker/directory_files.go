package worker

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

const (
	directoryFileName = "endpoints.json"
	// durableFileBytesPerSecond bounds the writes of the durable file, whose routes take 100 bytes for each worker of the
	// cluster, and whose endpoints can change at every poll. maxDurableFileDelay bounds the pause after one write.
	durableFileBytesPerSecond = 32 << 10
	maxDurableFileDelay       = 30 * time.Second
)

// directoryFiles stores the worker's copies of the directory twice. The runtime file is in memory, lasts as long as the
// data path, and is written before that changes. The durable file serves after a reboot, and is written in the
// background, so that a slow or full disk neither delays the endpoints nor brings back older ones.
type directoryFiles struct {
	// runtimePath is empty if the consumer has no such directory.
	runtimePath, durablePath string
	clusterID                certificate.Hash
	logger                   *slog.Logger
	// unwritten holds the newest content that the durable file lacks.
	unwritten chan []byte
}

func newDirectoryFiles(config *Config) *directoryFiles {
	f := &directoryFiles{
		durablePath: filepath.Join(config.DataDirectory, directoryFileName), clusterID: config.Trust.ClusterID(),
		logger: config.Logger, unwritten: make(chan []byte, 1),
	}
	if consumer, hasDirectory := config.Endpoints.(discovery.DataPath); hasDirectory {
		f.runtimePath = filepath.Join(consumer.GetRuntimeDirectory(), directoryFileName)
	}
	return f
}

// loadMirror returns the copies in the newer file, or an empty mirror. That is the durable one if release 0.3.0, which
// writes no other, has run meanwhile. isLost is set if a file exists and none is readable.
func (f *directoryFiles) loadMirror(workerKey certificate.PublicKey) (newest *discovery.Mirror, isLost bool) {
	for _, path := range []string{f.runtimePath, f.durablePath} {
		mirror := discovery.NewMirror(workerKey)
		switch err := mirror.Load(path, f.clusterID); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			f.logger.Warn("cannot read the stored endpoints", "path", path, "error", err)
			isLost = true
		case newest == nil || newest.HasOlderFile(mirror):
			newest = mirror
		}
	}
	if newest == nil {
		return discovery.NewMirror(workerKey), isLost
	}
	return newest, false
}

// storeMirror does not wait for the disk. It is not safe for concurrent use.
func (f *directoryFiles) storeMirror(mirror *discovery.Mirror) {
	encoded, err := mirror.Encode(f.clusterID)
	if err == nil {
		select {
		case <-f.unwritten:
		default:
		}
		f.unwritten <- encoded
		err = f.writeRuntimeFile(encoded)
	}
	if err != nil {
		f.logger.Warn("cannot store the endpoints", "path", f.runtimePath, "error", err)
	}
}

// writeRuntimeFile removes the file if it cannot replace it, because loadMirror prefers it at an equal position.
func (f *directoryFiles) writeRuntimeFile(encoded []byte) error {
	if f.runtimePath == "" {
		return nil
	}
	if err := storage.WriteUnsyncedFile(f.runtimePath, encoded, time.Time{}); err != nil {
		return errors.Join(err, os.RemoveAll(f.runtimePath))
	}
	return nil
}

// writeDurableFiles returns when ctx has ended and the newest content has been written.
func (f *directoryFiles) writeDurableFiles(ctx context.Context) {
	for ctx.Err() == nil || len(f.unwritten) > 0 {
		select {
		case <-ctx.Done():
		case encoded := <-f.unwritten:
			if err := renameio.WriteFile(f.durablePath, encoded, 0o600); err != nil {
				f.logger.Warn("cannot store the endpoints", "path", f.durablePath, "error", err)
			}
			_ = wait.Sleep(ctx, min(time.Duration(len(encoded))*time.Second/durableFileBytesPerSecond, maxDurableFileDelay))
		}
	}
}
