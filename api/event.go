package api

import (
	"cmp"
	"strings"
)

// FormatChanges returns changes as one line, such as "replicas 5 -> 0, image none -> web:2".
func FormatChanges(changes []*Change) string {
	parts := make([]string, len(changes))
	for index, change := range changes {
		parts[index] = change.Field + " " + cmp.Or(change.OldValue, "none") + " -> " + cmp.Or(change.NewValue, "none")
	}
	return strings.Join(parts, ", ")
}

// ListEventStreams returns all streams in order, without the overflow streams.
func ListEventStreams() (streams []EventStream) {
	for stream := EventStream(1); !stream.IsOverflow(); stream++ {
		streams = append(streams, stream)
	}
	return streams
}
