//go:build smalllimits

package consensus

import "testing"

// The build tag smalllimits gives a window of 8 blocks and 128 KiB, so that the simulator's adversary reaches every limit
// on blocks with a few messages. Such a manager follows other rules than the rest of a real cluster.
const blockLimitDivisor, byteLimitDivisor = 16, 128

func init() {
	if !testing.Testing() {
		panic("the build tag smalllimits is only for tests")
	}
}
