package simulation

import (
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/replica/node"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// adversary is an adaptive Byzantine manager. It reads every honest message when that is sent, to whichever recipient,
// and signs whatever its one key can. Until the faults heal, it also delays honest messages and crashes honest managers.
//
// It does not know which certificates are valid. It tries every combination on the honest managers, so it also
// exploits a rule that is too permissive.
type adversary struct {
	*faulty
	*archive
	tactic tactic
	// isTacticFixed keeps the tactic for the whole run.
	isTacticFixed bool
	// dormantBlocks is the number of copies of its own proposals that it sends before it draws its first tactic.
	dormantBlocks int
	plans         map[viewKey]*viewPlan
	// schedule is nil if the adversary controls only its own manager.
	schedule *schedule
	// onVote is optional, and is called for each new honest vote.
	onVote func(sender *machine, vote *peerpb.Vote)

	// sender and signer are set by selectSender.
	sender *process
	signer *consensus.Signer

	lastObserved *peerpb.PeerMessage
	// nonce and offers are the newest that an honest manager has sent.
	nonce  certificate.Hash
	offers []*peerpb.SnapshotOffer
	// branches are the chains of its newest view.
	branches [][]*archivedBlock
}

// tactic holds the probabilities from which the adversary draws its plans and reactions.
type tactic struct {
	// relay applies to each consensus message of its own node, and serve to each request of an honest manager.
	relay, serve float64
	// vote, complain and delay apply to a view and a recipient, and fork and skipEarly to a view.
	vote, complain, delay, fork, skipEarly float64
	// close and certify apply to an honest closing vote and a recipient, and crash to any honest signature.
	close, certify, crash float64
	// corrupt applies to each part of a message that it builds. Invalid messages cost it the leadership.
	corrupt float64
	// hidesCommits keeps every commit certificate back, and feignsAbsence claims that its manager is not voting.
	hidesCommits, feignsAbsence bool
	// skipsAll responds to every honest vote with skip votes, which ends views as fast as the protocol allows.
	skipsAll bool
	// probeInterval is the mean time between unsolicited messages, or 0 for none.
	probeInterval time.Duration
}

// viewPlan is what the adversary does in one view.
type viewPlan struct {
	voteTo, complainTo consensus.PeerSet
	// remainingVotes counts the honest block votes until it stops voting, and complains.
	remainingVotes int
	// delayedTo holds, for each honest sender, the recipients whose messages of the view take delay longer.
	delayedTo                            [certificate.ManagerCount]consensus.PeerSet
	delay                                time.Duration
	delaysBlocks                         bool
	hasSeenVote, hasComplained, isForked bool
}

func (w *world) addAdversary(owner int) *adversary {
	w.adversary = &adversary{faulty: w.addFaulty(owner), archive: &w.archive, plans: map[viewKey]*viewPlan{}}
	w.adversary.script = w.adversary.filterOwnMessage
	w.ScheduleAfter(0, w.adversary.runProbes)
	return w.adversary
}

func (a *adversary) drawTactic() {
	w := a.world
	if a.isTacticFixed || a.dormantBlocks > 0 {
		return
	}
	a.tactic = tactic{
		relay: drawElement(w, 0, 0, 0, 0.5, 1), serve: drawElement(w, 0, 0.5, 1), vote: drawElement(w, 0, 0, 0.3, 0.6, 1),
		complain: drawElement(w, 0, 0.5, 1, 1), delay: drawElement(w, 0, 0.2, 0.5), fork: drawElement(w, 0.3, 1, 1),
		skipEarly: drawElement(w, 0, 0, 0.3, 1), close: drawElement(w, 0, 0.5, 1), certify: drawElement(w, 0, 0.4, 1),
		crash: drawElement(w, 0, 0, 0.02, 0.1), corrupt: drawElement(w, 0, 0, 0.05, 0.25),
		hidesCommits: w.drawChance(0.4), feignsAbsence: w.drawChance(0.1), skipsAll: w.drawChance(0.05),
		probeInterval: drawElement(w, 0, 0, 20*time.Millisecond, 100*time.Millisecond),
	}
	if a.tactic.hidesCommits {
		a.tactic.relay, a.tactic.vote = 0, 0
	}
	a.script, a.behavior = a.filterOwnMessage, behavior{}
	switch w.random.IntN(10) {
	case 0:
		a.tactic = tactic{}
	case 1:
		a.script = nil
		a.drawBehavior()
	}
	w.printTrace("the adversary is manager-%d: %+v", a.owner, a.tactic)
}

// varyTactic draws a new tactic at random times, also after the faults have healed.
func (a *adversary) varyTactic(meanInterval time.Duration) {
	a.drawTactic()
	a.world.ScheduleAfter(a.world.drawDuration(2*meanInterval), func() { a.varyTactic(meanInterval) })
}

// selectSender reports whether the adversary's manager is running, and is a member of its current set.
func (a *adversary) selectSender() bool {
	if a.sender, a.signer = a.world.machines[a.owner].running, nil; a.sender != nil {
		a.signer = a.getSigner(a.sender)
	}
	return a.signer != nil
}

func (a *adversary) getEpoch() uint64 { return a.signer.Managers.Epoch() }

func (a *adversary) controlsSchedule() bool {
	return a.schedule != nil && a.world.Elapsed < a.schedule.endsAt
}

func (a *adversary) drawPeers(probability float64) (peers consensus.PeerSet) {
	for peer := range certificate.ManagerCount {
		if a.world.drawChance(probability) {
			peers |= consensus.SelectPeer(peer)
		}
	}
	return peers
}

func (a *adversary) drawDelay() time.Duration {
	return a.world.drawDuration(drawElement(a.world, 0, 0, 0, 10*time.Millisecond, 200*time.Millisecond))
}

func (a *adversary) drawCorruption() bool { return a.world.drawChance(a.tactic.corrupt) }

func (a *adversary) getPlan(view uint64) *viewPlan {
	w, key := a.world, viewKey{a.getEpoch(), view}
	if a.plans[key] == nil {
		plan := &viewPlan{
			voteTo: a.drawPeers(a.tactic.vote), complainTo: a.drawPeers(a.tactic.complain), remainingVotes: 1 + w.random.IntN(drawElement(w, 4, 12, 1000)),
			delay: w.drawDuration(drawElement(w, 30*time.Millisecond, 400*time.Millisecond)), delaysBlocks: w.drawChance(0.5),
		}
		isolated, isByRecipient := a.drawPeers(a.tactic.delay), w.drawChance(0.5)
		for sender := range plan.delayedTo {
			if plan.delayedTo[sender] = isolated; !isByRecipient {
				plan.delayedTo[sender] = a.drawPeers(a.tactic.delay)
			} else if isolated.Contains(sender) {
				plan.delayedTo[sender] = consensus.AllManagers
			}
		}
		a.plans[key] = plan
	}
	return a.plans[key]
}

// sendEach sends each of peers its own result of build, unless that is nil.
func (a *adversary) sendEach(peers consensus.PeerSet, delay time.Duration, build func() *peerpb.PeerMessage) {
	for peer := range certificate.ManagerCount {
		if !peers.Contains(peer) || peer == a.signer.Index {
			continue
		}
		if message := build(); message != nil {
			if message.Epoch = a.getEpoch(); a.world.drawChance(a.tactic.corrupt / 4) {
				message = a.mutateMessage(a.signer, message)
			}
			a.world.sendMessage(a.sender.machine, peer, message, delay)
		}
	}
}

// filterOwnMessage decides what becomes of a message of the adversary's own node.
func (a *adversary) filterOwnMessage(sender *process, peer int, message *peerpb.PeerMessage) {
	w := a.world
	if message.Block != nil && a.dormantBlocks > 0 {
		a.dormantBlocks--
		a.drawTactic()
	}
	if !a.selectSender() || message.Block != nil && a.replaceProposal(message.Block) {
		return
	}
	switch {
	case message.SyncRequest != nil || message.BlockRequest != nil || w.drawChance(a.tactic.relay):
	case message.Ping != nil:
		message = message.CloneVT()
		message.Ping.Commit, message.Ping.Voting = nil, !a.tactic.feignsAbsence
	case message.Block == nil || a.tactic.hidesCommits || a.tactic == tactic{}:
		return
	}
	w.sendMessage(sender.machine, peer, message, 0)
}

// observeSent reacts to a message from an honest manager to peer, and returns by how much to delay it.
func (a *adversary) observeSent(sender *process, peer int, message *peerpb.PeerMessage, hasNewVote bool) time.Duration {
	from := sender.status.Index
	if !a.selectSender() || sender.status.Trust.Current().Epoch() != a.getEpoch() {
		return 0
	}
	if peer == a.signer.Index {
		a.respondToRequest(sender.getSlot(), message)
	}
	if offers := message.SyncResponse.GetOffers(); len(offers) > 0 {
		a.offers = offers
	}
	if from < 0 || message.Epoch != a.getEpoch() {
		return 0
	}
	if message != a.lastObserved {
		a.lastObserved = message
		a.reactToMessage(sender.machine, message, hasNewVote)
	}
	if view := findView(message); view != 0 && a.controlsSchedule() && peer != a.signer.Index {
		if plan := a.getPlan(view); plan.delayedTo[from].Contains(peer) && (message.Block == nil || plan.delaysBlocks) {
			return plan.delay
		}
	}
	return 0
}

// findView returns the view that message may decide, or 0.
func findView(message *peerpb.PeerMessage) uint64 {
	switch {
	case message.Vote != nil:
		return message.Vote.View
	case message.Justification != nil:
		return message.Justification.View - 1
	case message.Block != nil:
		return lo.Must(certificate.DecodeHeader(message.Block.Header.Header)).View
	case message.Ping.GetCommit() != nil:
		return lo.Must(certificate.DecodeCheckpoint(message.Ping.Commit.Checkpoint)).View
	}
	return 0
}

func (a *adversary) reactToMessage(sender *machine, message *peerpb.PeerMessage, hasNewVote bool) {
	if nonce := message.Ping.GetRejoinNonce(); nonce != nil {
		a.nonce = certificate.Hash(nonce)
	}
	if len(message.Complaints) > 0 {
		a.sendComplaints(message.Complaints[0].View)
	}
	if hasNewVote {
		a.reactToVote(message.Vote)
		if a.onVote != nil {
			a.onVote(sender, message.Vote)
		}
	}
	if w := a.world; (hasNewVote || message.Block != nil) && a.controlsSchedule() && w.drawChance(a.tactic.crash) {
		// Without a delay, only the adversary learns the signature.
		w.ScheduleAfter(w.drawDuration(drawElement(w, 0, 20*time.Millisecond)), func() {
			if sender.running != nil && a.controlsSchedule() {
				a.schedule.crashSigner(sender)
			}
		})
	}
}

// observePhase reacts to an honest manager that has started, rejoined or entered a new manager set.
func (a *adversary) observePhase(changed *process) {
	if a.world.Elapsed > 0 && a.world.drawChance(0.1) {
		a.drawTactic()
	}
	if changed.status.Phase != node.PhaseVoting || !changed.machine.hasRestarted || !a.selectSender() {
		return
	}
	// A manager that has forgotten a signature now contradicts it.
	target := consensus.SelectPeer(changed.status.Index)
	if len(a.branches) > 0 {
		a.sendBranch(target, 0, drawElement(a.world, a.branches...))
	}
	if recent := a.drawRecentBlock(); recent != nil && a.world.drawChance(a.tactic.complain) {
		a.sendEach(target, a.drawDelay(), func() *peerpb.PeerMessage { return a.buildComplaint(recent.View) })
	}
}
