package history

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
