package api

import (
	"cmp"
	"maps"
	"slices"
)

// RegionSums adds up workers by the name of their region.
type RegionSums map[string]*RegionInfo

// AddWorker adds the spec, the liveness, the task count and the reservations of worker.
func (s RegionSums) AddWorker(worker *WorkerInfo) {
	name := worker.GetSpec().GetRegion()
	region := s[name]
	if region == nil {
		region = &RegionInfo{Name: name}
		s[name] = region
	}
	if region.WorkerCount++; worker.Down {
		region.DownCount++
	}
	region.TaskCount += uint64(worker.TaskCount)
	region.CpuMillis += uint64(worker.GetSpec().GetCpuMillis())
	region.ReservedCpuMillis += uint64(worker.ReservedCpuMillis)
	region.MemoryMib += uint64(worker.GetSpec().GetMemoryMib())
	region.ReservedMemoryMib += uint64(worker.ReservedMemoryMib)
}

// ListRegions returns the sums in the order of their names.
func (s RegionSums) ListRegions() []*RegionInfo {
	return slices.SortedFunc(maps.Values(s), func(a, b *RegionInfo) int { return cmp.Compare(a.Name, b.Name) })
}
