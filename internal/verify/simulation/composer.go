package simulation

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// composer is an adversary without named attacks. It runs a few random programs at once. A program signs a chain of
// some shape, and then sends a random list of messages about it, each kind to a fixed set of peers. The shape and the
// list stay the same while the program repeats, so a run that fills a limit slowly goes on until it is full.
type composer struct {
	*adversary
	// tips are the newest blocks of its chains, which other programs may extend.
	tips     []*archivedBlock
	programs []*program
	// unsentParent is nil until a program needs it.
	unsentParent *archivedBlock
	isSilent     bool
	// hasSoleProgram is set once a program with isAlone has signed its chain.
	hasSoleProgram bool
}

// program holds the choices that stay the same in each repetition.
type program struct {
	selectView   func() uint64
	selectParent func() *archivedBlock
	// heightOffset is added to the height that follows the parent. With ancestorViewOffset, all blocks but the newest
	// lie that many views later.
	heightOffset, ancestorViewOffset uint64
	blockCount, payloadBytes         int
	isClosed                         bool
	// With isForked, the peers that a step leaves out get the same messages about a sibling of the chain.
	isForked bool
	// With isAlone, the first chain ends the output of all other programs, and that of the node.
	isAlone bool
	// selectSiblingParent is optional, and replaces selectParent for the sibling.
	selectSiblingParent func() *archivedBlock
	steps               []programStep
	// The program signs remainingCount more chains, one in each period.
	remainingCount int
	period         time.Duration
}

// programStep sends, after delay, the messages that build returns for a chain, newest block first. If the chain is small,
// it sends copyCount copies.
type programStep struct {
	build      func(chain []*archivedBlock) []*peerpb.PeerMessage
	recipients consensus.PeerSet
	delay      time.Duration
	copyCount  int
	// interval, unless it is 0, is the time between the messages about one block and those about its child.
	interval time.Duration
}

// addComposer makes owner the faulty manager. Its node is honest until a program withdraws it.
func (sim *simulator) addComposer(owner int) *composer {
	c := &composer{adversary: sim.addAdversary(owner)}
	c.isStrategyFixed = true
	c.strategy = strategy{relay: 1}
	c.drawServing()
	if sim.drawChance(0.4) {
		c.withdrawNode()
	}
	return c
}

// drawServing selects how the composer responds to all requests from now on.
func (c *composer) drawServing() {
	sim := c.simulator
	c.strategy.serve, c.unservedPeers = drawElement(sim, 0.0, 1, 1), c.drawPeers(0.5)
	c.fixedResponse = nil
	if sim.drawChance(0.6) {
		c.fixedResponse = &responseShape{
			blockCount: drawElement(sim, 1, 1, 2, consensus.WindowBlocks, maxResponseBlocks),
			copyCount:  drawElement(sim, 1, 40),
		}
	}
}

// withdrawNode keeps back all messages of the faulty manager's node but pings and requests.
func (c *composer) withdrawNode() {
	c.strategy.relay, c.strategy.hidesCommits, c.strategy.claimsNotVoting = 0, true, c.simulator.drawChance(0.5)
}

// fallSilent ends all output, and keeps the streams open.
func (c *composer) fallSilent() {
	c.isSilent, c.strategy = true, strategy{}
	c.script = func(*process, int, *peerpb.PeerMessage) {}
}

