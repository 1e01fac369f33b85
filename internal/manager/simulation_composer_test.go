//go:build smalllimits

package manager

import "testing"

func TestStateMachineUnderComposedSchedules(t *testing.T) {
	sweepStateMachine(t, true, 100, "applied commands", "forwarded commands", "task changes", "composer: chain")
}
