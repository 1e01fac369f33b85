package consensus_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/consensus/leadership"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// requireFullSpeed checks that for a second each command commits within two message delays and the block interval.
func (c *cluster) requireFullSpeed() {
	c.t.Helper()
	for range 40 {
		c.runLoad(3 * tick)
		c.requireCommit(2*latency+3*tick, honest...)
	}
}

func (c *cluster) requireNoHonestSuspect() {
	c.t.Helper()
	for _, index := range honest {
		if suspect := c.findSuspect(index); suspect != -1 && suspect != faulty {
			c.t.Fatalf("manager %d accuses honest manager %d", index, suspect)
		}
	}
}

func (c *cluster) getLeader() int { return peerpb.GetLeader(c.members[0].View()) }

func TestCommandsDoNotWaitForEarlierBlocks(t *testing.T) {
	c := newCluster(t)
	c.runLoad(time.Second)
	if count := len(c.members[0].commits); count < 300 || c.members[0].View() != 1 {
		t.Errorf("333 commands led to %d blocks and view %d, expected a block for each in view 1", count, c.members[0].View())
	}
	c.requireFullSpeed()
}

func TestLeadersRotateUnderLoad(t *testing.T) {
	c := newCluster(t)
	for range 3 {
		view, leader := c.members[0].View(), c.getLeader()
		for start := c.GetTime(); c.members[0].View() == view; c.runLoad(3 * tick) {
			if c.GetTime().Sub(start) > 10*time.Second {
				t.Fatalf("view %d has lasted more than 10 s", view)
			}
		}
		if c.requireCommit(2*latency+3*tick, honest...); c.getLeader() == leader {
			t.Fatalf("manager %d leads two successive views", leader)
		}
	}
}

func TestFaultyLeaderIsReplacedAndThenCostsNothing(t *testing.T) {
	delayBy := func(delay time.Duration) func(*cluster, int, *peerpb.PeerMessage) {
		return func(c *cluster, to int, message *peerpb.PeerMessage) { c.sendMessage(faulty, message, delay, to) }
	}
	for name, attack := range map[string]func(c *cluster, to int, message *peerpb.PeerMessage){
		"unresponsive":  func(*cluster, int, *peerpb.PeerMessage) {},
		"slow":          delayBy(80 * time.Millisecond),
		"slightly slow": delayBy(25 * time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.runLoad(300 * time.Millisecond)
			c.intercept = func(from, to int, message *peerpb.PeerMessage) bool {
				if from == faulty {
					attack(c, to, message)
				}
				return from != faulty
			}
			c.runLoad(700 * time.Millisecond)
			c.requireFullSpeed()
			for range 2500 {
				if c.runLoad(9 * tick); c.getLeader() == faulty {
					t.Fatalf("the deposed leader leads view %d", c.members[0].View())
				}
			}
			c.requireNoHonestSuspect()
		})
	}
}

func TestLeaderThatOmitsACommandIsReplaced(t *testing.T) {
	c := newCluster(t)
	path := "a"
	c.buildBlock(path)
	c.submitCommand()
	for start := c.GetTime(); c.members[0].ledger.GetCommitted().Applied == 0; path += "a" {
		if c.GetTime().Sub(start) > 150*time.Millisecond {
			t.Fatal("blocks without the command have kept the same leader for 150 ms")
		}
		c.sendMessage(faulty, &peerpb.PeerMessage{Block: c.buildBlock(path).Block}, 0, honest...)
		for range 5 {
			c.runTick()
		}
	}
}

func TestFollowerFetchesWithheldBlocks(t *testing.T) {
	c := newCluster(t)
	c.intercept = func(from, to int, _ *peerpb.PeerMessage) bool { return from != faulty || to != 2 }
	for range 20 {
		c.runLoad(100 * time.Millisecond)
		c.requireCommit(4*latency+6*tick, 2)
	}
	c.requireNoHonestSuspect()
}

// complainAboutAllViews makes the faulty manager demand the end of every honest view as soon as that may count.
func (c *cluster) complainAboutAllViews() {
	for view := c.members[0].View(); view <= c.members[0].View()+consensus.MaxEarlySkips; view++ {
		if peerpb.GetLeader(view) != faulty {
			c.sendMessage(faulty, &peerpb.PeerMessage{Vote: c.signSkip(faulty, view)}, -latency, honest...)
		}
	}
}

func TestOneManagerCannotForceAViewChange(t *testing.T) {
	c := newCluster(t)
	c.dropFaultyMessages()
	c.runLoad(time.Second)
	view := c.members[0].View()
	for range 1000 {
		c.complainAboutAllViews()
		c.runLoad(3 * tick)
	}
	if c.requireFullSpeed(); c.members[0].View() != view {
		t.Fatalf("the demands of one manager led from view %d to view %d", view, c.members[0].View())
	}
}

func TestHonestManagersThatExcludeEachOtherKeepCommitting(t *testing.T) {
	c := newCluster(t)
	c.dropFaultyMessages()
	for position, index := range honest {
		c.members[index].policy.Accuse(c.GetTime(), honest[(position+1)%len(honest)], "test")
	}
	for range 20 {
		applied := c.members[0].ledger.GetCommitted().Applied
		for range 100 {
			c.complainAboutAllViews()
			c.runLoad(3 * tick)
		}
		if c.members[0].ledger.GetCommitted().Applied == applied {
			t.Fatalf("nothing committed for 300 ms, up to view %d", c.members[0].View())
		}
	}
}

