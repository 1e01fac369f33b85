package consensus

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// FromLog is the sender of the messages that a manager replays from its own log.
const FromLog = certificate.ManagerCount

// Root is the final block from which a Core starts.
type Root struct {
	// Checkpoint is that of the block. A checkpoint of an earlier epoch, or of height 0, stands for the start of the
	// Core's epoch.
	Checkpoint certificate.Checkpoint
	// Commit certifies Checkpoint. It may be nil.
	Commit *api.CommitCertificate
	State  State
}

// Config configures a Core.
type Config struct {
	// Signer has Index -1 and no key if the manager cannot sign in the epoch of Signer.Managers.
	Signer      Signer
	Application Application
	Policy      *LeaderPolicy
	Statistics  *Statistics
	Root        Root
}

// Core is one manager's consensus state in one epoch. It is not safe for concurrent use.
type Core struct {
	signer      Signer
	managers    *certificate.Managers
	self        int
	application Application
	policy      *LeaderPolicy
	statistics  *Statistics
	now         time.Time
	output      Output

	isVoting bool
	history  *api.SigningHistory

	// root is the last committed block, and tip the block that justifies the current view.
	root, tip *block
	// pending holds the blocks of the views after root, sorted by view. blocks indexes them and recent.
	pending      []*block
	recent       []*block
	blocks       map[certificate.Hash]*block
	pendingBytes [FromLog + 1]int
	// highestCommit is the commit certificate with the highest view, applied or not.
	highestCommit     *api.CommitCertificate
	highestCheckpoint certificate.Checkpoint

	view      uint64
	enteredAt time.Time
	// mustAnnounce is set until the justification of view has been sent.
	mustAnnounce bool
	// rounds is sorted by view. Nothing is recorded or signed for a view below lowestView.
	rounds     []*round
	lowestView uint64
	// judgedView is the last view whose outcome the policy has been told.
	judgedView uint64
	// horizon is the highest view that a certificate has justified.
	horizon uint64
	// lastBlockVoteView is the highest view of any manager's block vote.
	lastBlockVoteView uint64
	// unsettledSince is when a commit became necessary for a reason other than the application's work.
	unsettledSince time.Time

	peers [FromLog + 1]peerProgress
	// newestSigned holds, for each manager, what a start-up query returns.
	newestSigned [certificate.ManagerCount]signedMessages

	// idleUntil is the last WakeAt, busySince the start of the last execution or sync, and stalledAt the time of the
	// first Step in this view that came late.
	idleUntil, busySince, stalledAt time.Time
}

// peerProgress is what a peer has said about itself.
type peerProgress struct {
	view     uint64
	resentAt time.Time
	// rejoinNonce waits for a block, and committedNonce is in one.
	rejoinNonce, committedNonce certificate.Hash
}

// New returns a Core that follows the epoch and signs nothing until SetVoting.
func New(config Config) *Core {
	core := &Core{
		signer:      config.Signer,
		managers:    config.Signer.Managers,
		self:        config.Signer.Index,
		application: config.Application,
		policy:      config.Policy,
		statistics:  config.Statistics,
		history:     &api.SigningHistory{Epoch: config.Signer.Managers.Epoch()},
		blocks:      map[certificate.Hash]*block{},
	}
	core.JumpTo(config.Root)
	return core
}

// JumpTo makes root, which comes from a snapshot of the Core's epoch, the last committed block.
func (c *Core) JumpTo(root Root) {
	next := newRootBlock(c.managers, root)
	if next.commit != nil {
		c.raiseHighestCommit(next.commit, next.checkpoint)
	}
	c.blocks[next.hash] = next
	c.recent = append(c.recent, next)
	c.replaceRoot(next)
	c.lowestView = max(c.lowestView, next.view+1)
}

// SetVoting allows or forbids signing.
func (c *Core) SetVoting(isVoting bool) {
	if isVoting && !c.isVoting {
		// The log holds no signatures for committed views, so they are closed for good.
		c.lowestView = max(c.lowestView, c.root.view+1)
		c.enteredAt = time.Time{}
	}
	c.isVoting = isVoting && c.self >= 0
}

// SetFloor ends a rejoin. The manager then signs nothing up to the committed view, and only a skip vote in the next
// one, which it may have cast early before it lost its log.
func (c *Core) SetFloor() { c.history.Floor = c.root.view }

// Step advances the Core by at most one commit, one batch of signatures or one execution. The result is valid until
// the next call on the Core.
func (c *Core) Step(now time.Time) Output {
	c.now = now
	c.measureLocalDelay()
	if c.advanceProtocol() {
		c.output.WakeAt, c.idleUntil = now, time.Time{}
	} else {
		c.idleUntil = c.output.WakeAt
	}
	output := c.output
	c.output = Output{Messages: output.Messages[:0]}
	return output
}

