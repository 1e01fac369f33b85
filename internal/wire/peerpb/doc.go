// Package peerpb holds the protobuf messages that managers send each other for consensus and catch-up, and the
// records of their journal and log.
package peerpb
