package worker

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/storage"
	"github.com/quorate/quorate/internal/storage/vfs"
	"github.com/quorate/quorate/internal/worker/driver"
)

// The managers know a task that has left the assignment, but a restarted agent cannot see that in the assignment. A file
// tells it. Without the file, other writers of such a task's volumes only wait for its exit.

const orderedStopsFileName = "ordered-stops.json"

// orderedStops is the content of that file.
type orderedStops struct {
	ClusterID certificate.Hash  `json:"cluster_id"`
	WorkerKey string            `json:"worker_key"`
	Tasks     []driver.Identity `json:"tasks"`
}

// orderedStopsFile serializes the writes of the file, which run without the agent's mutex.
type orderedStopsFile struct {
	mutex sync.Mutex
	saved []driver.Identity
}

// loadOrderedStops returns nothing after a restore or a new join, or if the file is missing or damaged.
func (a *Agent) loadOrderedStops() []driver.Identity {
	var stops orderedStops
	encoded, err := os.ReadFile(filepath.Join(a.config.DataDirectory, orderedStopsFileName))
	if err != nil || json.Unmarshal(encoded, &stops) != nil ||
		stops.ClusterID != a.config.Trust.ClusterID() || stops.WorkerKey != a.config.Key.Public().String() {
		return nil
	}
	return stops.Tasks
}

// saveOrderedStops stores the running writers that an assignment has had and a later one omits. It takes the mutex itself.
func (a *Agent) saveOrderedStops() {
	a.orderedStopsFile.mutex.Lock()
	defer a.orderedStopsFile.mutex.Unlock()
	stops := orderedStops{ClusterID: a.config.Trust.ClusterID(), WorkerKey: a.config.Key.Public().String()}
	a.mutex.Lock()
	for _, known := range a.tasks {
		if known.isOmitted && known.isConfirmedWriter() {
			stops.Tasks = append(stops.Tasks, known.Identity)
		}
	}
	a.mutex.Unlock()
	slices.SortFunc(stops.Tasks, func(first, second driver.Identity) int { return cmp.Compare(first.ID, second.ID) })
	if slices.Equal(stops.Tasks, a.orderedStopsFile.saved) {
		return
	}
	encoded, err := json.Marshal(stops)
	if err == nil {
		err = storage.WriteFile(vfs.Default, filepath.Join(a.config.DataDirectory, orderedStopsFileName), encoded)
	}
	if err != nil {
		a.config.Logger.Warn("cannot write "+orderedStopsFileName, "error", err)
		return
	}
	a.orderedStopsFile.saved = stops.Tasks
}
