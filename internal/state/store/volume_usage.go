package store

import (
	"iter"
	"strings"

	"github.com/quorate/quorate/api"
)

// A volume and its copies count in the usage of the stack that has created the volume, because a grant can allow any name.

type volumeUsage struct{ volumeCount, copyCount int64 }

func (u volumeUsage) addTo(sum usageSum) usageSum {
	sum.fixed[ResourceVolumes] += u.volumeCount
	sum.fixed[ResourceCopies] += u.copyCount
	return sum
}

// addVolumeUsage adds delta to the usage of the stack of definition.
func (st *Store) addVolumeUsage(definition *api.VolumeDefinition, delta volumeUsage) {
	if delta == (volumeUsage{}) {
		return
	}
	// The services of a stack start with this name.
	ownerName := definition.GetStack() + "_"
	next, _ := st.Catalog.usages.Get(ownerName)
	if next = (volumeUsage{next.volumeCount + delta.volumeCount, next.copyCount + delta.copyCount}); next == (volumeUsage{}) {
		st.Catalog.usages.Delete(ownerName)
	} else {
		st.Catalog.usages.Set(ownerName, next)
	}
	st.updatePrefixUsages(ownerName, delta.addTo)
}

func (st *Store) listVolumeUsages(prefix string) iter.Seq2[string, volumeUsage] {
	return func(yield func(string, volumeUsage) bool) {
		for ownerName, counts := range st.Catalog.usages.Ascend(prefix) {
			if !strings.HasPrefix(ownerName, prefix) || !yield(ownerName, counts) {
				return
			}
		}
	}
}

// MeasureVolumeUsageCost returns the scan cost of the volumes' part in TrackPrefix for prefix.
func (st *Store) MeasureVolumeUsageCost(prefix string) int {
	if prefix == "" {
		return 0
	}
	rowCount := 0
	for range st.listVolumeUsages(prefix) {
		rowCount++
	}
	return 2 * rowCount / RowsPerScanCost
}
