package simulation

import (
	"slices"
	"time"

	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// drawPacedProgram returns a program that proposes a valid chain to some peers, and then releases its other messages one
// block at a time, so that each may restart a timer. The other peers get a sibling of any shape.
func (c *composer) drawPacedProgram() *program {
	const window = consensus.WindowBlocks
	sim, drawn := c.simulator, c.drawProgram()
	drawn.selectView, drawn.selectParent = c.findLedView, c.findVotedBlock
	drawn.selectSiblingParent = drawElement(sim, c.findVotedBlock, c.drawRecentBlock, c.inventParent)
	drawn.heightOffset, drawn.ancestorViewOffset, drawn.payloadBytes = 0, 0, 0
	drawn.blockCount, drawn.isForked = drawElement(sim, window/4, window/2, window-2, 2*window), sim.drawChance(0.8)
	drawn.remainingCount, drawn.isAlone = 1, true
	recipients := consensus.AllManagers &^ consensus.SelectPeer(sim.random.IntN(consensus.AllManagers.Count()))
	drawn.steps = append(drawn.steps[:sim.random.IntN(2)], programStep{
		build: drawElement(sim, c.buildMatchingVotes, c.buildCertificate), recipients: recipients, copyCount: 1,
	})
	for index := range drawn.steps {
		step := &drawn.steps[index]
		step.interval = drawElement(sim, 5*time.Millisecond, 40*time.Millisecond, 40*time.Millisecond, sim.drawDuration(200*time.Millisecond))
		step.delay = step.interval
	}
	drawn.steps = append(drawn.steps, programStep{build: c.buildProposals, recipients: recipients, copyCount: 1})
	return drawn
}

// scheduleStep runs step on the whole chain, or on one block in each interval, oldest first.
func (c *composer) scheduleStep(step programStep, recipients consensus.PeerSet, chain []*archivedBlock) {
	if step.interval == 0 {
		c.runStep(step, recipients, chain)
		return
	}
	var delay time.Duration
	for _, block := range slices.Backward(chain) {
		c.simulator.ScheduleAfter(delay, func() { c.runStep(step, recipients, []*archivedBlock{block}) })
		delay += step.interval
	}
}

// buildMatchingVotes repeats an honest vote for each block of chain that has one.
func (c *composer) buildMatchingVotes(chain []*archivedBlock) (messages []*peerpb.PeerMessage) {
	for _, block := range slices.Backward(chain) {
		if len(block.votes) > 0 {
			messages = append(messages, &peerpb.PeerMessage{Vote: c.signer.SignBlockVote(decodeVotedCheckpoint(block.votes[0]), block.message.Header)})
		}
	}
	return messages
}
