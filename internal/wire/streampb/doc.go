// Package streampb holds the protobuf messages that open and end a stream, and the intervals of a worker's heartbeats.
package streampb
