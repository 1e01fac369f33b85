//go:build !smalllimits

package store

// quotaCap caps the quotas that a random history should reach. See scale_small.go.
const quotaCap = 1 << 22
