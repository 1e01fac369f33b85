//go:build !smalllimits

package consensus

// blockLimitDivisor and byteLimitDivisor divide the limits on blocks and on payload bytes. See scale_small.go.
const blockLimitDivisor, byteLimitDivisor = 1, 1