func (c *composer) drawProgram() *program {
	const window = consensus.WindowBlocks
	sim := c.simulator
	drawn := &program{
		selectView:   drawElement(sim, c.findClosedView, c.findClosedView, c.findLedView, c.findLedView, c.findNextView, c.findDistantView),
		selectParent: drawElement(sim, c.findVotedBlock, c.findVotedBlock, c.drawRecentBlock, c.drawTip, c.inventParent, c.getUnsentParent),
		heightOffset: drawElement[uint64](sim, 0, 0, 0, 0, window/2, window, 1<<20), ancestorViewOffset: drawElement[uint64](sim, 0, 0, 0, 4, 12),
		blockCount: drawElement(sim, 1, 2, 4, window-2, window, 2*window, 4*window), isClosed: sim.drawChance(0.6),
		// The ledger reads zeros as commands without an effect.
		payloadBytes:   emptyCommandBytes * drawElement(sim, 0, 0, 1, consensus.WindowBytes/window/emptyCommandBytes, consensus.WindowBytes/3/emptyCommandBytes),
		remainingCount: drawElement(sim, 1, 1, 4, 30), period: drawElement(sim, 10*time.Millisecond, 100*time.Millisecond, 400*time.Millisecond),
	}
	// Independent choices would rarely give a chain that honest managers vote for.
	if sim.drawChance(0.3) {
		drawn.selectView, drawn.selectParent = drawElement(sim, c.findLedView, c.findLedView, c.findNextView), c.findVotedBlock
		drawn.heightOffset, drawn.ancestorViewOffset, drawn.blockCount = 0, 0, 1+sim.random.IntN(window)
	}
	drawn.isForked = sim.drawChance(0.4)
	if drawn.blockCount*drawn.payloadBytes > 4*consensus.WindowBytes {
		drawn.blockCount = 4 * consensus.WindowBytes / drawn.payloadBytes
	}
	for range 1 + sim.random.IntN(6) {
		drawn.steps = append(drawn.steps, c.drawStep())
	}
	return drawn
}

func (c *composer) drawStep() programStep {
	sim := c.simulator
	return programStep{
		build: drawElement(sim, c.buildProposals, c.buildProposals, c.buildResponse, c.buildResponse, c.buildLocks, c.buildLocks,
			c.buildBlockVotes, c.buildClosingVote, c.buildViewComplaint, c.buildCertificate, c.buildRequests, c.buildOldestBlock),
		recipients: drawElement(sim, consensus.AllManagers, c.drawPeers(0.5), c.drawPeers(0.5)),
		delay:      drawElement(sim, 0, 5*time.Millisecond, 60*time.Millisecond, sim.drawDuration(300*time.Millisecond)),
		copyCount:  drawElement(sim, 1, 1, 1, 1, 40, 100),
	}
}

func (c *composer) startProgram(started *program) {
	c.programs = append(c.programs, started)
	c.runProgram(started)
}

// mutateProgram returns original with one or two parts of a new program, and with many repetitions.
func (c *composer) mutateProgram(original program) *program {
	sim, drawn := c.simulator, c.drawProgram()
	for range 1 + sim.random.IntN(2) {
		switch sim.random.IntN(4) {
		case 0:
			original.selectParent, original.heightOffset = drawn.selectParent, drawn.heightOffset
		case 1:
			original.blockCount, original.payloadBytes = drawn.blockCount, drawn.payloadBytes
		case 2:
			original.steps = append(slices.Clone(original.steps), c.drawStep())
		default:
			original.period = drawn.period
		}
	}
	// More than this fills no further limit, and only slows the run.
	maxCount := min(16*consensus.WindowBytes/(1+original.blockCount*original.payloadBytes), 64*consensus.WindowBlocks/original.blockCount)
	original.remainingCount = min(drawElement(sim, 4, 30, 120), maxCount)
	return &original
}

// varyPrograms may stop the programs and change the responses. It then starts a new program, runs a mutation of an
// earlier one, sends messages about the newest chain, or does nothing.
func (c *composer) varyPrograms() {
	sim := c.simulator
	if sim.drawChance(0.4) {
		for _, running := range c.programs {
			running.remainingCount = 0
		}
	}
	if sim.drawChance(0.4) {
		c.drawServing()
	}
	switch choice := sim.random.IntN(5); {
	case choice == 0 || len(c.tips) == 0:
		c.startProgram(c.drawProgram())
	case choice < 3:
		c.startProgram(c.mutateProgram(*drawElement(sim, c.programs[0], c.programs[len(c.programs)-1], drawElement(sim, c.programs...))))
	case choice == 3:
		chain := c.listChain(c.tips[len(c.tips)-1], drawElement(sim, 1, consensus.WindowBlocks))
		step := c.drawStep()
		sim.ScheduleAfter(step.delay, func() { c.runStep(step, step.recipients, chain) })
	}
}

