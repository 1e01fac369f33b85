package history

import "github.com/quorate/quorate/api"

// NewWithLimits returns a History with small segments, of which each stream retains retainedBytes.
func NewWithLimits(segmentBytes uint32, retainedBytes int64) History {
	h, limits := New(), defaultLimits
	limits.segmentBytes, limits.pageSegmentCount = segmentBytes, StreamCount+1
	for index := range limits.streams {
		limits.streams[index].retainedBytes = retainedBytes
	}
	h.limits = &limits
	return h
}

// CopyLimits gives h the limits of source, which a snapshot does not hold.
func (h *History) CopyLimits(source *History) { h.limits = source.limits }

// CountBudgets returns the number of stored budgets.
func (h *History) CountBudgets() int { return h.budgets.Len() }

// GetFillHours returns the time that one budget needs to fill stream, or 0 if that has no budgets.
func GetFillHours(stream api.EventStream) float64 {
	limits := defaultLimits.streams[stream]
	if limits.bytesPerSecond == 0 {
		return 0
	}
	return float64((limits.retainedBytes-limits.burstBytes)/limits.bytesPerSecond) / 3600
}
