package api

import "slices"

// overflowOffset is the difference between the number of an overflow stream and that of its stream.
const overflowOffset = EventStream_EVENT_STREAM_CLUSTER_OVERFLOW - EventStream_EVENT_STREAM_CLUSTER

// IsOverflow reports whether x holds the events of another stream that exceeded their operator's budget.
func (x EventStream) IsOverflow() bool {
	return x >= EventStream_EVENT_STREAM_CLUSTER_OVERFLOW && x <= EventStream_EVENT_STREAM_SCALE_DOWNS_OVERFLOW
}

// GetOverflow returns the overflow stream of x, or EVENT_STREAM_UNSPECIFIED if it has none.
func (x EventStream) GetOverflow() EventStream {
	if overflow := x + overflowOffset; overflow.IsOverflow() {
		return overflow
	}
	return EventStream_EVENT_STREAM_UNSPECIFIED
}

// AddOverflowStreams returns streams and their overflow streams, in order.
func AddOverflowStreams(streams ...EventStream) []EventStream {
	all := slices.Clone(streams)
	for _, stream := range streams {
		if overflow := stream.GetOverflow(); overflow.IsOverflow() {
			all = append(all, overflow)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
