//go:build smalllimits

package store

// The build tag smalllimits caps the quotas of a worker and of volumes, so that random histories reach them with a few
// tasks. It is only for tests: such a manager computes other hashes than a real one.
const quotaCap = 16
