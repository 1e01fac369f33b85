package manager

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/wire/link"
)

// A concentrator without a trunk holds its workers for link.MaxTrunkOutage, and drops their heartbeats. It does so across a restart of
// its manager, even one that no longer lists it, so a file tells the next process that this one had concentrators.

const concentratorMarkerName = "has-concentrators"

func (m *Manager) getConcentratorMarkerPath() string {
	return filepath.Join(m.config.DataDirectory, concentratorMarkerName)
}

// getHoldEnd returns when the last concentrator of an earlier process releases its workers, or zero if there was none.
func (m *Manager) getHoldEnd() time.Time {
	if _, err := os.Stat(m.getConcentratorMarkerPath()); err != nil && len(m.config.Concentrators) == 0 {
		return time.Time{}
	}
	return time.Now().Add(link.MaxTrunkOutage)
}

// updateConcentratorMarker writes the file at once, or removes it when no concentrator can hold a worker any more.
func (m *Manager) updateConcentratorMarker(ctx context.Context) {
	var err error
	if len(m.config.Concentrators) > 0 {
		err = storage.WriteFile(vfs.Default, m.getConcentratorMarkerPath(), nil)
	} else if wait.Sleep(ctx, link.MaxTrunkOutage) == nil {
		err = os.Remove(m.getConcentratorMarkerPath())
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		m.config.Logger.Warn("cannot record whether the manager has concentrators", "error", err)
	}
}
