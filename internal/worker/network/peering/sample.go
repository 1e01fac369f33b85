package peering

import (
	"crypto/rand"
	"encoding/hex"
	"slices"
	"time"

	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// A worker whose peers do not respond cannot tell whose fault that is, because it knows only the workers that it sends to. It then
// fetches the routes of a sample of all workers, and probes those too. It finds them by querying random names.

// Reachability summarizes the probes of the peers that a worker sends to.
type Reachability int

const (
	// AllReachable holds unless a peer has been silent for long.
	AllReachable Reachability = iota
	// SomeReachable holds if another worker responds, which may be one of the sample.
	SomeReachable
	// NoneReachable holds if no other worker does.
	NoneReachable
)

// UpdateSample discards the sample, keeps it or extends it. A full sample loses its oldest member, which may be down. It reports
// whether ListSelections has gained a selection.
func (t *Table) UpdateSample(reachability Reachability) (hasNewSelection bool) {
	t.randomIDs = nil
	if reachability == AllReachable && len(t.sample) > 0 {
		t.sample = nil
		t.version++
	}
	if reachability != NoneReachable || !t.IsOnDemand() {
		return false
	}
	if len(t.sample) == maxSampleCount {
		t.sample = t.sample[1:]
		t.version++
	}
	// Several names can lead to one worker.
	t.randomIDs = make([]WorkerID, 2*(maxSampleCount-len(t.sample)))
	for index := range t.randomIDs {
		_, _ = rand.Read(t.randomIDs[index][:])
	}
	return true
}

// ListSample returns the members of the sample that have a route.
func (t *Table) ListSample() []WorkerID {
	return slices.DeleteFunc(slices.Clone(t.sample), func(id WorkerID) bool { return !t.hasRoute(id) })
}

func (t *Table) hasRoute(id WorkerID) bool { return t.listed[id] != nil || t.held[id] != nil }

// applyRandomIDs adds the workers to which randomIDs have led to the sample, and reports whether it has requested a route.
func (t *Table) applyRandomIDs(now time.Time) (hasNewSelection bool) {
	t.randomIDs = slices.DeleteFunc(t.randomIDs, func(random WorkerID) bool {
		closest := t.view[discovery.GetClosestRouteSelection(random.getSelection())]
		if closest == nil {
			return false
		}
		var id WorkerID
		decoded, _ := hex.DecodeString(closest.Key)
		if copy(id[:], decoded) == len(id) && id != t.ownID && len(t.sample) < maxSampleCount && !slices.Contains(t.sample, id) {
			t.sample = append(t.sample, id)
			t.version++
			if !t.hasRoute(id) {
				t.requested[id], hasNewSelection = now, true
			}
		}
		return true
	})
	return hasNewSelection
}
