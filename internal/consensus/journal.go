package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// journalState is what a Core knows of its signing journal.
type journalState struct {
	history *peerpb.SigningHistory
	// requiredCommit is the highest commit in the restored journal, which lacks the signatures before it.
	requiredCommit Position
	// restoredEntry is the justification of the highest view in the restored journal.
	restoredEntry *peerpb.Justification
	// unsynced holds the records whose signatures are withheld, oldest first. The first syncedCount are durable.
	unsynced    []unsyncedRecord
	syncedCount int
}

type unsyncedRecord struct {
	record   *peerpb.SigningRecord
	proposal *peerpb.Block
	signedAt time.Time
}

// addSigningRecord returns the record of this Step's signatures.
func (c *Core) addSigningRecord() *peerpb.SigningRecord {
	if c.output.Signed == nil {
		c.output.Signed = &peerpb.SigningRecord{Commit: c.highestCommit.commit}
		c.journal.unsynced = append(c.journal.unsynced, unsyncedRecord{record: c.output.Signed, signedAt: c.now})
	}
	c.output.Signed.History = c.journal.history.CloneVT()
	return c.output.Signed
}

// journalChain journals target, whose parent is valid, and its uncommitted ancestors.
func (c *Core) journalChain(target *block) {
	start := len(c.output.Blocks)
	for ; target != c.root && !target.isJournaled; target = c.blocks[target.header.ParentHash] {
		target.isJournaled, c.output.Blocks = true, append(c.output.Blocks, c.buildBlockMessage(target))
	}
	slices.Reverse(c.output.Blocks[start:])
}

// journalIfLarge lets the sync of target, which is about to be executed, overlap that execution. A small block shares the
// sync of its vote.
func (c *Core) journalIfLarge(target *block) {
	if len(target.payload) >= OverlapSyncBytes && !c.plan.isFinal && c.plan.lock == nil {
		c.journalChain(target)
	}
}

// ConfirmSynced tells the Core that its oldest recordCount unconfirmed signing records are durable.
func (c *Core) ConfirmSynced(recordCount int) { c.journal.syncedCount += recordCount }

// releaseSignatures sends and counts the signatures that have become durable.
func (c *Core) releaseSignatures() {
	if c.journal.syncedCount > 0 {
		c.policy.RecordSync(c.now, c.now.Sub(c.journal.unsynced[0].signedAt))
	}
	for _, synced := range c.journal.unsynced[:c.journal.syncedCount] {
		for _, vote := range synced.record.Votes {
			if int(vote.Signer) == c.self && !vote.IsComplaint {
				c.sendVote(AllManagers, vote)
				c.reportInvalid(FromLog, c.receiveVote(FromLog, vote))
			}
		}
		if synced.proposal != nil {
			c.sendProposal(synced.proposal)
		}
	}
	c.journal.unsynced, c.journal.syncedCount = slices.Delete(c.journal.unsynced, 0, c.journal.syncedCount), 0
}

// sendVote sends a synced vote of this manager. A vote that complaints have caused is sent with them. A leader with
// several uncommitted blocks adds its newest certificate, so that a slow follower sees the commits by which it paces them.
func (c *Core) sendVote(to PeerSet, vote *peerpb.Vote) {
	message := &peerpb.PeerMessage{Vote: vote}
	if current := c.findRound(vote.View); current != nil && classifyVote(vote) != kindBlock {
		message.Complaints = current.listComplaints()
	} else if current != nil && peerpb.GetLeader(vote.View) == c.self && current.own.lastProposal.Height > c.root.Height+1 {
		message.Commit = c.highestCommit.commit
	}
	c.sendMessage(to, message)
}

func (c *Core) isSynced(vote *peerpb.Vote) bool {
	return !slices.ContainsFunc(c.journal.unsynced, func(waiting unsyncedRecord) bool { return slices.Contains(waiting.record.Votes, vote) })
}

// listVotes returns the manager's votes in one view that no commit has made obsolete.
func (o *ownSignatures) listVotes() []*peerpb.Vote {
	var votes []*peerpb.Vote
	for _, verified := range o.blockVotes {
		votes = append(votes, verified.vote)
	}
	if o.closingVote != nil && classifyVote(o.closingVote) != kindBlock {
		votes = append(votes, o.closingVote)
	}
	return votes
}

