package simulation

import (
	"math"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxRememberedMessages limits the messages that are kept for replays and forgeries.
const maxRememberedMessages = 64

// byzantineManager is a real node, or two twins, whose messages it rewrites with the real key.
type byzantineManager struct {
	simulator *simulator
	owner     int
	behavior
	// script is optional, and replaces the behavior for each message that the faulty manager's node sends.
	script     func(sender *process, peer int, message *peerpb.PeerMessage)
	remembered []*peerpb.PeerMessage
}

// behavior holds the probability of each attack for one message.
type behavior struct {
	drop, delay, equivocate, support, forge, mutate, replay float64
	// starvedPeers receive no message.
	starvedPeers consensus.PeerSet
}

func (sim *simulator) addByzantineManager(owner int) *byzantineManager {
	sim.byzantine = &byzantineManager{simulator: sim, owner: owner}
	return sim.byzantine
}

func (b *byzantineManager) drawBehavior() {
	sim := b.simulator
	if sim.Elapsed == 0 && sim.drawChance(0.25) {
		twin := sim.addMachine(b.owner, consensustest.GetGenesis())
		twin.initializeDisk()
		sim.countEvent("twins", twin)
	}
	drawRate := func() float64 { return drawElement(sim, 0, 0, 0, 0.05, 0.3, 0.9) }
	b.behavior = behavior{drawRate(), drawRate(), drawElement(sim, 0, 0.5, 1), drawElement(sim, 0, 0.3, 0.9), drawRate(), drawRate(), drawRate(), 0}
	if sim.drawChance(0.4) {
		b.starvedPeers = consensus.PeerSet(sim.random.UintN(1 << certificate.ManagerCount))
	}
	sim.printTrace("the Byzantine manager is manager-%d: %+v", b.owner, b.behavior)
}

// getSigner returns nil once the faulty manager has been replaced.
func (b *byzantineManager) getSigner(p *process) *consensus.Signer {
	if p.status.Index < 0 {
		return nil
	}
	return consensustest.NewSigner(b.simulator.scheme, p.status.Trust.Current(), p.status.Index)
}

func (b *byzantineManager) rememberMessage(message *peerpb.PeerMessage) {
	if len(b.remembered) < maxRememberedMessages {
		b.remembered = append(b.remembered, message)
	} else {
		b.remembered[b.simulator.random.IntN(len(b.remembered))] = message
	}
}

func (b *byzantineManager) sendMessage(sender *process, peer int, message *peerpb.PeerMessage) {
	sim := b.simulator
	if b.starvedPeers.Contains(peer) || sim.drawChance(b.drop) {
		return
	}
	var delay time.Duration
	if sim.drawChance(b.delay) {
		delay = sim.drawDuration(drawElement(sim, 30*time.Millisecond, 150*time.Millisecond, 500*time.Millisecond))
	}
	sim.sendMessage(sender.machine, peer, message, delay)
}

// sendToSome sends a message of the faulty manager's own making to each peer with probability one half.
func (b *byzantineManager) sendToSome(sender *process, message *peerpb.PeerMessage) {
	message.Epoch = sender.status.Trust.Current().Epoch()
	for peer := range certificate.ManagerCount {
		if b.simulator.drawChance(0.5) {
			b.sendMessage(sender, peer, message)
		}
	}
}

func (b *byzantineManager) interceptSent(sender *process, peer int, message *peerpb.PeerMessage) {
	sim, signer := b.simulator, b.getSigner(sender)
	if b.script != nil {
		b.script(sender, peer, message)
		return
	}
	if signer == nil {
		return
	}
	if message.Ping == nil {
		b.rememberMessage(message)
	}
	if message.Block != nil && sim.drawChance(b.equivocate) {
		message = b.forgeProposal(signer, message)
	}
	if sim.drawChance(b.mutate) {
		sim.counts["mutated message"]++
		message = b.mutateMessage(signer, message)
	}
	b.sendMessage(sender, peer, message)
	if len(b.remembered) > 0 && sim.drawChance(b.replay) {
		b.sendMessage(sender, peer, drawElement(sim, b.remembered...))
	}
}

// forgeProposal returns a block that conflicts with the faulty manager's own proposal, sometimes on an older parent.
func (b *byzantineManager) forgeProposal(signer *consensus.Signer, message *peerpb.PeerMessage) *peerpb.PeerMessage {
	sim, block := b.simulator, message.Block
	header, err := certificate.DecodeHeader(block.Header.Header)
	if err != nil || !forge.IsOwnView(signer, header.View) || sim.drawChance(0.3) {
		return message
	}
	sim.counts["equivocation"]++
	header.IsOpen = header.IsOpen != sim.drawChance(0.2)
	if older := drawElement(sim, b.remembered...).Block; older != nil && sim.drawChance(0.3) {
		if sibling, err := certificate.DecodeHeader(older.Header.GetHeader()); err == nil {
			header.Height, header.ParentView, header.ParentHash, block = sibling.Height, sibling.ParentView, sibling.ParentHash, older
		}
	}
	return &peerpb.PeerMessage{Epoch: message.Epoch, Block: signer.SignProposal(header, sim.workload.ForgePayload(block.Payload), block.Justification)}
}

// observeReceived adds its vote to honest ones, whatever the faulty manager has signed before, and builds certificates
// that fall short.
func (b *byzantineManager) observeReceived(receiver *process, _ int, message *peerpb.PeerMessage) {
	sim, signer := b.simulator, b.getSigner(receiver)
	if b.script != nil || signer == nil || message.Ping != nil {
		return
	}
	b.rememberMessage(message)
	if len(message.Complaints) > 0 && sim.drawChance(b.support) {
		b.sendToSome(receiver, forge.BuildComplaint(signer.SignComplaint(message.Complaints[0].View)))
	}
	honest := message.Vote
	if honest == nil {
		return
	}
	own := signer.SignSkipVote(honest.View + uint64(sim.random.IntN(2)))
	if len(honest.Checkpoint) != 0 && sim.drawChance(0.8) {
		own = forge.JoinBlockVote(signer, honest)
	} else if named := drawElement(sim, honest, drawElement(sim, b.remembered...).Vote); named.GetHeader() != nil && sim.drawChance(0.5) {
		own = signer.SignViewChange(named.View, named.Header)
		own.Commit, own.Ancestors = named.Commit, named.Ancestors
	}
	if sim.drawChance(b.support) {
		b.sendToSome(receiver, &peerpb.PeerMessage{Vote: own})
	}
	if sim.drawChance(b.forge) {
		sim.counts["forged certificate"]++
		b.sendToSome(receiver, b.forgeCertificate(honest, own))
	}
}

// forgeCertificate combines an honest vote with the faulty manager's, and with a third that repeats one of them or is
// any other.
func (b *byzantineManager) forgeCertificate(honest, own *peerpb.Vote) *peerpb.PeerMessage {
	sim := b.simulator
	votes := []*peerpb.Vote{honest, own, drawElement(sim, honest, own)}
	if other := drawElement(sim, b.remembered...).Vote; other != nil {
		votes[2] = other
	}
	switch sim.random.IntN(3) {
	case 0:
		return forge.BuildLock(honest.Header, votes[sim.random.IntN(2):][:2])
	case 1:
		return forge.BuildSkip(honest.View, votes[:2+sim.random.IntN(2)])
	}
	return &peerpb.PeerMessage{Commit: forge.BuildCommit(votes...)}
}

func (b *byzantineManager) mutateInteger(value uint64) uint64 {
	return drawElement(b.simulator, 0, 1, value-1, value+1, value+certificate.ManagerCount, value+1000, math.MaxUint64, math.MaxUint64-1)
}
