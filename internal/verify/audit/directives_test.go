// The managers and workers are other processes, which the race detector does not see.
//
//test:norace
package main
