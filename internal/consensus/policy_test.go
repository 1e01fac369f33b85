package consensus_test

import (
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

const liar = 1

var honest = []int{0, 2, 3}

func (c *cluster) requireSuspect(expected int) {
	c.t.Helper()
	for _, index := range honest {
		if suspect := c.findSuspect(index); suspect != expected {
			c.t.Errorf("manager %d suspects %d, expected %d", index, suspect, expected)
		}
	}
}

// requireFullSpeed checks that in the next second three of every four views commit, each within two message delays.
func (c *cluster) requireFullSpeed() {
	c.t.Helper()
	before := len(c.members[0].commits)
	c.runLoad(time.Second)
	if count, expected := len(c.members[0].commits)-before, int(time.Second/(2*latency))-2; count < expected {
		c.t.Errorf("%d blocks committed in a second, expected at least %d", count, expected)
	}
}

func TestLyingLeadersAreSuspectedAndThenCostNothing(t *testing.T) {
	for name, attack := range map[string]func(c *cluster, to int, message *api.PeerMessage) bool{
		"silent": func(*cluster, int, *api.PeerMessage) bool { return false },
		"just under the timeout": func(c *cluster, to int, message *api.PeerMessage) bool {
			c.sendMessage(liar, message, 80*time.Millisecond, to)
			return false
		},
		"slightly slow": func(c *cluster, to int, message *api.PeerMessage) bool {
			c.sendMessage(liar, message, 35*time.Millisecond, to)
			return false
		},
		"empty blocks": func(c *cluster, to int, message *api.PeerMessage) bool {
			header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader())
			if err == nil && certificate.GetLeader(header.View) == liar {
				c.sendMessage(liar, &api.PeerMessage{Block: c.members[liar].signer.SignProposal(header, nil, message.Block.Justification)}, 0, to)
			}
			return false
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			c.runLoad(300 * time.Millisecond)
			c.requireSuspect(-1)
			c.intercept = func(from, to int, message *api.PeerMessage) bool { return from != liar || attack(c, to, message) }
			c.runLoad(700 * time.Millisecond)
			c.requireSuspect(liar)
			c.requireFullSpeed()
		})
	}
}

func TestSuspicionExpiresWithBackoffAndATighterDeadline(t *testing.T) {
	c := newCluster(t)
	c.silenceLiar()
	var gaps []time.Duration
	for lastCommitAt, count, end := c.now, 0, c.now.Add(25*time.Second); c.now.Before(end); c.runLoad(tick) {
		if len(c.members[0].commits) == count {
			continue
		}
		if gap := c.now.Sub(lastCommitAt); gap > 4*latency {
			gaps = append(gaps, gap)
		}
		lastCommitAt, count = c.now, len(c.members[0].commits)
	}
	if len(gaps) != 3 || gaps[1] >= gaps[0]*3/4 {
		t.Fatalf("the commit gaps were %v, expected one timeout and two shorter probations", gaps)
	}
}

func TestWithholdingABlockDoesNotFrameTheNextLeader(t *testing.T) {
	c := newCluster(t)
	c.intercept = func(from, to int, message *api.PeerMessage) bool {
		return from != liar || to != liar+1 || message.Block == nil
	}
	for range 300 {
		c.runLoad(10 * time.Millisecond)
		for _, index := range honest {
			if suspect := c.findSuspect(index); suspect != -1 && suspect != liar {
				t.Fatalf("manager %d suspects honest manager %d", index, suspect)
			}
		}
	}
	c.requireFullSpeed()
}

func TestLeaderThatKeepsItsBlocksFromCommittingIsSuspected(t *testing.T) {
	c := newCluster(t)
	c.intercept = func(from, _ int, message *api.PeerMessage) bool { return from != liar || message.Vote == nil }
	c.members[0].policy.SuspectPeer(c.now, liar, "test")
	c.runLoad(time.Second)
	c.requireSuspect(liar)
}

func TestSuspicionSpentOnAnHonestPeerMovesToTheLiar(t *testing.T) {
	c := newCluster(t)
	for _, index := range []int{0, 2} {
		c.members[index].policy.SuspectPeer(c.now, 3, "test")
	}
	c.silenceLiar()
	c.runLoad(800 * time.Millisecond)
	c.requireSuspect(liar)
	c.requireFullSpeed()
}

// secondSkips makes the liar send a skip vote for every honest view as soon as it may count.
func (c *cluster) secondSkips() {
	for view := c.members[liar].View(); view < c.members[liar].View()+3; view++ {
		if certificate.GetLeader(view) != liar {
			c.sendMessage(liar, &api.PeerMessage{Vote: c.signSkip(liar, view)}, -latency, honest...)
		}
	}
}

func (c *cluster) hideLiarVotesInHonestViews() {
	c.intercept = func(from, _ int, message *api.PeerMessage) bool {
		return from != liar || message.Vote == nil || certificate.GetLeader(message.Vote.View) == liar
	}
}

func TestHonestManagersThatSuspectEachOtherRecover(t *testing.T) {
	c := newCluster(t)
	c.hideLiarVotesInHonestViews()
	for position, index := range honest {
		c.members[index].policy.SuspectPeer(c.now, honest[(position+1)%len(honest)], "test")
	}
	for range 300 {
		c.secondSkips()
		c.runLoad(tick)
	}
	leaders := map[int]bool{}
	for _, committed := range c.members[0].commits {
		if len(committed.Proof.Ancestors) == 0 {
			leaders[certificate.GetLeader(committed.Checkpoint.View)] = true
		}
	}
	if !leaders[0] || !leaders[2] || !leaders[3] {
		t.Fatalf("within 300 ms only the blocks of leaders %v were certified", leaders)
	}
}

func TestSuspectThatSkipsEveryHonestViewStaysSuspected(t *testing.T) {
	c := newCluster(t)
	c.silenceLiar()
	for _, index := range honest {
		c.members[index].policy.SuspectPeer(c.now, liar, "test")
	}
	for range 1500 {
		c.secondSkips()
		c.runLoad(tick)
		c.requireSuspect(liar)
	}
	if count := len(c.members[0].commits); count < 70 {
		t.Fatalf("%d blocks committed in 1.5 s", count)
	}
}
