package history

import "github.com/quorate/quorate/api"

// StreamCount is the number of streams. Their api.EventStream values start at 1.
const StreamCount = 7

// overflowIndex is the index of the stream that feature level 3 has added.
const overflowIndex = int(api.EventStream_EVENT_STREAM_OVERFLOW) - 1

// Level2StreamCount is StreamCount below feature level 3.
const Level2StreamCount = overflowIndex

// These limits are part of the state machine's behavior: changing one needs a new feature level.
const (
	// FilterBlockCount and FilterBlockBytes give the Bloom filter of a segment 10 bits for each of 24,000 keys.
	FilterBlockCount = 512
	FilterBlockBytes = 60
	filterProbeCount = 6

	// budgetReportIntervalMs is the least time between two events about one exhausted budget.
	budgetReportIntervalMs = 60_000
)

type limits struct {
	// segmentBytes is the size from which the tail of a stream is sealed.
	segmentBytes uint32
	// pageSegmentCount bounds the segments that one Select decodes. It exceeds StreamCount, so that each page progresses.
	pageSegmentCount int
	streams          [StreamCount + 1]streamLimits
}

// streamLimits bounds a stream, and each key in it. One key needs (retainedBytes - burstBytes) / bytesPerSecond to fill a
// stream. That is at least 26 hours with the budget, and 85 days with the share, which applies from feature level 3.
type streamLimits struct {
	retainedBytes int64
	budget, share bucketLimits
}

type bucketLimits struct{ burstBytes, bytesPerSecond int64 }

var defaultLimits = limits{
	segmentBytes:     1 << 20,
	pageSegmentCount: 128,
	streams: [...]streamLimits{
		api.EventStream_EVENT_STREAM_ACCESS: {
			retainedBytes: 128 << 20, budget: bucketLimits{16 << 20, 1 << 10}, share: bucketLimits{8 << 20, 16},
		},
		// The overflow stream takes its size out of this one's, which keeps at least 2 GiB.
		api.EventStream_EVENT_STREAM_COMMANDS: {
			retainedBytes: 6 << 30, budget: bucketLimits{256 << 20, 64 << 10}, share: bucketLimits{32 << 20, 256},
		},
		api.EventStream_EVENT_STREAM_REJECTIONS: {
			retainedBytes: 256 << 20, budget: bucketLimits{32 << 20, 2 << 10}, share: bucketLimits{32 << 20, 32},
		},
		api.EventStream_EVENT_STREAM_CLUSTER:     {retainedBytes: 256 << 20},
		api.EventStream_EVENT_STREAM_TASKS:       {retainedBytes: 2 << 30},
		api.EventStream_EVENT_STREAM_SCALE_DOWNS: {retainedBytes: 1 << 30},
		api.EventStream_EVENT_STREAM_OVERFLOW:    {retainedBytes: 4 << 30},
	},
}
