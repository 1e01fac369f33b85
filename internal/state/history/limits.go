package history

import "github.com/quorate/quorate/api"

// StreamCount is the number of streams. Their api.EventStream values start at 1.
const StreamCount = 9

// Level4StreamCount is the number of streams below feature level 5, which has added the overflow streams.
const Level4StreamCount = 6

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

// streamLimits bounds a stream, and the token bucket of each key in it. One key needs
// (retainedBytes - burstBytes) / bytesPerSecond to fill a stream, which is at least 26 hours.
type streamLimits struct{ retainedBytes, burstBytes, bytesPerSecond int64 }

var defaultLimits = limits{
	segmentBytes:     1 << 20,
	pageSegmentCount: 128,
	streams: [...]streamLimits{
		api.EventStream_EVENT_STREAM_ACCESS:      {retainedBytes: 128 << 20, burstBytes: 16 << 20, bytesPerSecond: 1 << 10},
		api.EventStream_EVENT_STREAM_COMMANDS:    {retainedBytes: 6 << 30, burstBytes: 256 << 20, bytesPerSecond: 64 << 10},
		api.EventStream_EVENT_STREAM_REJECTIONS:  {retainedBytes: 256 << 20, burstBytes: 32 << 20, bytesPerSecond: 2 << 10},
		api.EventStream_EVENT_STREAM_CLUSTER:     {retainedBytes: 256 << 20, burstBytes: 32 << 20, bytesPerSecond: 2 << 10},
		api.EventStream_EVENT_STREAM_TASKS:       {retainedBytes: 2 << 30, burstBytes: 256 << 20, bytesPerSecond: 16 << 10},
		api.EventStream_EVENT_STREAM_SCALE_DOWNS: {retainedBytes: 1 << 30, burstBytes: 128 << 20, bytesPerSecond: 8 << 10},

		api.EventStream_EVENT_STREAM_CLUSTER_OVERFLOW:     {retainedBytes: 256 << 20},
		api.EventStream_EVENT_STREAM_TASKS_OVERFLOW:       {retainedBytes: 2 << 30},
		api.EventStream_EVENT_STREAM_SCALE_DOWNS_OVERFLOW: {retainedBytes: 1 << 30},
	},
}