// runProgram runs one repetition of running, as soon as its view and parent exist, and schedules the next.
func (c *composer) runProgram(running *program) {
	if c.isSilent || c.hasSoleProgram || running.remainingCount == 0 {
		return
	}
	sim := c.simulator
	chain := c.signChain(running)
	if chain == nil {
		sim.ScheduleAfter(10*time.Millisecond, func() { c.runProgram(running) })
		return
	}
	sim.counts["composer: chain"]++
	// The node's next proposals would conflict with the chain, and the peers would stop listening.
	if chain[0].View == c.findLedView() && sim.drawChance(0.7) {
		c.withdrawNode()
	}
	if running.isAlone {
		c.hasSoleProgram, c.strategy.relay, c.strategy.hidesCommits, c.strategy.claimsNotVoting = true, 0, true, false
	}
	var sibling []*archivedBlock
	if running.isForked {
		shape := *running
		if running.selectSiblingParent != nil {
			shape.selectParent = running.selectSiblingParent
		}
		sibling = c.signChain(&shape)
	}
	for _, step := range running.steps {
		sim.ScheduleAfter(step.delay, func() {
			c.scheduleStep(step, step.recipients, chain)
			c.scheduleStep(step, consensus.AllManagers&^step.recipients, sibling)
		})
	}
	running.remainingCount--
	sim.recordHeldHeaders()
	sim.ScheduleAfter(running.period, func() { c.runProgram(running) })
}

func (c *composer) runStep(step programStep, recipients consensus.PeerSet, chain []*archivedBlock) {
	if c.isSilent || chain == nil || !c.selectSender() {
		return
	}
	messages := step.build(chain)
	isLarge := len(chain)*int(chain[0].PayloadSize) >= consensus.WindowBytes/8
	for range lo.Ternary(isLarge, 1, step.copyCount) {
		for _, message := range messages {
			c.sendEach(recipients, 0, func() *peerpb.PeerMessage { return message })
		}
	}
}

// signChain returns the next chain of running, newest first, or nil.
func (c *composer) signChain(running *program) (chain []*archivedBlock) {
	if !c.selectSender() {
		return nil
	}
	view, parent := running.selectView(), running.selectParent()
	if view == 0 || parent == nil {
		return nil
	}
	first := certificate.Header{View: view, Height: parent.Height + 1 + running.heightOffset, ParentHash: parent.hash}
	// The nonce makes the chain differ from its siblings.
	binary.LittleEndian.PutUint64(first.RejoinNonce[:], c.simulator.random.Uint64())
	shape := forge.Chain{First: first, BlockCount: running.blockCount, Payload: make([]byte, running.payloadBytes), IsClosed: running.isClosed}
	if parent.View < view && parent.message != nil && running.heightOffset == 0 {
		shape.First.ParentView, shape.Justification = parent.View, c.buildJustification(parent, view)
	} else {
		shape.First.View += running.ancestorViewOffset
	}
	blocks := forge.SignChain(c.signer, shape)
	if shape.First.View != view {
		shape.First, shape.BlockCount = certificate.Header{View: view, Height: first.Height, ParentHash: forge.HashBlock(blocks[0])}, 1
		blocks = append(forge.SignChain(c.signer, shape), blocks...)
	}
	for _, block := range slices.Backward(blocks) {
		chain = append(chain, c.recordBlock(block))
	}
	slices.Reverse(chain)
	c.tips = append(c.tips, chain[0])
	return chain
}

// findVotedBlock returns the newest block with an honest vote, or nil.
func (c *composer) findVotedBlock() *archivedBlock { return c.lastVoted }

func (c *composer) drawTip() *archivedBlock {
	if len(c.tips) == 0 {
		return nil
	}
	return drawElement(c.simulator, c.tips[0], c.tips[len(c.tips)-1])
}

// inventParent returns a block that does not exist, at the height of the newest with an honest vote, or nil.
func (c *composer) inventParent() *archivedBlock {
	if c.lastVoted == nil {
		return nil
	}
	invented := &archivedBlock{Header: c.lastVoted.Header}
	binary.LittleEndian.PutUint64(invented.hash[:], c.simulator.random.Uint64())
	return invented
}

// getUnsentParent returns a block of one of its next views that it sends only in response to a request, or nil.
func (c *composer) getUnsentParent() *archivedBlock {
	invented := c.inventParent()
	if invented != nil && (c.unsentParent == nil || c.unsentParent.View < invented.View) {
		first := certificate.Header{View: cmp.Or(c.findClosedView(), c.findNextView()), Height: invented.Height + 1, ParentHash: invented.hash}
		c.unsentParent = c.recordBlock(forge.SignChain(c.signer, forge.Chain{First: first, BlockCount: 1})[0])
	}
	return c.unsentParent
}

