// Package timings holds the benchmarks of docs/internals/feature-timings.md. They time each feature through the command line,
// the Go client and the HTTP gateway, on a cluster of the usual size and on one of ten times that size.
package timings
