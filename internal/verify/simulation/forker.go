package simulation

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxPartitionDelay is the longest time for which the forker holds the messages between two honest managers.
const maxPartitionDelay = 400 * time.Millisecond

// forker is an adversary whose messages are all valid. It partitions the honest managers, leads each side correctly on a
// fork of its own, and moves managers between the forks. The plain adversary draws each part of a message separately,
// so honest managers rarely follow two of its forks for long.
type forker struct {
	*adversary
	// view is the newest one that it has forked, and tips holds the newest block of each fork.
	view uint64
	tips []*archivedBlock
	// forkIndexes holds the index in tips of each manager's fork.
	forkIndexes [certificate.ManagerCount]int
	// stalledIndex is that of the fork that does not grow, or -1.
	stalledIndex int
	// With endsForksSoon, the forks are short and end at about one moment, and the managers hear each other more often.
	// Otherwise they are long enough to commit. Independent choices would rarely give either kind.
	endsForksSoon bool
	// With staysSilent, its node sends nothing but pings from the first fork on, so the others must recover alone.
	staysSilent bool
}

// runForkedSchedule ends views early and unevenly until the forker leads, and restarts managers after they have signed.
func (sim *simulator) runForkedSchedule() {
	s := sim.newSchedule(300*time.Millisecond + sim.drawDuration(500*time.Millisecond))
	sim.network.lossRate, sim.network.stallRate = 0, 0
	sim.tuning.MaxTerm = drawElement(sim, 100*time.Millisecond, 400*time.Millisecond)
	f := &forker{adversary: sim.addAdversary(drawElement(sim, 0, 1, 2, 2, 2, 2, 2, 3))}
	f.schedule, f.isStrategyFixed, f.script, f.onVote = s, true, f.filterNodeMessage, f.joinVote
	f.onViewEntry, f.endsForksSoon = f.offerAnotherBase, sim.drawChance(0.4)
	f.drawForkerStrategy()
	sim.onBranch = func() {
		if f.controlsSchedule() {
			f.drawForkerStrategy()
		}
	}
	sim.startAllProcesses()
	s.repeatAction(drawElement(sim, 3*time.Millisecond, 10*time.Millisecond, 30*time.Millisecond), sim.submitCommand)
	s.repeatAction(20*time.Millisecond, sim.checker.startRead)
	sim.ScheduleAfter(sim.drawDuration(100*time.Millisecond), func() {
		s.repeatAction(drawElement(sim, 30*time.Millisecond, 100*time.Millisecond), f.holdOneLink)
	})
	s.repeatAction(drawElement(sim, 3*time.Millisecond, 15*time.Millisecond), f.advanceForks)
	sim.ScheduleAfter(s.endsAt, func() { f.strategy = lo.Ternary(f.staysSilent, strategy{}, f.strategy) })
	s.finishRun()
}

func (f *forker) drawForkerStrategy() {
	sim := f.simulator
	f.strategy = strategy{
		vote: drawElement(sim, 0.0, 0, 1), serve: 1, complain: drawElement(sim, 0.5, 1, 1), crash: drawElement(sim, 0, 0, 0.01, 0.05),
		hidesCommits: sim.drawChance(0.1),
	}
	f.staysSilent = sim.drawChance(0.7)
}

// holdOneLink delays a stream for long enough that its ends disagree on the view's blocks, or that one of them complains.
func (f *forker) holdOneLink() {
	sim := f.simulator
	sender := sim.drawHonestMember().id
	if f.lastVoted != nil && sim.drawChance(0.5) {
		sender = peerpb.GetLeader(f.lastVoted.View)
	}
	held := &sim.network.links[sender][sim.drawHonestMember().id]
	if sender != f.owner {
		held.heldUntil = max(held.heldUntil, sim.Elapsed+sim.drawDuration(maxPartitionDelay/2))
	}
}

// filterNodeMessage replaces what the faulty manager's node sends about its own views.
func (f *forker) filterNodeMessage(sender *process, peer int, message *peerpb.PeerMessage) {
	view := findView(message)
	if !f.selectSender() {
		return
	}
	if message.Block != nil && forge.IsOwnView(f.signer, view) && view > f.view && f.controlsSchedule() {
		f.forkView(message.Block)
	}
	// The node would expose the forks, or resign.
	isInForkedView := f.view != 0 && (f.staysSilent || sender.node.Describe().View <= f.view)
	isWithheld := message.Evidence != nil || (len(message.Vote.GetCheckpoint()) != 0 && f.strategy.vote == 0)
	if message.Ping != nil && isInForkedView {
		message = message.CloneVT()
		message.Ping.Commit = nil
	}
	if message.Ping != nil || message.SyncRequest != nil || (!isInForkedView && !isWithheld) {
		f.simulator.sendMessage(sender.machine, peer, message, 0)
	}
}

