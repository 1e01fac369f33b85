package store

import (
	"slices"
)

// RowsPerScanCost defines the scan cost, which estimates the work that an operation does on stored state. One unit stands for a claim that it rewrites, a KiB that it
// hashes or parses, or RowsPerScanCost rows that it only reads.
const RowsPerScanCost = 16

// MeasureMove returns the scan cost of a move of the slot with number of s.
func (st *Store) MeasureMove(s *Service, number uint32) (cost int) {
	rowCount := st.Workers.Len()
	for r := range s.Config.ListSlotRevisions() {
		cost += st.MeasureVolumeCheck(r.Template, number)
		for index := range r.Template.Data.Mounts {
			mount := &r.Template.Data.Mounts[index]
			cost += len(st.ListCounterparts(r.Template, number, mount)) + len(slices.Collect(st.ListGlobalCopies(r.Template, mount)))
			rowCount += len(listClaims(&st.Volumes.claims.byVolume, string(mount.GetID(number))))
		}
	}
	return cost + rowCount/RowsPerScanCost
}
