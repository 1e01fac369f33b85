//go:build reproductions

package knownissues

import "testing"

// TestKnownIssuesThatDependOnTiming runs the scripts that are too slow or too irregular for continuous integration.
// scripts/reproduce runs it.
func TestKnownIssuesThatDependOnTiming(t *testing.T) {
	runScripts(t, func(candidate script) bool { return !candidate.isDependable() })
}
