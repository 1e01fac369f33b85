//go:build smalllimits

package consensus

// The build tag smalllimits gives a window of 8 blocks and 128 KiB, so that the simulator's adversary reaches every limit
// on blocks with a few messages. It is only for tests: such a manager cannot follow a real cluster.
const blockLimitDivisor, byteLimitDivisor = 16, 128
