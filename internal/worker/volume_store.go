package worker

import (
	"bytes"
	"context"
	"strings"
	"time"
	"unicode"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/volumestore"
)

// storeAccess is the agent's hold on its store of volumes.
type storeAccess struct {
	// ctx ends with Run.
	ctx context.Context
	// opened and wasOpened belong to the goroutine that has set isChecking.
	opened    *volumestore.Store
	wasOpened bool

	isChecking, isHolding bool
	// holdError is the last failure of holdVolumes that was logged.
	holdError string
	checkedAt time.Time
	// usable is opened once the agent may state its key, and otherwise nil.
	usable *volumestore.Store
	// status is what the agent states: a key with possessionProof, a problem, or nil for nothing yet.
	status          *api.VolumeStoreStatus
	possessionProof []byte
}

// hasVolumeStore reports whether the agent needs a store. Below feature level 5 it creates none, so that the operator can still
// choose the directory.
func (a *Agent) hasVolumeStore() bool {
	traits := &a.launcher.traits
	return traits.Volumes != nil && traits.Runtime == api.Runtime_RUNTIME_CONTAINER && a.getFeatureLevel() >= api.VolumeObjectsFeatureLevel
}

// findStore returns the store if assignment lets the agent change its markers and mount its copies, and otherwise nil.
func (a *Agent) findStore(assignment *workerpb.Assignment) *volumestore.Store {
	if assignment.RestoreId != 0 || len(assignment.StoreKey) > 0 && !bytes.Equal(assignment.StoreKey, a.store.status.GetKey()) {
		return nil
	}
	return a.store.usable
}

// requestStoreCheck opens the store in the background, or verifies every storeCheckInterval that it is still there.
func (a *Agent) requestStoreCheck() {
	isDue := a.store.status == nil || time.Since(a.store.checkedAt) >= storeCheckInterval
	if a.running && isDue && !a.store.isChecking && a.hasVolumeStore() {
		a.store.isChecking = true
		hasStoppedPredecessors := len(a.listOccupiedSources()) == 0
		a.background.Go(func() { a.checkStore(hasStoppedPredecessors) })
	}
}

// checkStore updates a.store. It takes the mutex itself.
func (a *Agent) checkStore(hasStoppedPredecessors bool) {
	store, err := a.openStore()
	// The cluster takes the key in a new worker's status as the exit of the tasks that earlier workers have run with the store.
	if err == nil && !store.IsTakenOver() && hasStoppedPredecessors {
		err = store.TakeOver(a.store.ctx)
	}
	var status *api.VolumeStoreStatus
	if err != nil {
		store, status = nil, &api.VolumeStoreStatus{Problem: formatLine(err.Error(), api.MaxProblemMessageBytes)}
	} else if key := store.GetKey(); store.IsTakenOver() {
		status = &api.VolumeStoreStatus{Key: key[:]}
	} else {
		store = nil
	}

	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.store.isChecking, a.store.checkedAt, a.store.usable = false, time.Now(), store
	if store != nil && a.running && !a.store.isHolding {
		a.store.isHolding = true
		a.background.Go(func() { a.holdVolumes(store) })
	}
	if status.EqualVT(a.store.status) {
		if status == nil && !hasStoppedPredecessors && len(a.listOccupiedSources()) == 0 {
			a.requestStoreCheck()
		}
		return
	}
	a.store.status, a.store.possessionProof = status, nil
	if store != nil {
		a.store.possessionProof = store.ProvePossession(a.trust.ClusterID())
		a.config.Logger.Info("using the store of volumes", "directory", store.GetDirectory(), "key", store.GetKey())
	} else if err != nil && a.running {
		a.config.Logger.Error("starting no task with a local volume", "error", err)
	}
	a.requestReconcile()
}

// holdVolumes runs apart from checkStore, which must not wait for the engine. It takes the mutex itself.
func (a *Agent) holdVolumes(store *volumestore.Store) {
	err := store.HoldVolumes(a.store.ctx)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.store.isHolding = false
	if err != nil && a.store.ctx.Err() == nil && err.Error() != a.store.holdError {
		a.store.holdError = err.Error()
		a.config.Logger.Warn("cannot protect external and migrated volumes from a prune; retrying", "error", err)
	}
}

func (a *Agent) openStore() (*volumestore.Store, error) {
	access := &a.store
	if access.opened != nil && access.opened.Check() == nil {
		return access.opened, nil
	}
	a.closeStore()
	var err error
	access.opened, err = volumestore.Open(volumestore.Config{
		Directory: a.config.VolumesDirectory, DataDirectory: a.config.DataDirectory, ReplacesStore: a.config.ReplacesStore && !access.wasOpened,
		WorkerName: a.config.Name, WorkerKey: a.config.Key.Public(), Engine: a.launcher.traits.Volumes,
	})
	access.wasOpened = access.wasOpened || err == nil
	return access.opened, err
}

func (a *Agent) closeStore() {
	if a.store.opened != nil {
		// The kernel releases the lock even if this fails.
		_ = a.store.opened.Close()
		a.store.opened = nil
	}
}

// formatLine returns at most maxBytes of text as valid UTF-8 without control characters.
func formatLine(text string, maxBytes int) string {
	text = strings.Map(func(character rune) rune {
		if unicode.IsPrint(character) {
			return character
		}
		return ' '
	}, text)
	return strings.ToValidUTF8(text[:min(len(text), maxBytes)], "")
}
