//go:build smalllimits

package simulation

import "testing"

// In this schedule, a manager votes for a final block beyond its window, just after a catch-up response.
func TestVoteForAFinalBlockIsExemptFromTheWindowInSchedules(t *testing.T) {
	if _, err := Run(70023909, getOptions()); err != nil {
		t.Error(err)
	}
}
