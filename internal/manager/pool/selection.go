package pool

import (
	"cmp"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

// findHead returns the pending command that the session can execute next on parent, or nil.
func (p *Pool) findHead(parent *state.State, key state.SessionKey, pending *session) *entry {
	nextSequence, _ := parent.GetSessionProgress(key)
	head := pending.entries[nextSequence]
	if head == nil {
		return nil
	}
	if parent.Classify(head.command) != state.Executable || p.isOverdue(parent, head.command) || p.usesExpiredRight(parent, head.command) ||
		head.isQuarantined() {
		head.isBlocked = true
		return nil
	}
	if head.isBlocked {
		head.isBlocked, head.arrival = false, time.Now()
	}
	return head
}

// candidate is what Select needs of an entry once it has released the mutex.
type candidate struct {
	command *state.Command
	// servedAt is that of the signer's backlog.
	arrival, servedAt time.Time
	isBulk            bool
}

func (b *backlog) newCandidate(pending *entry) candidate {
	return candidate{pending.command, pending.arrival, b.servedAt, pending.isBulk()}
}

// listRunnable returns the commands of signer for one block that apply in this order on parent.
func (p *Pool) listRunnable(parent *state.State, signer *backlog, bulkBudget int, needsTimestamps bool) []candidate {
	var heads []*entry
	for key, pending := range signer.sessions {
		if head := p.findProposableHead(parent, key, pending); head != nil {
			heads = append(heads, head)
		}
	}
	slices.SortFunc(heads, func(left, right *entry) int {
		return compareCandidates(signer.newCandidate(left), signer.newCandidate(right))
	})
	var runnable []candidate
	chargedBytes := 0
	for _, next := range heads {
		pending := signer.sessions[next.command.Session]
		for ; next != nil && len(runnable) < validity.MaxSignerCommandsPerBlock; next = pending.entries[next.command.Body.Sequence+1] {
			charged := parent.GetChargedBytes(next.command)
			isOverBudget := charged > 0 && chargedBytes >= parent.GetByteBudget(next.command.Signer)
			if isOverBudget || !p.mayPropose(next, bulkBudget) || !next.isContested && p.isOverdue(parent, next.command) ||
				p.usesExpiredRight(parent, next.command) || needsTimestamps && next.peerTimestamp.isMissing(parent, next.command) {
				break
			}
			runnable, chargedBytes = append(runnable, signer.newCandidate(next)), chargedBytes+charged
		}
	}
	return runnable
}

func compareArrival(left, right *entry) int { return left.arrival.Compare(right.arrival) }

// compareCandidates puts small commands first, oldest first, so that no large one displaces them. A block has room for few
// large ones, so their signers take turns across blocks.
func compareCandidates(left, right candidate) int {
	switch isLarge := IsLarge(left.command.Signed); {
	case isLarge != IsLarge(right.command.Signed):
		return lo.Ternary(isLarge, 1, -1)
	case isLarge:
		return cmp.Or(left.servedAt.Compare(right.servedAt), left.arrival.Compare(right.arrival))
	}
	return left.arrival.Compare(right.arrival)
}

// Select returns the commands of a block on parent, within byteBudget. Signers take turns, so a large backlog
// displaces only itself. It adds bulk commands only while those are below bulkBudget.
func (p *Pool) Select(parent *state.State, byteBudget, bulkBudget int) []*api.SignedCommand {
	return p.selectCommands(parent, byteBudget, bulkBudget, true)
}

// SelectAsFollower returns what a follower expects of the leader's Select. Only the leader receives the timestamps of peers.
func (p *Pool) SelectAsFollower(parent *state.State, byteBudget, bulkBudget int) []*api.SignedCommand {
	return p.selectCommands(parent, byteBudget, bulkBudget, false)
}

func (p *Pool) selectCommands(parent *state.State, byteBudget, bulkBudget int, needsTimestamps bool) []*api.SignedCommand {
	var queues [][]candidate
	p.mutex.Lock()
	for _, signer := range p.backlogs {
		if runnable := p.listRunnable(parent, signer, bulkBudget, needsTimestamps); len(runnable) > 0 {
			queues = append(queues, runnable)
		}
	}
	p.mutex.Unlock()
	slices.SortFunc(queues, func(left, right []candidate) int { return compareCandidates(left[0], right[0]) })

	var selected []*api.SignedCommand
	fieldBudget := validity.MaxPayloadFields
	operationCounts, activeIndexes := make([]int, len(queues)), lo.Range(len(queues))
	for len(activeIndexes) > 0 {
		// The share changes only between rounds, so each signer gets its first turn whatever the operations of the others.
		share, remaining := computeOperationShare(parent, operationCounts), activeIndexes[:0]
		for _, index := range activeIndexes {
			if operationCounts[index] >= share {
				continue
			}
			queue := queues[index]
			signed, fieldCount := queue[0].command.Signed, parent.CountFields(queue[0].command)
			size := len(signed.Command) + commandOverheadBytes
			if len(selected) == validity.MaxPayloadCommands || size > byteBudget || fieldCount > fieldBudget || queue[0].isBulk && bulkBudget <= 0 {
				continue
			}
			if queue[0].isBulk {
				bulkBudget -= size
			}
			selected, byteBudget, fieldBudget = append(selected, signed), byteBudget-size, fieldBudget-fieldCount
			operationCounts[index] += len(queue[0].command.Body.Operations)
			if len(queue) > 1 {
				queues[index], remaining = queue[1:], append(remaining, index)
			}
		}
		activeIndexes = remaining
	}
	return selected
}

// ListStalled returns executable commands of sessions that have made no progress for the forwarding delay, which
// the other managers may never have received. It returns a session at most once in that time, and no large command.
// While no command commits at all, that time doubles with each repetition, so an outage costs bytes in proportion to
// its backlog.
func (p *Pool) ListStalled(now time.Time) []*api.SignedCommand {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay := min(max(forwardBlockCount*p.blockInterval, forwardDelay), maxForwardDelay)
	var stalled []*api.SignedCommand
	for _, signer := range p.backlogs {
		if len(stalled) >= maxStalledCommands {
			break
		}
		share := max(1, maxStalledCommands/len(p.backlogs))
		stalled = append(stalled, p.listStalledOfSigner(signer, share, delay, now)...)
	}
	return stalled
}

// listStalledOfSigner returns up to share commands, of which each counts once more for each stalledUnitBytes.
func (p *Pool) listStalledOfSigner(signer *backlog, share int, delay time.Duration, now time.Time) (stalled []*api.SignedCommand) {
	for key, pending := range signer.sessions {
		if now.Sub(pending.progressAt) < delay || now.Sub(pending.forwardedAt) < max(delay, pending.forwardedAt.Sub(p.progressAt)) {
			continue
		}
		for next := p.findHead(p.committed, key, pending); next != nil; next = pending.entries[next.command.Body.Sequence+1] {
			if share <= 0 || (next.large == nil && !p.admitCopy(next.command, now)) {
				return stalled
			}
			pending.forwardedAt = now
			if next.large == nil {
				stalled = append(stalled, next.command.Signed)
				share -= 1 + estimateMemory(next.command)/stalledUnitBytes
			}
		}
	}
	return stalled
}
