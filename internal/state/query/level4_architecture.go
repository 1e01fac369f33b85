package query

import "github.com/quorate/quorate/internal/state/spec"

// ReduceArchitecture returns the architecture that an agent has stated, or "" if it is unknown, or no report may have it at the
// state's feature level.
func (q *Reader) ReduceArchitecture(stated string) string {
	if q.store.IsBelowLevel5() || !spec.IsKnownArchitecture(stated) {
		return ""
	}
	return stated
}
