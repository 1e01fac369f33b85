// Package workerpb holds the protobuf messages between managers and workers.
package workerpb
