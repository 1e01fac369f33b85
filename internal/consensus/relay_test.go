package consensus_test

import (
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/simulation/ledger"
)

const largePayloadBytes = 1<<20 + 1

// runLoadWithLargeBlocks is runLoad, with a command of largePayloadBytes for each block of the liar.
func (c *cluster) runLoadWithLargeBlocks(duration time.Duration, afterStep func()) {
	body, paddedView := make([]byte, largePayloadBytes), uint64(0)
	for end := c.now.Add(duration); c.now.Before(end); afterStep() {
		c.runLoad(3 * tick)
		if view := c.members[liar].View(); view > paddedView && certificate.GetLeader(view+1) == liar {
			paddedView = view
			c.submitted++
			for _, target := range c.members {
				target.ledger.Submit(c.now, ledger.Command{Number: c.submitted, Body: body})
			}
		}
	}
}

func TestWithholdingALargeBlockDoesNotFrameTheNextLeader(t *testing.T) {
	t.Parallel()
	runWithheldLargeBlocks(t, func(*cluster) {})
}

// The liar sends invalid messages to the usual relayer alone. Its early skip vote then completes each lock.
func TestLargeBlockIsRelayedIfTheUsualRelayerSkips(t *testing.T) {
	t.Parallel()
	runWithheldLargeBlocks(t, func(c *cluster) { c.members[liar+2].policy.SuspectPeer(c.now, liar, "sent an invalid message") })
}

// runWithheldLargeBlocks fails if an honest manager is suspected while the liar withholds its blocks from the next leader.
func runWithheldLargeBlocks(t *testing.T, afterStep func(*cluster)) {
	c := newCluster(t)
	withheldCount := 0
	c.intercept = func(from, to int, message *api.PeerMessage) bool {
		isWithheld := from == liar && to == liar+1 && message.Block != nil
		if isWithheld && len(message.Block.Payload) >= largePayloadBytes {
			withheldCount++
		}
		return !isWithheld
	}
	c.runLoadWithLargeBlocks(4*time.Second, func() {
		for _, index := range honest {
			if suspect := c.findSuspect(index); suspect != -1 && suspect != liar {
				t.Fatalf("after %d large blocks, manager %d suspects honest manager %d", withheldCount, index, suspect)
			}
		}
		afterStep(c)
	})
	if withheldCount < 40 {
		t.Errorf("the liar withheld %d large blocks, expected at least 40", withheldCount)
	}
}

func TestLargeBlockIsRelayedOnce(t *testing.T) {
	c := newCluster(t)
	relayCounts := map[string]int{}
	c.intercept = func(from, _ int, message *api.PeerMessage) bool {
		if from != liar && len(message.Block.GetPayload()) >= largePayloadBytes {
			relayCounts[string(message.Block.Header.Header)]++
		}
		return true
	}
	c.runLoadWithLargeBlocks(300*time.Millisecond, func() {})
	if len(relayCounts) == 0 {
		t.Fatal("no large block was relayed")
	}
	for _, count := range relayCounts {
		if count != 1 {
			t.Errorf("a large block was relayed %d times, expected once", count)
		}
	}
}

// Voters that are close to the next leader relay nothing, so its fetch must cost no more than their round trip.
func TestNextLeaderRequestsALockedBlockAtOnce(t *testing.T) {
	c := newCluster(t)
	var proposedAt, requestedAt time.Time
	c.intercept = func(from, to int, message *api.PeerMessage) bool {
		isLarge := len(message.Block.GetPayload()) >= largePayloadBytes
		if isLarge && proposedAt.IsZero() {
			proposedAt = c.now
		}
		if from == liar+1 && message.BlockRequest != nil && requestedAt.IsZero() {
			requestedAt = c.now
		}
		return !isLarge || to != liar+1 || !requestedAt.IsZero()
	}
	c.runLoadWithLargeBlocks(200*time.Millisecond, func() {})
	if delay, limit := requestedAt.Sub(proposedAt), 2*latency+3*tick; requestedAt.IsZero() || delay > limit {
		t.Errorf("the request followed the proposal by %v, expected at most %v", delay, limit)
	}
}
