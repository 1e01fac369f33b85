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
	*byzantineManager
	*archive
	strategy strategy
	// isStrategyFixed keeps the strategy for the whole run.
	isStrategyFixed bool
	// honestBlockCount is the number of copies of its own proposals that it sends before it draws its first strategy.
	honestBlockCount int
	plans            map[viewKey]*viewPlan
	// schedule is nil if the adversary controls only its own manager.
	schedule *schedule
	// unservedPeers get no response to their requests.
	unservedPeers consensus.PeerSet
	// fixedResponse is optional, and replaces the random responses to requests for blocks.
	fixedResponse *responseShape
	// onVote is optional, and is called for each new honest vote.
	onVote func(sender *machine, vote *peerpb.Vote)
	// onViewEntry is optional, and is called when an honest manager sends the justification of view.
	onViewEntry func(sender *machine, view uint64)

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

// strategy holds the probabilities from which the adversary draws its plans and reactions.
type strategy struct {
	// relay applies to each consensus message of its own node, and serve to each request of an honest manager.
	relay, serve float64
	// vote, complain and delay apply to a view and a recipient, and fork and skipEarly to a view.
	vote, complain, delay, fork, skipEarly float64
	// close and certify apply to an honest closing vote and a recipient, and crash to any honest signature.
	close, certify, crash float64
	// corrupt applies to each part of a message that it builds. Invalid messages cost it the leadership.
	corrupt float64
	// hidesCommits keeps every commit certificate back, and claimsNotVoting claims that its manager is not voting.
	hidesCommits, claimsNotVoting bool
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

func (sim *simulator) addAdversary(owner int) *adversary {
	sim.adversary = &adversary{byzantineManager: sim.addByzantineManager(owner), archive: &sim.archive, plans: map[viewKey]*viewPlan{}}
	sim.adversary.script = sim.adversary.filterOwnMessage
	sim.ScheduleAfter(0, sim.adversary.runProbes)
	return sim.adversary
}

func (a *adversary) drawStrategy() {
	sim := a.simulator
	if a.isStrategyFixed || a.honestBlockCount > 0 {
		return
	}
	a.strategy = strategy{
		relay: drawElement(sim, 0, 0, 0, 0.5, 1), serve: drawElement(sim, 0, 0.5, 1), vote: drawElement(sim, 0, 0, 0.3, 0.6, 1),
		complain: drawElement(sim, 0, 0.5, 1, 1), delay: drawElement(sim, 0, 0.2, 0.5), fork: drawElement(sim, 0.3, 1, 1),
		skipEarly: drawElement(sim, 0, 0, 0.3, 1), close: drawElement(sim, 0, 0.5, 1), certify: drawElement(sim, 0, 0.4, 1),
		crash: drawElement(sim, 0, 0, 0.02, 0.1), corrupt: drawElement(sim, 0, 0, 0.05, 0.25),
		hidesCommits: sim.drawChance(0.4), claimsNotVoting: sim.drawChance(0.1), skipsAll: sim.drawChance(0.05),
		probeInterval: drawElement(sim, 0, 0, 20*time.Millisecond, 100*time.Millisecond),
	}
	if a.strategy.hidesCommits {
		a.strategy.relay, a.strategy.vote = 0, 0
	}
	a.script, a.behavior = a.filterOwnMessage, behavior{}
	switch sim.random.IntN(10) {
	case 0:
		a.strategy = strategy{}
	case 1:
		a.script = nil
		a.drawBehavior()
	}
	sim.printTrace("the adversary is manager-%d: %+v", a.owner, a.strategy)
}

// varyStrategy draws a new strategy at random times, also after the faults have healed.
func (a *adversary) varyStrategy(meanInterval time.Duration) {
	a.drawStrategy()
	a.simulator.ScheduleAfter(a.simulator.drawDuration(2*meanInterval), func() { a.varyStrategy(meanInterval) })
}

// selectSender reports whether the adversary's manager is running, and is a member of its current set.
func (a *adversary) selectSender() bool {
	if a.sender, a.signer = a.simulator.machines[a.owner].running, nil; a.sender != nil {
		a.signer = a.getSigner(a.sender)
	}
	return a.signer != nil
}

func (a *adversary) getEpoch() uint64 { return a.signer.Managers.Epoch() }

func (a *adversary) controlsSchedule() bool {
	return a.schedule != nil && a.simulator.Elapsed < a.schedule.endsAt
}

func (a *adversary) drawPeers(probability float64) (peers consensus.PeerSet) {
	for peer := range certificate.ManagerCount {
		if a.simulator.drawChance(probability) {
			peers |= consensus.SelectPeer(peer)
		}
	}
	return peers
}

func (a *adversary) drawDelay() time.Duration {
	return a.simulator.drawDuration(drawElement(a.simulator, 0, 0, 0, 10*time.Millisecond, 200*time.Millisecond))
}

func (a *adversary) drawCorruption() bool { return a.simulator.drawChance(a.strategy.corrupt) }

func (a *adversary) getPlan(view uint64) *viewPlan {
	sim, key := a.simulator, viewKey{a.getEpoch(), view}
	if a.plans[key] == nil {
		plan := &viewPlan{
			voteTo: a.drawPeers(a.strategy.vote), complainTo: a.drawPeers(a.strategy.complain), remainingVotes: 1 + sim.random.IntN(drawElement(sim, 4, 12, 1000)),
			delay: sim.drawDuration(drawElement(sim, 30*time.Millisecond, 400*time.Millisecond)), delaysBlocks: sim.drawChance(0.5),
		}
		isolated, isByRecipient := a.drawPeers(a.strategy.delay), sim.drawChance(0.5)
		for sender := range plan.delayedTo {
			if plan.delayedTo[sender] = isolated; !isByRecipient {
				plan.delayedTo[sender] = a.drawPeers(a.strategy.delay)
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
			if message.Epoch = a.getEpoch(); a.simulator.drawChance(a.strategy.corrupt / 4) {
				message = a.mutateMessage(a.signer, message)
			}
			a.simulator.sendMessage(a.sender.machine, peer, message, delay)
		}
	}
}

// filterOwnMessage decides what becomes of a message of the adversary's own node.
func (a *adversary) filterOwnMessage(sender *process, peer int, message *peerpb.PeerMessage) {
	sim := a.simulator
	if message.Block != nil && a.honestBlockCount > 0 {
		a.honestBlockCount--
		a.drawStrategy()
	}
	if !a.selectSender() || message.Block != nil && a.replaceProposal(message.Block) {
		return
	}
	switch {
	case message.SyncRequest != nil || message.BlockRequest != nil || sim.drawChance(a.strategy.relay):
	case message.Ping != nil:
		message = message.CloneVT()
		message.Ping.Commit, message.Ping.Voting = nil, !a.strategy.claimsNotVoting
	case message.Block == nil || a.strategy.hidesCommits || a.strategy == strategy{}:
		return
	}
	sim.sendMessage(sender.machine, peer, message, 0)
}

// observeSent reacts to a message from an honest manager to peer, and returns by how much to delay it.
func (a *adversary) observeSent(sender *process, peer int, message *peerpb.PeerMessage, hasNewVote bool) time.Duration {
	from := sender.status.Index
	if !a.selectSender() || sender.status.Trust.Current().Epoch() != a.getEpoch() {
		return 0
	}
	if peer == a.signer.Index {
		a.respondToRequest(sender.getPeerIndex(), message)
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
	if message.Justification != nil && a.onViewEntry != nil {
		a.onViewEntry(sender, message.Justification.View)
	}
	if hasNewVote {
		a.reactToVote(message.Vote)
		if a.onVote != nil {
			a.onVote(sender, message.Vote)
		}
	}
	if sim := a.simulator; (hasNewVote || message.Block != nil) && a.controlsSchedule() && sim.drawChance(a.strategy.crash) {
		// Without a delay, only the adversary learns the signature.
		sim.ScheduleAfter(sim.drawDuration(drawElement(sim, 0, 20*time.Millisecond)), func() {
			if sender.running != nil && a.controlsSchedule() {
				a.schedule.crashSigner(sender)
			}
		})
	}
}

// observePhase reacts to an honest manager that has started, rejoined or entered a new manager set.
func (a *adversary) observePhase(changed *process) {
	if a.simulator.Elapsed > 0 && a.simulator.drawChance(0.1) {
		a.drawStrategy()
	}
	if changed.status.Phase != node.PhaseVoting || !changed.machine.hasRestarted || !a.selectSender() {
		return
	}
	// A manager that has forgotten a signature now contradicts it.
	target := consensus.SelectPeer(changed.status.Index)
	if len(a.branches) > 0 {
		a.sendBranch(target, 0, drawElement(a.simulator, a.branches...))
	}
	if recent := a.drawRecentBlock(); recent != nil && a.simulator.drawChance(a.strategy.complain) {
		a.sendEach(target, a.drawDelay(), func() *peerpb.PeerMessage { return a.buildComplaint(recent.View) })
	}
}
