package worker

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/worker/driver"
)

// A manager that has restarted accepts the first agent that uses a worker's key. An agent whose data directory may be a
// copy therefore lets the original connect first.

// locationFileName holds the location at which the data directory was last used under a lease.
const locationFileName = "location"

// describeLocation returns a text that changes if dataDirectory is copied to another path or machine, and not at a reboot.
func describeLocation(dataDirectory string) string {
	// A part that cannot be read is empty each time.
	path, _ := resolveDirectory(dataDirectory)
	machineID, _ := os.ReadFile("/etc/machine-id")
	hostName, _ := os.Hostname()
	return strings.Join([]string{strings.TrimSpace(string(machineID)), hostName, path}, "\n")
}

func (a *Agent) saveLocation() {
	path := filepath.Join(a.config.DataDirectory, locationFileName)
	if err := os.WriteFile(path, []byte(describeLocation(a.config.DataDirectory)), 0o600); err != nil {
		a.config.Logger.Warn("cannot store the location of the data directory", "error", err)
	}
}

// checkLocation sets a.hasMoved and a.mayBeCopy. An agent that has adopted running tasks is no copy on another machine.
func (a *Agent) checkLocation(records []driver.Record) {
	stored, err := os.ReadFile(filepath.Join(a.config.DataDirectory, locationFileName))
	if errors.Is(err, fs.ErrNotExist) {
		a.saveLocation()
		return
	}
	a.hasMoved = string(stored) != describeLocation(a.config.DataDirectory)
	a.mayBeCopy = a.hasMoved && !slices.ContainsFunc(records, func(record driver.Record) bool { return !record.Status.Exited })
}

// yieldToOriginal reports whether the caller must close its new stream to manager index without a request. It then
// returns only when that manager has been reachable for copyDelay.
func (a *Agent) yieldToOriginal(ctx context.Context, index int) bool {
	a.mutex.Lock()
	if a.peers[index].reachableSince.IsZero() {
		a.peers[index].reachableSince = time.Now()
	}
	remaining, mayBeCopy := copyDelay-time.Since(a.peers[index].reachableSince), a.mayBeCopy
	a.mutex.Unlock()
	if !mayBeCopy || remaining <= 0 {
		return false
	}
	// The next dial shows whether the manager is still reachable.
	_ = wait.Sleep(ctx, remaining)
	return true
}