// findNextView returns the first own view that is not over. Like the other choices of a view, it returns 0 for none.
func (c *composer) findNextView() uint64 {
	if c.lastVoted == nil {
		return 0
	}
	return forge.FindOwnView(c.signer, c.lastVoted.View)
}

func (c *composer) findDistantView() uint64 {
	return c.findNextView() + 2*certificate.ManagerCount*min(c.findNextView(), 1)
}

// findLedView returns the current view if the faulty manager leads it.
func (c *composer) findLedView() uint64 {
	if c.lastVoted == nil || !forge.IsOwnView(c.signer, c.lastVoted.View) {
		return 0
	}
	return c.lastVoted.View
}

// findClosedView returns the first own view from the current one on that two honest managers have closed.
func (c *composer) findClosedView() uint64 {
	first := c.findNextView()
	for _, view := range [...]uint64{first + certificate.ManagerCount, first} {
		if first != 0 && len(c.getView(c.getEpoch(), view).closingVotes) >= certificate.Witnesses {
			return view
		}
	}
	return 0
}

func (*composer) buildProposals(chain []*archivedBlock) (messages []*peerpb.PeerMessage) {
	for _, block := range slices.Backward(chain) {
		messages = append(messages, &peerpb.PeerMessage{Block: block.message})
	}
	return messages
}

func (*composer) buildOldestBlock(chain []*archivedBlock) []*peerpb.PeerMessage {
	return []*peerpb.PeerMessage{{Block: chain[len(chain)-1].message}}
}

func (*composer) buildResponse(chain []*archivedBlock) []*peerpb.PeerMessage {
	response := &peerpb.PeerMessage{}
	for _, block := range chain {
		response.FetchedBlocks = append(response.FetchedBlocks, block.message)
	}
	return []*peerpb.PeerMessage{response}
}

// buildLocks combines the newest block with two honest closing votes of its view, if they exist.
func (c *composer) buildLocks(chain []*archivedBlock) []*peerpb.PeerMessage {
	votes := c.getView(c.getEpoch(), chain[0].View).closingVotes
	if len(votes) < certificate.Witnesses {
		return nil
	}
	votes = votes[:certificate.Witnesses:certificate.Witnesses]
	if !chain[0].IsOpen {
		return []*peerpb.PeerMessage{forge.BuildLock(chain[0].message.Header, votes)}
	}
	votes = append(votes, c.signClosingVote(chain[0].View, chain[0]))
	return []*peerpb.PeerMessage{{Justification: &peerpb.Justification{View: chain[0].View + 1, ClosingVotes: votes}}}
}

func (c *composer) buildBlockVotes(chain []*archivedBlock) (messages []*peerpb.PeerMessage) {
	for _, block := range slices.Backward(chain) {
		messages = append(messages, &peerpb.PeerMessage{Vote: c.signBlockVote(block)})
	}
	return messages
}

func (c *composer) buildClosingVote(chain []*archivedBlock) []*peerpb.PeerMessage {
	return []*peerpb.PeerMessage{{Vote: c.signClosingVote(chain[0].View, chain[0])}}
}

func (c *composer) buildViewComplaint(chain []*archivedBlock) []*peerpb.PeerMessage {
	return []*peerpb.PeerMessage{c.buildComplaint(chain[0].View)}
}

// buildCertificate completes the commit certificate of the newest block of chain that two honest managers have voted for.
func (c *composer) buildCertificate(chain []*archivedBlock) []*peerpb.PeerMessage {
	for _, block := range chain {
		if len(block.votes) >= certificate.Witnesses {
			return []*peerpb.PeerMessage{{Commit: forge.CompleteCommit(c.signer, block.votes[0], block.votes[1])}}
		}
	}
	return nil
}

func (c *composer) buildRequests(chain []*archivedBlock) (messages []*peerpb.PeerMessage) {
	for _, block := range [...]*archivedBlock{chain[0], c.lastVoted} {
		messages = append(messages, &peerpb.PeerMessage{BlockRequest: block.hash[:], RequestedBlockCount: math.MaxUint32})
	}
	return messages
}
