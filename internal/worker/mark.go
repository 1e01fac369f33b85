package worker

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/worker/guard"
)

// The mark is written after the agent has acted, never before. A restarted agent reads its assignment first, so the
// stored mark is a second defense, and losing its newest value or the whole file is safe.

const (
	markFileName = "mark"
	markVersion  = 1
)

// markFile is the state of the mark's coalesced writes.
type markFile struct {
	file  *storage.Mark
	saved guard.Position
	// timer is not nil while a write is scheduled or in progress.
	timer *time.Timer
}

// getMarkPrefix returns what precedes the big-endian epoch and height in the stored value.
func getMarkPrefix(clusterID certificate.Hash) []byte {
	return append([]byte{markVersion}, clusterID[:]...)
}

// openMark returns the stored mark, or zero if there is none for this cluster, as after a restore.
func (a *Agent) openMark() (guard.Position, error) {
	path := filepath.Join(a.config.DataDirectory, markFileName)
	file, err := storage.OpenMark(vfs.Default, path)
	if errors.Is(err, storage.ErrDamaged) {
		a.config.Logger.Warn("replacing the damaged mark", "path", path)
		if err = os.Remove(path); err == nil {
			file, err = storage.OpenMark(vfs.Default, path)
		}
	}
	if err != nil {
		return guard.Position{}, fmt.Errorf("open the mark: %w", err)
	}
	a.markFile.file = file
	value, found := bytes.CutPrefix(file.Load(), getMarkPrefix(a.config.Trust.ClusterID()))
	if !found || len(value) != 16 {
		return guard.Position{}, nil
	}
	return guard.Position{Epoch: binary.BigEndian.Uint64(value), Height: binary.BigEndian.Uint64(value[8:])}, nil
}

func (a *Agent) scheduleMarkWrite() {
	if !a.running || a.markFile.timer != nil || a.markFile.saved == a.guard.GetMark() {
		return
	}
	a.background.Add(1)
	a.markFile.timer = time.AfterFunc(addJitter(markDelay), func() {
		defer a.background.Done()
		a.saveMark()
	})
}

func (a *Agent) cancelMarkWrite() {
	if a.markFile.timer != nil && a.markFile.timer.Stop() {
		a.background.Done()
	}
}

// saveMark writes the mark if it has changed. It takes the mutex itself.
func (a *Agent) saveMark() {
	a.mutex.Lock()
	mark, saved := a.guard.GetMark(), a.markFile.saved
	a.mutex.Unlock()
	if mark != saved {
		value := binary.BigEndian.AppendUint64(getMarkPrefix(a.config.Trust.ClusterID()), mark.Epoch)
		if err := a.markFile.file.Store(binary.BigEndian.AppendUint64(value, mark.Height)); err != nil {
			a.config.Logger.Warn("cannot write the mark", "error", err)
		}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.markFile.saved, a.markFile.timer = mark, nil
	a.scheduleMarkWrite()
}
