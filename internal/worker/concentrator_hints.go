package worker

import (
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/wire/link"
)

const concentratorsFileName = "concentrators"

// concentratorsFile holds the content of the file with concentratorsFileName.
type concentratorsFile struct {
	// writeMutex serializes the writes, and Agent.mutex guards the other fields.
	writeMutex    sync.Mutex
	hints         link.ConcentratorHints
	isWriteQueued bool
}

// SaveConcentratorHints replaces the concentrators that the next agent in directory dials first. It keeps only those of the current
// managers of trust. The file is not synced, because its loss costs only a referral.
func SaveConcentratorHints(directory string, trust *certificate.Trust, hints link.ConcentratorHints) error {
	return storage.WriteUnsyncedFile(filepath.Join(directory, concentratorsFileName), hints.Encode(trust.Current().Set().Managers), time.Time{})
}

// loadConcentratorHints returns none if the file is missing, unreadable or damaged.
func loadConcentratorHints(directory string) link.ConcentratorHints {
	encoded, _ := os.ReadFile(filepath.Join(directory, concentratorsFileName))
	return link.DecodeConcentratorHints(encoded)
}

// recordConcentrators is link.Config.OnConcentrators.
func (a *Agent) recordConcentrators(managerAddress string, addresses []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if file := &a.concentratorsFile; file.hints.Set(managerAddress, addresses) && !file.isWriteQueued {
		file.isWriteQueued = true
		a.background.Go(a.saveConcentratorHints)
	}
}

func (a *Agent) saveConcentratorHints() {
	file := &a.concentratorsFile
	file.writeMutex.Lock()
	defer file.writeMutex.Unlock()
	a.mutex.Lock()
	trust, hints := a.trust, maps.Clone(file.hints)
	file.isWriteQueued = false
	a.mutex.Unlock()
	if err := SaveConcentratorHints(a.config.DataDirectory, trust, hints); err != nil {
		a.config.Logger.Warn("cannot store the addresses of the concentrators", "error", err)
	}
}
