package volumestore

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
)

// holdInterval is the time between checks that the engine still protects unchanged volumes.
const holdInterval = 15 * time.Second

// heldVolumes lists the engine's volumes that are copies in place, and that the engine must therefore protect from a prune.
type heldVolumes struct {
	// engineMutex serializes the requests to the engine, and guards heldAt and heldNames, which are those of the last successful one.
	engineMutex sync.Mutex
	heldAt      time.Time
	heldNames   []string

	mutex sync.Mutex
	// namesByCopyID has "" for a copy that is being deleted. It includes the markers of earlier processes once isLoaded is set.
	namesByCopyID map[uint64]string
	isLoaded      bool
}

// recordCopy notes the marker of a copy or, if file is nil, its deletion.
func (h *heldVolumes) recordCopy(copyID uint64, file *markerFile) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.namesByCopyID == nil {
		h.namesByCopyID = map[uint64]string{}
	}
	if file == nil {
		h.namesByCopyID[copyID] = ""
	} else if mayBePruned(file) {
		h.namesByCopyID[copyID] = file.Origin.Source
	}
}

func mayBePruned(file *markerFile) bool {
	origin := file.Origin
	return file.IsInPlace && origin.Type == api.MountType_MOUNT_TYPE_VOLUME && !origin.UsesPlugin() && !origin.MountsDevice()
}

func (s *Store) listHeldNames() ([]string, error) {
	h := &s.held
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if !h.isLoaded {
		loaded := map[uint64]string{}
		if err := s.runChecked(func() error {
			return s.visitMarkers(func(copyID uint64, file *markerFile) error {
				if mayBePruned(file) {
					loaded[copyID] = file.Origin.Source
				}
				return nil
			})
		}); err != nil {
			return nil, err
		}
		maps.Copy(loaded, h.namesByCopyID)
		h.namesByCopyID, h.isLoaded = loaded, true
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(maps.Values(h.namesByCopyID))), func(name string) bool { return name == "" }), nil
}

// HoldVolumes makes the engine protect the volumes that are copies in place. The agent calls it periodically.
func (s *Store) HoldVolumes(ctx context.Context) error {
	h := &s.held
	h.engineMutex.Lock()
	defer h.engineMutex.Unlock()
	names, err := s.listHeldNames()
	isCurrent := !h.heldAt.IsZero() && slices.Equal(names, h.heldNames) && (len(names) == 0 || time.Since(h.heldAt) < holdInterval)
	if err != nil || isCurrent {
		return err
	}
	h.heldAt = time.Time{}
	if err = s.config.Engine.HoldVolumes(ctx, s.GetKey().String(), names); err == nil {
		h.heldAt, h.heldNames = time.Now(), names
	}
	return err
}
