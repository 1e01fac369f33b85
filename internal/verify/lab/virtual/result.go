package virtual

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Result is the outcome of a Scenario. A command that never takes effect counts until the end of the run.
type Result struct {
	// These are effect latencies. A group is the commands from one region, or of one operator that sends at least a
	// twelfth of all.
	P50, P95, P99, Max, WorstGroupP99 time.Duration
	// LongestCommitGap is the longest time after WarmUp in which no honest manager reached a new height.
	LongestCommitGap time.Duration
	// Terms holds the views with a commit, those of WarmUp included.
	Terms []Term
	// Accused holds the managers that an honest one has accused.
	Accused consensus.PeerSet
}

// Term is a view with a commit.
type Term struct {
	View uint64
	// Start and End are the times of its first and last commits.
	Start, End time.Duration
	// IsDeposed means that complaints have ended it.
	IsDeposed bool
}

// GetLeader returns the index of the term's leader.
func (t Term) GetLeader() int { return peerpb.GetLeader(t.View) }

// CountDepositions returns how many terms of the managers in leaders complaints have ended.
func (r *Result) CountDepositions(leaders consensus.PeerSet) (count int) {
	for _, term := range r.Terms {
		if term.IsDeposed && leaders.Contains(term.GetLeader()) {
			count++
		}
	}
	return count
}

// String gives the latencies, and the leaders and seconds of the first terms, with "!" after a deposition.
func (r *Result) String() string {
	var text strings.Builder
	for index, value := range []time.Duration{r.P50, r.P99, r.WorstGroupP99, r.Max, r.LongestCommitGap} {
		fmt.Fprintf(&text, "%s %.1f ms, ", []string{"p50", "p99", "worst region or operator p99", "max", "commit gap"}[index], value.Seconds()*1000)
	}
	fmt.Fprintf(&text, "%d terms, %d deposed:", len(r.Terms), r.CountDepositions(consensus.AllManagers))
	for _, term := range r.Terms[:min(len(r.Terms), maxPrintedTerms)] {
		if fmt.Fprintf(&text, " %d:%.1f", term.GetLeader(), (term.End - term.Start).Seconds()); term.IsDeposed {
			text.WriteString("!")
		}
	}
	return text.String()
}

func (c *cluster) recordCommit(final *consensus.OpaqueCommitted) {
	checkpoint := &final.Checkpoint
	if checkpoint.Height <= uint64(len(c.finalBlocks)) {
		return
	}
	c.recordCommitGap()
	entry := &peerpb.SyncEntry{Block: final.Block}
	if len(final.Proof.Ancestors) == 0 {
		entry.Commit = final.Proof.Certificate
	}
	c.finalBlocks, c.committedAt = append(c.finalBlocks, entry), c.Elapsed
	terms := &c.result.Terms
	if len(*terms) == 0 || (*terms)[len(*terms)-1].View != checkpoint.View {
		*terms = append(*terms, Term{View: checkpoint.View, Start: c.Elapsed, IsDeposed: checkpoint.View == c.lastDeposedView})
	}
	(*terms)[len(*terms)-1].End = c.Elapsed
}

// recordCommitGap records the time since the last commit. It omits the first commits after WarmUp, whose commands are
// far apart.
func (c *cluster) recordCommitGap() {
	gap := min(c.Elapsed, c.getEndTime()) - max(c.committedAt, WarmUp+4*pingInterval)
	c.result.LongestCommitGap = max(c.result.LongestCommitGap, gap)
}

// recordVote takes a vote, which may be nil, of an honest manager.
func (c *cluster) recordVote(vote *peerpb.Vote) {
	if isViewChange := vote.GetHeader() != nil && len(vote.Checkpoint) == 0; !isViewChange {
		return
	}
	c.lastDeposedView = vote.View
	for index, term := range c.result.Terms {
		c.result.Terms[index].IsDeposed = term.IsDeposed || term.View == vote.View
	}
}

func (c *cluster) recordAccusations(peers []*api.PeerStatus) {
	for _, peer := range peers {
		if peer.Suspicion != "" {
			c.result.Accused |= consensus.SelectPeer(int(peer.Index))
		}
	}
}

// getPercentile sorts latencies.
func getPercentile(latencies []time.Duration, percent int) time.Duration {
	if len(latencies) == 0 {
		return 0
	}
	slices.Sort(latencies)
	return latencies[(len(latencies)*percent+99)/100-1]
}

func (c *cluster) summarizeLatencies() {
	var latencies [operatorCount][]time.Duration
	for operator := range latencies {
		for _, sent := range c.sessions[operator] {
			var effectAt time.Duration
			for region, deliveredAt := range sent.deliveredAt {
				if sent.destinations.Contains(region) {
					effectAt = max(effectAt, cmp.Or(deliveredAt, c.Elapsed))
				}
			}
			if sent.sentAt >= WarmUp {
				latencies[operator] = append(latencies[operator], effectAt-sent.sentAt)
			}
		}
	}
	// A gap that lasts until the end of the run has no commit that ends it.
	c.recordCommitGap()
	all := slices.Concat(latencies[:]...)
	c.result.P50, c.result.P99, c.result.Max = getPercentile(all, 50), getPercentile(all, 99), getPercentile(all, 100)
	c.result.P95 = getPercentile(all, 95)
	groups := make([][]time.Duration, certificate.ManagerCount)
	for operator, own := range latencies {
		if groups[c.getRegion(operator)] = append(groups[c.getRegion(operator)], own...); len(own)*busyOperatorDivisor >= len(all) {
			groups = append(groups, own)
		}
	}
	for _, group := range groups {
		c.result.WorstGroupP99 = max(c.result.WorstGroupP99, getPercentile(group, 99))
	}
}
