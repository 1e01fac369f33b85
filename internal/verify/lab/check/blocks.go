package check

import (
	"maps"
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/lab/clock"
	"github.com/quorate/quorate/internal/verify/lab/history"
	"github.com/quorate/quorate/internal/verify/lab/trace"
)

// block is an account of a block on which two managers agree.
type block struct {
	*history.Block
	// committedAt is when the second of them recorded it. An honest manager had committed it by then.
	committedAt clock.Time
}

// account collects the managers that recorded one digest for one height.
type account struct {
	digest history.ID
	// content is nil if they recorded only the digest.
	content    *history.Block
	firstTimes map[string]clock.Time
	// honestManager is one that no fault had made a faulty manager.
	honestManager string
}

// checkManagerHistories requires for each index a history that reaches the final read, unless a fault had stopped that
// manager. Three managers converge without the fourth, so a run could otherwise pass without its faulty manager.
func (c *checker) checkManagerHistories() {
	if c.final == nil {
		return
	}
	end := interval{start: c.finalAt.Add(-maxManagerHistoryGap), end: c.finalAt}
	var lastTimes [certificate.ManagerCount]clock.Time
	for s, record := range c.listRecords(history.KindManager) {
		if s.ManagerIndex >= 0 && s.ManagerIndex < len(lastTimes) {
			lastTimes[s.ManagerIndex] = max(lastTimes[s.ManagerIndex], record.Time)
		}
	}
	for index, lastTime := range lastTimes {
		switch {
		case c.timeline.wasStopped(index, end):
		case lastTime == 0:
			c.addViolation(RuleIncomplete, "manager index %d has no history", index)
		case lastTime < end.start:
			c.addViolation(RuleIncomplete, "the history of manager index %d ends at %.0f ms, and the final read is at %.0f ms",
				index, c.getRunMs(lastTime), c.getRunMs(c.finalAt))
		}
	}
}

func (c *checker) collectAccounts() map[uint64][]*account {
	accounts := map[uint64][]*account{}
	for s, record := range c.listRecords(history.KindManager) {
		recorded := record.Block
		if recorded == nil {
			continue
		}
		digest := recorded.Digest
		if !recorded.IsDigestOnly {
			digest = recorded.ComputeDigest()
		}
		i := slices.IndexFunc(accounts[recorded.Height], func(a *account) bool { return a.digest == digest })
		if i < 0 {
			i = len(accounts[recorded.Height])
			accounts[recorded.Height] = append(accounts[recorded.Height], &account{digest: digest, firstTimes: map[string]clock.Time{}})
		}
		found := accounts[recorded.Height][i]
		if !recorded.IsDigestOnly {
			found.content = recorded
		}
		if _, isRepeated := found.firstTimes[s.Name]; !isRepeated {
			found.firstTimes[s.Name] = record.Time
		}
		if !c.timeline.wasAffected(trace.Endpoint{IsManager: true, Manager: s.ManagerIndex}, record.Time, trace.ActionByzantine) {
			found.honestManager = s.Name
		}
	}
	return accounts
}

// agreeOnBlocks fills c.blocks, and checks that the honest managers committed the same blocks.
func (c *checker) agreeOnBlocks() {
	accounts := c.collectAccounts()
	for _, height := range slices.Sorted(maps.Keys(accounts)) {
		var agreed, honest *account
		for _, candidate := range accounts[height] {
			if candidate.honestManager != "" {
				if honest != nil {
					c.addViolation(RuleAgreement, "%s and %s committed different blocks at height %d", honest.honestManager, candidate.honestManager, height)
				}
				honest = candidate
			}
			if agreed == nil || len(candidate.firstTimes) > len(agreed.firstTimes) {
				agreed = candidate
			}
		}
		if len(agreed.firstTimes) >= certificate.Witnesses && agreed.content != nil {
			times := slices.Sorted(maps.Values(agreed.firstTimes))
			c.blocks = append(c.blocks, &block{Block: agreed.content, committedAt: times[certificate.Witnesses-1]})
		}
	}
	c.report.Checked.Blocks = len(c.blocks)
	if c.final == nil {
		return
	}
	// Only the last blocks may be missing, because the managers can stop before two have recorded them.
	next := uint64(1)
	for _, agreed := range c.blocks {
		if agreed.Height > next && next <= c.final.Height {
			c.addViolation(RuleIncomplete, "no two managers agree on the content of heights %d to %d", next, agreed.Height-1)
		}
		next = agreed.Height + 1
	}
}

// isInFinalState reports whether the final state reflects height. Later blocks may be the effect of the shutdown.
func (c *checker) isInFinalState(height uint64) bool {
	return c.final == nil || height <= c.final.Height
}