// Summarize returns what replaces the whole journal once all commits so far are durable. It includes the signatures
// that are not confirmed yet.
func (c *Core) Summarize() ([]*peerpb.Block, *peerpb.SigningRecord) {
	var blocks []*peerpb.Block
	for _, uncommitted := range c.listUncommittedBlocks(func(held *block) bool { return held.isJournaled || held.isValid() }) {
		blocks = append(blocks, c.buildBlockMessage(uncommitted))
	}
	for _, waiting := range c.journal.unsynced {
		if waiting.proposal != nil {
			blocks = append(blocks, waiting.proposal)
		}
	}
	record := &peerpb.SigningRecord{History: c.journal.history.CloneVT(), Commit: c.highestCommit.commit, Justification: c.buildEntryJustification()}
	if restored := c.journal.restoredEntry; restored.GetView() > c.view {
		record.Justification = restored
	}
	for _, current := range c.rounds {
		if current.own.closingVote != nil {
			record.Votes = append(record.Votes, current.listComplaints()...)
		}
		record.Votes = append(record.Votes, current.own.listVotes()...)
		if signed := current.own.firstProposal.signed; signed != nil {
			record.Proposals = append(record.Proposals, signed)
		}
	}
	return blocks, record
}

// Restore replays the signing journal, whose records are in order. It ignores those of other epochs.
func (c *Core) Restore(now time.Time, blocks []*peerpb.Block, records []*peerpb.SigningRecord) {
	c.now = now
	for _, record := range records {
		if record.History.GetEpoch() == c.managers.Epoch() {
			c.restoreRecord(record)
		}
	}
	c.markLevel1Root()
	for _, message := range blocks {
		if decoded, err := decodeHeader(message.Header); err == nil && decoded.header.Epoch == c.managers.Epoch() {
			c.reportInvalid(FromLog, c.receiveLocalBlock(FromLog, message, journalAttester))
			if restored := c.blocks[decoded.hash]; restored != nil {
				restored.isJournaled = true
			}
		}
	}
	c.discardRounds()
}

func (c *Core) restoreRecord(record *peerpb.SigningRecord) {
	c.journal.history = record.History.CloneVT()
	if checkpoint, err := certificate.DecodeCheckpoint(record.Commit.GetCheckpoint()); err == nil {
		c.journal.requiredCommit = locateCheckpoint(&checkpoint)
		c.acceptCommit(record.Commit, &checkpoint)
	}
	if record.Justification.GetView() > c.journal.restoredEntry.GetView() {
		c.journal.restoredEntry = record.Justification
	}
	_, err := c.receiveJustification(FromLog, record.Justification)
	c.reportInvalid(FromLog, err)
	for _, signed := range record.Proposals {
		if proposal, err := decodeHeader(signed); err == nil {
			c.addRound(proposal.View).own.firstProposal = proposal
		}
	}
	for _, vote := range record.Votes {
		c.restoreVote(vote)
	}
}

func (c *Core) restoreVote(vote *peerpb.Vote) {
	verified, err := c.verifyVote(FromLog, vote, vote.Header)
	if err != nil {
		// The manager must not sign without knowing this vote.
		c.output.Failure = fmt.Errorf("%w: the signing journal holds an unreadable vote: %w", ErrUnsupported, err)
		return
	}
	current := c.addRound(vote.View)
	c.recordVote(FromLog, current, verified)
	if int(vote.Signer) != c.self {
		return
	}
	if last := current.own.getLastVote(); classifyVote(vote) == kindBlock && (last == nil || last.header.Height < verified.header.Height) {
		current.own.blockVotes = append(current.own.blockVotes, verified)
	}
	if verified.closing != nil {
		current.own.closingVote = verified.vote
	}
}

// History returns the summary of the manager's signatures, which the caller must not modify.
func (c *Core) History() *peerpb.SigningHistory { return c.journal.history }

// SetFloor ends the wait of a rejoin for its nonce. The manager then signs nothing up to the committed view, and only
// skip votes in the next MaxEarlySkips, which it may have cast early before it lost its journal.
func (c *Core) SetFloor() { c.journal.history.Floor = c.root.View }

// IsRecovering reports whether the manager cannot sign in the current view because it does not know what it has signed.
func (c *Core) IsRecovering() bool { return !c.root.Reaches(c.journal.requiredCommit) || c.IsAtFloor() }

// IsAtFloor reports whether the manager has reached the commits of its journal, and waits for the view of its floor to end.
func (c *Core) IsAtFloor() bool {
	floor := c.journal.history.Floor
	return c.root.Reaches(c.journal.requiredCommit) && floor != 0 && c.view <= floor
}

// GetReadBarrier returns the position of the manager's highest block vote. A read waits for a commit that reaches it.
func (c *Core) GetReadBarrier() Position {
	return Position{c.journal.history.LastBlockVoteView, c.journal.history.LastBlockVoteHeight}
}

// IsEpochEnding reports whether the manager has voted for a block that ends the epoch, and that may still commit.
func (c *Core) IsEpochEnding() bool {
	return !c.root.Reaches(Position{c.journal.history.LastEndingVoteView, c.journal.history.LastEndingVoteHeight})
}
