package store

import (
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/quorate/quorate/api"
)

const (
	// UpWorkerFenceFlag is added to the FenceClockMs of an indefinite fence if its worker was up at the removal. Its task may then
	// be stopping, so no command ends that fence at once.
	UpWorkerFenceFlag int64 = 1 << 61
	// RemovalMarginMs is the time for a worker that is up to learn of its removal.
	RemovalMarginMs = 10_000
)

// IsFencedByUpWorker reports whether c has an indefinite fence with UpWorkerFenceFlag.
func (c *Claim) IsFencedByUpWorker() bool {
	return c.FenceClockMs >= IndefiniteFenceClockMs+UpWorkerFenceFlag
}

// GetFenceExpiry returns the FenceClockMs that replaces the indefinite fence of c, if its task may begin to stop now.
func (st *Store) GetFenceExpiry(c *Claim) int64 {
	return st.ClockMs + c.FenceClockMs%UpWorkerFenceFlag + RemovalMarginMs
}

// getFencedWorkerKeys returns the keys of the removed workers whose claims have an indefinite fence.
func (st level4Model) getFencedWorkerKeys() map[string]bool {
	keys := map[string]bool{}
	for _, c := range st.Volumes.claims.fenced.All() {
		if c.FenceClockMs >= IndefiniteFenceClockMs {
			keys[string(c.WorkerKey)] = true
		}
	}
	return keys
}

// ListIndefiniteFencesByKey is ListIndefiniteFences for the removed worker with workerKey.
func (st *Store) ListIndefiniteFencesByKey(workerKey []byte) (claims []*Claim) {
	for _, c := range st.Volumes.claims.fenced.All() {
		if c.FenceClockMs >= IndefiniteFenceClockMs && string(c.WorkerKey) == string(workerKey) {
			claims = append(claims, c)
		}
	}
	return claims
}

func (st level4Model) getRejoinedWorkers() map[string]*api.WorkerSpec {
	workers := map[string]*api.WorkerSpec{}
	for _, c := range st.Volumes.claims.fenced.All() {
		if index, found := st.WorkersByName.Get(c.WorkerName); found && c.FenceClockMs >= IndefiniteFenceClockMs {
			if w := st.Workers.Get(index); runsContainers(w.Spec) {
				workers[string(c.WorkerKey)] = w.Spec
			}
		}
	}
	return workers
}

func (t *claimTable) indexFence(c *Claim, isPresent bool) {
	key := string(c.Key)
	setClaim(&t.fenced, key, c, isPresent)
	setClaim(&t.fencesByService, makeFenceKey(c, c.Slot)+key[len(c.Volume):], c, isPresent)
	if c.IsShared() {
		setClaim(&t.sharedFences, key, c, isPresent)
	}
	if c.FenceClockMs >= IndefiniteFenceClockMs {
		setClaim(&t.indefiniteFences, c.WorkerName+"\x00"+key, c, isPresent)
	} else {
		setClaim(&t.timedFences, key, c, isPresent)
	}
}

// makeFenceKey returns the position of the slot with number among the fences of the volume and service of c. Shared ones are last.
func makeFenceKey(c *Claim, number uint32) string {
	key := append([]byte(c.Volume), byte(CountIf(c.IsShared())))
	return string(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, c.ServiceId), number))
}

// FindLeftFence returns one of ListFencedClaims for whose slot HasLeftVolume holds, or nil. It passes over consecutive slots at once.
func (st *Store) FindLeftFence(volume VolumeID, onlyShared bool) *Claim {
	fences := &st.Volumes.claims.fencesByService
	_, c, _ := fences.Seek(string(append([]byte(volume), byte(CountIf(onlyShared)))))
	for c != nil && c.Volume == volume {
		if st.HasLeftVolume(c.ServiceId, c.Slot, volume, true) {
			return c
		}
		s, next := st.FindService(c.ServiceId), c.Slot+1
		if slices.ContainsFunc(s.Config.Template.Data.Mounts, func(m VolumeMount) bool { return m.IsWritable && !m.IsPerSlot && m.patternID == volume }) {
			if next = s.Slots.SeekFreeIndex(c.Slot) + 1; s.hasExcessSlots() {
				next = min(next, s.Replicas+1)
			}
		}
		_, c, _ = fences.Seek(makeFenceKey(c, next))
	}
	return nil
}

// ListFencedClaims iterates over the claims on volume whose task on a removed worker may still write it. With onlyShared it
// omits those on local copies.
func (st *Store) ListFencedClaims(volume VolumeID, onlyShared bool) iter.Seq[*Claim] {
	claims := &st.Volumes.claims.fenced
	if onlyShared {
		claims = &st.Volumes.claims.sharedFences
	}
	return func(yield func(*Claim) bool) {
		for key, c := range claims.Ascend(string(volume)) {
			if !strings.HasPrefix(key, string(volume)) || !yield(c) {
				return
			}
		}
	}
}

// ListIndefiniteFences returns the claims that have such a fence because of the removed worker with workerName.
func (st *Store) ListIndefiniteFences(workerName string) []*Claim {
	return slices.DeleteFunc(listClaims(&st.Volumes.claims.indefiniteFences, workerName+"\x00"), func(c *Claim) bool { return c.WorkerName != workerName })
}
