package orchestrator

import (
	"cmp"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state/spec"
	"github.com/quorate/quorate/internal/state/store"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func searchExclusion(entries []*statepb.Exclusion, serviceID uint64) (index int, found bool) {
	return slices.BinarySearchFunc(entries, serviceID, func(entry *statepb.Exclusion, id uint64) int { return cmp.Compare(entry.GetServiceId(), id) })
}

// updateExclusions returns w.Exclusions after the command with cause, which gives w the spec next.
func updateExclusions(st *store.Store, w *store.Worker, next *api.WorkerSpec, cause *api.Cause) *statepb.ExclusionList {
	if next == w.Spec || w.Tasks.Len() == 0 {
		return w.Exclusions
	}
	terms, entries := spec.ListWorkerTerms(next), slices.Clone(w.Exclusions.GetEntries())
	for t := range w.Tasks.All() {
		placement := &st.FindService(t.Template.ServiceID).Config.Placement
		index, found := searchExclusion(entries, t.Template.ServiceID)
		switch isAdmitted := placement.Admits(terms); {
		case isAdmitted && found:
			entries = slices.Delete(entries, index, index+1)
		case !isAdmitted && !found && placement.Admits(w.Terms):
			entries = slices.Insert(entries, index, &statepb.Exclusion{ServiceId: t.Template.ServiceID, Cause: cause})
		}
	}
	return &statepb.ExclusionList{Entries: entries}
}

// getExclusionCause returns the command in w.Exclusions that has excluded s from w, or else workerCause.
func getExclusionCause(w *store.Worker, s *store.Service, workerCause *api.Cause) *api.Cause {
	if index, found := searchExclusion(w.Exclusions.GetEntries(), s.ID); found {
		return w.Exclusions.Entries[index].GetCause()
	}
	return workerCause
}