// forkView starts two or three forks in place of proposal, and separates the managers that get different ones.
func (f *forker) forkView(proposal *peerpb.Block) {
	sim, header := f.simulator, lo.Must(certificate.DecodeHeader(proposal.Header.Header))
	sim.counts["forker: forked view"]++
	f.view, f.tips = header.View, nil
	sim.printTrace("the forker forks view %d", header.View)
	// The adversary's usual reactions would end this view.
	*f.getPlan(f.view) = viewPlan{hasComplained: true, hasSeenVote: true}
	hasTrunk := sim.drawChance(lo.Ternary(f.endsForksSoon, 0.7, 0.1))
	for index := range lo.Ternary(f.endsForksSoon, drawElement(sim, 2, 3, 3), 2) {
		if hasTrunk && index > 0 {
			f.tips = append(f.tips, f.tips[0])
		} else {
			f.tips = append(f.tips, f.signFirstBlock(header, proposal))
		}
	}
	if f.tips[0].ParentHash != f.tips[1].ParentHash {
		sim.counts["forker: forks with different parents"]++
	}
	f.stalledIndex = lo.Ternary(f.endsForksSoon, drawElement(sim, -1, 0), -1)
	minority, otherIndex := sim.drawHonestMember().id, 1
	for peer := range f.forkIndexes {
		f.forkIndexes[peer] = 0
		if peer != minority && peer != f.owner {
			// The other two managers share a fork unless there are three.
			f.forkIndexes[peer], otherIndex = otherIndex, len(f.tips)-1
		}
		f.sendBranch(consensus.SelectPeer(peer), 0, []*archivedBlock{f.tips[f.forkIndexes[peer]]})
	}
	partitionDelay := sim.drawDuration(maxPartitionDelay)
	if f.endsForksSoon && sim.drawChance(0.5) {
		partitionDelay = 0
	}
	for from, fromIndex := range f.forkIndexes {
		for to, toIndex := range f.forkIndexes {
			if fromIndex != toIndex && from != f.owner && to != f.owner {
				sim.network.links[from][to].heldUntil = sim.Elapsed + partitionDelay
			}
		}
	}
}

// signFirstBlock returns a sibling of proposal, or a child of another block that the previous view's votes can lock.
func (f *forker) signFirstBlock(header certificate.Header, proposal *peerpb.Block) *archivedBlock {
	sim, justification := f.simulator, proposal.Justification
	// The node's own choice is one of several, unless the view has ended with its last block.
	if parents := f.listUncommittedBlocks(header.ParentView); len(parents) > 0 && header.IsFirst() {
		parent := drawElement(sim, parents...)
		// With the faulty manager's vote for parent, two honest votes that name no higher block select it.
		votes := lo.Filter(f.getView(parent.Epoch, parent.View).closingVotes, func(vote *peerpb.Vote, _ int) bool {
			named, _ := certificate.DecodeHeader(vote.Header.GetHeader()) // A skip vote has height 0.
			return named.Height <= parent.Height
		})
		if len(votes) >= certificate.Witnesses {
			votes = append(votes[:certificate.Witnesses], f.signClosingVote(parent.View, parent))
			justification = &peerpb.Justification{View: header.View, ClosingVotes: votes, Skips: justification.GetSkips()}
			header.Height, header.ParentHash = parent.Height+1, parent.hash
		}
	}
	header.IsOpen = true
	binary.LittleEndian.PutUint64(header.RejoinNonce[:], sim.random.Uint64())
	header.Mark = f.drawForkMark(header.Mark)
	return f.recordBlock(f.signer.SignProposal(header, proposal.Payload, justification))
}

// drawForkMark marks only short forks, whose closing votes decide the view. A mark would keep a long one from committing.
func (f *forker) drawForkMark(previous uint8) uint8 {
	if !f.endsForksSoon {
		return 0
	}
	return f.drawMark(previous)
}

func (f *forker) listUncommittedBlocks(view uint64) []*archivedBlock {
	return lo.Filter(f.getView(f.getEpoch(), view).blocks, func(block *archivedBlock, _ int) bool {
		return block.Height >= f.simulator.checker.highest.Height
	})
}

