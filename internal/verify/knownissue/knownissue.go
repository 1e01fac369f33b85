// Package knownissue marks the tests of open bugs as expected to fail.
package knownissue

import "testing"

// SkipPrefix starts the message of an expected failure. No other test may skip in continuous integration.
const SkipPrefix = "expected failure, "

// ExpectFailure ends a test that reproduces the known issue id. violation describes the broken promise, and skips the
// test. If violation is nil, the bug is fixed, and the test fails until it asserts the correct behavior instead.
func ExpectFailure(t testing.TB, id string, violation error) {
	t.Helper()
	if violation == nil {
		t.Fatalf("%s is fixed: assert the correct behavior, and remove it from the known issues", id)
	} else {
		t.Skipf(SkipPrefix+"%s: %v", id, violation)
	}
}