// With one honest manager down, nothing commits without the faulty one, which ends every view that it can.
func TestUncommittedChainStaysShortWhileAManagerIsDown(t *testing.T) {
	c := newCluster(t)
	c.runLoad(100 * time.Millisecond)
	c.members[3].isDown = true
	c.intercept = func(_, _ int, message *peerpb.PeerMessage) bool {
		return len(message.Vote.GetCheckpoint()) == 0
	}
	c.runLoad(2 * time.Second)
	for range 3600 {
		c.complainAboutAllViews()
		c.runLoad(40 * tick)
		c.Elapsed += 960 * tick
		c.exchangePings()
	}
	if depth := c.members[0].GetReadBarrier().Height - c.members[0].GetCommitted().Height; depth < 10 || depth > 2*consensus.WindowBlocks {
		t.Errorf("after an hour, %d blocks are uncommitted", depth)
	}
	c.dropFaultyMessages()
	c.restartMember(3)
	c.requireCommit(10*time.Second, honest...)
}

// stallProfile makes each manager hold all its messages for a random time of up to maxDuration, once in meanInterval.
type stallProfile struct{ meanInterval, maxDuration time.Duration }

var stallProfiles = []stallProfile{
	{2 * time.Second, 150 * time.Millisecond},
	{5 * time.Second, 400 * time.Millisecond},
	{20 * time.Second, 200 * time.Millisecond},
}

// runWithStalls runs two minutes of load, in which the faulty manager also delays every message by extraDelay, and its
// probes by probeDelay. It returns the fraction of the time for which each manager led, the number of changes of the view,
// and the fraction of the views with a proposal that ended before their leader's last block.
func runWithStalls(
	t *testing.T, profile stallProfile, extraDelay, probeDelay time.Duration,
) (shares [certificate.ManagerCount]float64, termCount int, deposedFraction float64) {
	c, random := newCluster(t), rand.New(rand.NewPCG(1, uint64(profile.meanInterval)))
	var stalledUntil [certificate.ManagerCount]time.Time
	hasLastBlock := map[uint64]bool{}
	getDelay := func(from int, faultyDelay time.Duration) time.Duration {
		return max(0, stalledUntil[from].Sub(c.GetTime())) + lo.Ternary(from == faulty, faultyDelay, 0)
	}
	c.getSendDelay = func(from int) time.Duration { return getDelay(from, probeDelay) }
	c.intercept = func(from, to int, message *peerpb.PeerMessage) bool {
		if message.Block != nil {
			header := lo.Must(certificate.DecodeHeader(message.Block.Header.Header))
			hasLastBlock[header.View] = hasLastBlock[header.View] || !header.IsOpen
		}
		c.sendMessage(from, message, getDelay(from, extraDelay), to)
		return false
	}
	const step = 6 * tick
	const stepCount = 2 * time.Minute / step
	for range stepCount {
		for index := range stalledUntil {
			if random.Int64N(int64(profile.meanInterval/step)) == 0 && c.GetTime().After(stalledUntil[index]) {
				stalledUntil[index] = c.GetTime().Add(time.Duration(random.Int64N(int64(profile.maxDuration))))
			}
		}
		view := c.members[0].View()
		c.runLoad(step)
		if c.members[0].View() != view {
			termCount++
		}
		shares[c.getLeader()] += 1 / float64(stepCount)
	}
	c.requireNoHonestSuspect()
	t.Logf("%d terms in %d views, shares of the time %.3f", termCount, c.members[0].View(), shares)
	ended := lo.OmitBy(hasLastBlock, func(view uint64, _ bool) bool { return view >= c.members[0].View() })
	require.NotEmpty(t, ended)
	return shares, termCount, float64(lo.Count(lo.Values(ended), false)) / float64(len(ended))
}

func TestHonestLeadersThatAllStallAreNotAccusedAndStillRotate(t *testing.T) {
	for _, profile := range stallProfiles {
		t.Run(fmt.Sprint(profile.meanInterval), func(t *testing.T) {
			t.Parallel()
			shares, termCount, _ := runWithStalls(t, profile, 0, 0)
			// A stall above the timeout cannot be told from a crash, until the first stalls have raised the tolerance.
			if plannedCount := int(2 * time.Minute / leadership.FullTerm); termCount > plannedCount*3/2 {
				t.Errorf("there were %d terms, expected at most 1.5 times the %d planned ones", termCount, plannedCount)
			}
			if slices.Max(shares[:]) > 0.6 {
				t.Errorf("the shares of the time are %.2f, expected none above 0.6", shares)
			}
		})
	}
}

func TestHonestLeadersThatAllStallKeepTheirViews(t *testing.T) {
	t.Parallel()
	const maxDeposedFraction = 0.08
	_, _, controlFraction := runWithStalls(t, stallProfile{stallProfiles[0].meanInterval, tick}, 0, 0)
	require.Zero(t, controlFraction, "leaders were deposed with stalls below %v", tick)
	_, _, fraction := runWithStalls(t, stallProfiles[0], 0, 0)
	require.LessOrEqual(t, fraction, maxDeposedFraction, "the fraction of their views that honest leaders lost")
}

// With a probeDelay of 0, the round trips do not reveal the slow manager.
func TestSlowLeaderLeadsLittleAmongLeadersThatStall(t *testing.T) {
	const extraDelay = 70 * time.Millisecond
	for _, profile := range stallProfiles {
		for _, probeDelay := range []time.Duration{0, extraDelay} {
			t.Run(fmt.Sprintf("meanInterval %v, probeDelay %v", profile.meanInterval, probeDelay), func(t *testing.T) {
				t.Parallel()
				shares, _, _ := runWithStalls(t, profile, extraDelay, probeDelay)
				if share := shares[faulty]; share > 0.15/certificate.ManagerCount {
					t.Errorf("the slow manager led for %.1f%% of the time, expected at most 15%% of its quarter", 100*share)
				}
			})
		}
	}
}