// advanceProtocol does the most urgent thing that it can, and reports whether there may be more.
func (c *Core) advanceProtocol() bool {
	if c.commitBlocks() {
		return true
	}
	c.admitEarlyProposals()
	c.enterView()
	c.judgeRounds()
	c.signMessages()
	c.announceView()
	if c.output.Signed != nil {
		c.busySince = c.now
		return true
	}
	if next := c.selectBlock(); next != nil {
		// Queued messages leave before an execution can delay them.
		if len(c.output.Messages) == 0 {
			c.executeBlock(next)
		}
		return true
	}
	c.requestBlocks()
	return c.runViewTimer()
}

func (c *Core) scheduleWake(at time.Time) {
	if c.output.WakeAt.IsZero() || at.Before(c.output.WakeAt) {
		c.output.WakeAt = at
	}
}

// isDue reports whether deadline has passed, and otherwise schedules a Step for it.
func (c *Core) isDue(deadline time.Time) bool {
	if c.now.Before(deadline) {
		c.scheduleWake(deadline)
		return false
	}
	return true
}

func (c *Core) sendMessage(to PeerSet, message *api.PeerMessage) {
	if to &= AllManagers &^ SelectPeer(c.self); to != 0 {
		message.Epoch = c.managers.Epoch()
		c.output.Messages = append(c.output.Messages, Envelope{To: to, Message: message})
	}
}

// enterView moves to the highest view that a usable lock and consecutive skip certificates justify. Among the locks
// that justify it, the oldest wins: a later one lies in a skipped view, and peers may lack its block.
func (c *Core) enterView() {
	tip, view := c.root, c.findNextView(c.root.view)
	for _, candidate := range c.pending {
		if candidate.status == blockValid && candidate.view >= view && c.findLock(candidate) != nil {
			tip, view = candidate, c.findNextView(candidate.view)
		}
	}
	if view >= c.view {
		c.tip = tip
	}
	if view <= c.view {
		if c.enteredAt.IsZero() {
			c.enteredAt = c.now
		}
		return
	}
	for _, left := range c.listRoundsFrom(c.view) {
		if left.view < view {
			c.endRound(left)
		}
	}
	c.view, c.horizon, c.enteredAt, c.mustAnnounce = view, max(c.horizon, view), c.now, true
	c.stalledAt = time.Time{}
	c.statistics.Views++
}

// findNextView returns the first view after view that has no skip certificate.
func (c *Core) findNextView(view uint64) uint64 {
	view++
	for _, later := range c.listRoundsFrom(view) {
		if later.view != view || later.skipCertificate == nil {
			break
		}
		view++
	}
	return view
}

// announceView sends the justification to the peers that may lack it: the liar may have completed it only here.
func (c *Core) announceView() {
	if !c.mustAnnounce || !c.isVoting {
		return
	}
	c.mustAnnounce = false
	var behind PeerSet
	for index := range certificate.ManagerCount {
		if c.peers[index].view < c.view {
			behind |= SelectPeer(index)
		}
	}
	c.sendMessage(behind, &api.PeerMessage{Justification: c.buildJustification(c.tip, c.view)})
}

// Managers returns the manager set of the Core's epoch.
func (c *Core) Managers() *certificate.Managers { return c.managers }

// View returns the current view.
func (c *Core) View() uint64 { return c.view }

// CommittedView returns the view of the last committed block, or 0 at the start of the epoch.
func (c *Core) CommittedView() uint64 { return c.root.view }

// CommittedHeight returns the height of the last committed block.
func (c *Core) CommittedHeight() uint64 { return c.root.height }

// HasCommitCertificate reports whether the last committed block has a certificate of its own in this epoch.
func (c *Core) HasCommitCertificate() bool { return c.root.commit != nil }

// HighestCommit returns the highest verified commit certificate, applied or not, and its checkpoint. It may be nil.
func (c *Core) HighestCommit() (*api.CommitCertificate, certificate.Checkpoint) {
	return c.highestCommit, c.highestCheckpoint
}

// IsFarBehind reports whether the Core ignores proposals and votes until catch-up brings it closer.
func (c *Core) IsFarBehind() bool { return c.highestCheckpoint.Height > c.tip.height+maxHeightsAhead }

// History returns the summary of the manager's signatures, which the caller must not modify.
func (c *Core) History() *api.SigningHistory { return c.history }

// GetTimeout returns the timeout of the current view.
func (c *Core) GetTimeout() time.Duration { return c.policy.getTimeout(c.countFailedRotations()) }

func (c *Core) countFailedRotations() uint64 {
	return (max(c.view, c.root.view+1) - c.root.view - 1) / certificate.ManagerCount
}
