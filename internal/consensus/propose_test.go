package consensus_test

import (
	"testing"
	"time"

	"github.com/quorate/quorate/internal/wire/peerpb"
)

func TestLeaderPausesOnlyWhileCommitsAreLate(t *testing.T) {
	c := newCluster(t)
	c.runLoad(100 * time.Millisecond)
	leader := c.members[c.getLeader()]
	expectPause := func(cost time.Duration, isSaturated bool, minimum, maximum time.Duration) {
		t.Helper()
		if pause := leader.ComputeCongestionPause(cost, isSaturated); pause < minimum || pause > maximum {
			t.Errorf("the pause after a cost of %v is %v, expected %v to %v", cost, pause, minimum, maximum)
		}
	}
	expectPause(5*time.Millisecond, false, 0, 0)
	for _, stalled := range c.members {
		stalled.isDiskStalled = true
	}
	c.runLoad(45 * time.Millisecond)
	// Half of what the oldest block has waited (45 ms, give or take a command interval) beyond the network and the cost.
	expectPause(15*time.Millisecond, false, 3500*time.Microsecond, 6500*time.Microsecond)
	expectPause(time.Millisecond, false, 2*time.Millisecond, 2*time.Millisecond)
	expectPause(15*time.Millisecond, true, 0, 0)
}

func TestBlocksThatArriveAtOnceCountAsLate(t *testing.T) {
	c := newCluster(t)
	c.runLoad(100 * time.Millisecond)
	var withheld []*peerpb.PeerMessage
	c.intercept = func(from, to int, message *peerpb.PeerMessage) bool {
		if from == faulty && to == 0 && message.Block != nil {
			withheld = append(withheld, message)
		}
		return to != 0
	}
	c.runLoad(33 * time.Millisecond)
	for index, message := range withheld {
		c.deliverNow(faulty, 0, message)
		if delay, expected := c.members[0].GetChargedDelay(), time.Duration(index)*250*time.Microsecond; delay != expected {
			t.Errorf("block %d of the burst counts as %v late, expected %v", index, delay, expected)
		}
	}
	if len(withheld) < 10 {
		t.Errorf("the burst has %d blocks, expected at least 10", len(withheld))
	}
}
