// Package statepb holds the protobuf messages of the payload of a block, and the records of the replicated state.
package statepb