// advanceForks extends or closes forks, or moves one manager to another fork.
func (f *forker) advanceForks() {
	sim := f.simulator
	if len(f.tips) == 0 || !f.selectSender() {
		return
	}
	index := sim.random.IntN(len(f.tips))
	// Without a certificate, a manager that sees another fork only complains.
	if sim.drawChance(lo.Ternary(f.findCommit(index) != nil, 0.5, 0.01)) {
		f.moveManager(sim.drawHonestMember().id, index)
		return
	}
	if !f.endsForksSoon {
		f.extendFork(index)
		return
	}
	for index := range f.tips {
		f.extendFork(index)
	}
}

func (f *forker) extendFork(index int) {
	sim, parent := f.simulator, f.tips[index]
	if !parent.IsOpen || index == f.stalledIndex {
		if sim.drawChance(0.1) {
			f.closeFork(sim.drawHonestMember().id, parent)
		}
		return
	}
	header := certificate.Header{View: f.view, Height: parent.Height + 1, ParentView: f.view, ParentHash: parent.hash, Mark: f.drawForkMark(parent.Mark)}
	header.IsOpen = sim.drawChance(lo.Ternary(f.endsForksSoon, 0.3, 0.97))
	// The nonce makes the children of a common trunk differ.
	binary.LittleEndian.PutUint64(header.RejoinNonce[:], sim.random.Uint64())
	f.tips[index] = f.recordBlock(f.signer.SignProposal(header, nil, nil))
	f.sendBranch(f.listMembers(index), 0, []*archivedBlock{f.tips[index]})
}

// closeFork gives peer a complaint about the forked view, or tip with the forker's closing vote for it.
func (f *forker) closeFork(peer int, tip *archivedBlock) {
	f.sendEach(consensus.SelectPeer(peer), 0, func() *peerpb.PeerMessage {
		if f.simulator.drawChance(0.3) {
			return forge.BuildComplaint(f.signer.SignComplaint(f.view))
		}
		return &peerpb.PeerMessage{Vote: f.signClosingVote(f.view, tip), Block: tip.message}
	})
}

// offerAnotherBase may close a fork at a manager that has just left the forked view, and so does not pass that on.
func (f *forker) offerAnotherBase(sender *machine, view uint64) {
	if sim := f.simulator; f.view != 0 && view > f.view && f.controlsSchedule() && sim.drawChance(0.5) {
		f.closeFork(sender.id, drawElement(sim, f.tips...))
	}
}

func (f *forker) listMembers(index int) (members consensus.PeerSet) {
	for peer, peerIndex := range f.forkIndexes {
		if peerIndex == index {
			members |= consensus.SelectPeer(peer)
		}
	}
	return members
}

// listFork returns the newest blocks of the fork with index, newest first.
func (f *forker) listFork(index int) []*archivedBlock {
	return lo.Filter(f.listChain(f.tips[index], maxForkDepth), func(block *archivedBlock, _ int) bool { return block.View == f.view })
}

// findCommit returns the highest commit certificate that the forker can complete on the fork with index, or nil.
func (f *forker) findCommit(index int) *api.CommitCertificate {
	for _, block := range f.listFork(index) {
		if commit := f.buildCommit(block); commit != nil {
			return commit
		}
	}
	return nil
}

// moveManager gives peer the blocks of the fork with index, and the highest commit certificate that exists for one.
func (f *forker) moveManager(peer, index int) {
	f.forkIndexes[peer] = index
	f.simulator.printTrace("the forker moves m%d to fork %d", peer, index)
	if commit := f.findCommit(index); commit != nil {
		f.sendEach(consensus.SelectPeer(peer), 0, func() *peerpb.PeerMessage { return &peerpb.PeerMessage{Commit: commit} })
	}
	chain := f.listFork(index)
	slices.Reverse(chain)
	f.sendBranch(consensus.SelectPeer(peer), f.drawDelay(), chain)
}

// joinVote adds the faulty manager's vote to an honest one for a block of its forks, and tells only that voter.
func (f *forker) joinVote(sender *machine, vote *peerpb.Vote) {
	if vote.View == f.view && len(vote.Checkpoint) != 0 && !f.strategy.hidesCommits {
		f.sendEach(consensus.SelectPeer(sender.id), 0, func() *peerpb.PeerMessage {
			return &peerpb.PeerMessage{Vote: forge.JoinBlockVote(f.signer, vote)}
		})
	}
}
