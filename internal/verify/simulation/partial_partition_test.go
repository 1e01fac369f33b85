package simulation

import (
	"fmt"
	"testing"
	"time"
)

// Each manager reaches two others, so the leader and both of its reachable followers form a quorum.
func TestCommitsContinueWithTwoDisjointLinksDown(t *testing.T) {
	for _, order := range [][4]int{{0, 1, 2, 3}, {0, 2, 1, 3}, {0, 3, 1, 2}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			s := newScenario(t, 0)
			s.startAllProcesses()
			s.commitCommands(1, order[:]...)
			s.setPartitioned(true, order[0], order[1])
			s.setPartitioned(true, order[2], order[3])
			for range 20 {
				s.runFor(time.Second)
				s.commitCommands(1, order[:]...)
			}
		})
	}
}
