package simulation

import (
	"math"
	"time"

	"github.com/samber/lo"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// maxRememberedMessages limits the material for replays and forgeries.
const maxRememberedMessages = 64

// faulty manager is the Byzantine manager: a real node, or two twins, whose messages it rewrites with the real key.
type faulty struct {
	world *world
	owner int
	behavior
	// script is optional, and replaces the behavior for each message that the faulty manager's node sends.
	script     func(sender *process, peer int, message *peerpb.PeerMessage)
	remembered []*peerpb.PeerMessage
}

// behavior holds the probability of each attack for one message.
type behavior struct {
	drop, delay, equivocate, second, forge, mutate, replay float64
	// starved get nothing at all.
	starved consensus.PeerSet
}

func (w *world) addFaulty(owner int) *faulty {
	w.faulty = &faulty{world: w, owner: owner}
	return w.faulty
}

func (l *faulty) drawBehavior() {
	w := l.world
	if w.Elapsed == 0 && w.drawChance(0.25) {
		twin := w.addMachine(l.owner, consensustest.GetGenesis())
		twin.initialize()
		w.countEvent("twins", twin)
	}
	drawRate := func() float64 { return drawElement(w, 0, 0, 0, 0.05, 0.3, 0.9) }
	l.behavior = behavior{drawRate(), drawRate(), drawElement(w, 0, 0.5, 1), drawElement(w, 0, 0.3, 0.9), drawRate(), drawRate(), drawRate(), 0}
	if w.drawChance(0.4) {
		l.starved = consensus.PeerSet(w.random.UintN(1 << certificate.ManagerCount))
	}
	w.printTrace("the liar is manager-%d: %+v", l.owner, l.behavior)
}

// getSigner returns nil once the faulty manager has been replaced.
func (l *faulty) getSigner(p *process) *consensus.Signer {
	if p.status.Index < 0 {
		return nil
	}
	return consensustest.NewSigner(l.world.scheme, p.status.Trust.Current(), p.status.Index)
}

func (l *faulty) rememberMessage(message *peerpb.PeerMessage) {
	if len(l.remembered) < maxRememberedMessages {
		l.remembered = append(l.remembered, message)
	} else {
		l.remembered[l.world.random.IntN(len(l.remembered))] = message
	}
}

func (l *faulty) sendMessage(sender *process, peer int, message *peerpb.PeerMessage) {
	w := l.world
	if l.starved.Contains(peer) || w.drawChance(l.drop) {
		return
	}
	var delay time.Duration
	if w.drawChance(l.delay) {
		delay = w.drawDuration(drawElement(w, 30*time.Millisecond, 150*time.Millisecond, 500*time.Millisecond))
	}
	w.sendMessage(sender.machine, peer, message, delay)
}

// sendToSome sends a message of the faulty manager's own making to each peer with probability one half.
func (l *faulty) sendToSome(sender *process, message *peerpb.PeerMessage) {
	message.Epoch = sender.status.Trust.Current().Epoch()
	for peer := range certificate.ManagerCount {
		if l.world.drawChance(0.5) {
			l.sendMessage(sender, peer, message)
		}
	}
}

func (l *faulty) interceptSent(sender *process, peer int, message *peerpb.PeerMessage) {
	w, signer := l.world, l.getSigner(sender)
	if l.script != nil {
		l.script(sender, peer, message)
		return
	}
	if signer == nil {
		return
	}
	if message.Ping == nil {
		l.rememberMessage(message)
	}
	if message.Block != nil && w.drawChance(l.equivocate) {
		message = l.forgeProposal(signer, message)
	}
	if w.drawChance(l.mutate) {
		w.counts["mutated message"]++
		message = l.mutateMessage(signer, message)
	}
	l.sendMessage(sender, peer, message)
	if len(l.remembered) > 0 && w.drawChance(l.replay) {
		l.sendMessage(sender, peer, drawElement(w, l.remembered...))
	}
}

// forgeProposal returns a rival of the faulty manager's own proposal, sometimes on an older parent.
func (l *faulty) forgeProposal(signer *consensus.Signer, message *peerpb.PeerMessage) *peerpb.PeerMessage {
	w, block := l.world, message.Block
	header, err := certificate.DecodeHeader(block.Header.Header)
	if err != nil || peerpb.GetLeader(header.View) != signer.Index || w.drawChance(0.3) {
		return message
	}
	w.counts["equivocation"]++
	header.IsOpen = header.IsOpen != w.drawChance(0.2)
	if older := drawElement(w, l.remembered...).Block; older != nil && w.drawChance(0.3) {
		if sibling, err := certificate.DecodeHeader(older.Header.GetHeader()); err == nil {
			header.Height, header.ParentView, header.ParentHash, block = sibling.Height, sibling.ParentView, sibling.ParentHash, older
		}
	}
	return &peerpb.PeerMessage{Epoch: message.Epoch, Block: signer.SignProposal(header, w.workload.ForgePayload(block.Payload), block.Justification)}
}

// observeReceived seconds honest votes, whatever the faulty manager has signed before, and builds certificates that fall short.
func (l *faulty) observeReceived(receiver *process, _ int, message *peerpb.PeerMessage) {
	w, signer := l.world, l.getSigner(receiver)
	if l.script != nil || signer == nil || message.Ping != nil {
		return
	}
	l.rememberMessage(message)
	if len(message.Complaints) > 0 && w.drawChance(l.second) {
		l.sendToSome(receiver, &peerpb.PeerMessage{Complaints: []*peerpb.Vote{signer.SignComplaint(message.Complaints[0].View)}})
	}
	honest := message.Vote
	if honest == nil {
		return
	}
	own := signer.SignSkipVote(honest.View + uint64(w.random.IntN(2)))
	if len(honest.Checkpoint) != 0 && w.drawChance(0.8) {
		own = signer.SignBlockVote(lo.Must(certificate.DecodeCheckpoint(honest.Checkpoint)), honest.Header)
	} else if named := drawElement(w, honest, drawElement(w, l.remembered...).Vote); named.GetHeader() != nil && w.drawChance(0.5) {
		own = signer.SignViewChange(named.View, named.Header)
		own.Commit, own.Ancestors = named.Commit, named.Ancestors
	}
	if w.drawChance(l.second) {
		l.sendToSome(receiver, &peerpb.PeerMessage{Vote: own})
	}
	if w.drawChance(l.forge) {
		w.counts["forged certificate"]++
		l.sendToSome(receiver, l.forgeCertificate(honest, own))
	}
}

// forgeCertificate combines an honest vote with the faulty manager's, and with a third that repeats one of them or is any other.
func (l *faulty) forgeCertificate(honest, own *peerpb.Vote) *peerpb.PeerMessage {
	w := l.world
	votes := []*peerpb.Vote{honest, own, drawElement(w, honest, own)}
	if other := drawElement(w, l.remembered...).Vote; other != nil {
		votes[2] = other
	}
	switch w.random.IntN(3) {
	case 0:
		lock := &peerpb.Lock{Header: honest.Header, Votes: votes[w.random.IntN(2):][:2]}
		return &peerpb.PeerMessage{Justification: &peerpb.Justification{View: honest.View + 1, Lock: lock}}
	case 1:
		skip := &peerpb.SkipCertificate{Votes: votes[:2+w.random.IntN(2)]}
		return &peerpb.PeerMessage{Justification: &peerpb.Justification{View: honest.View + 1, Skips: []*peerpb.SkipCertificate{skip}}}
	}
	commit := &api.CommitCertificate{Checkpoint: honest.Checkpoint}
	for _, vote := range votes {
		commit.Signatures = append(commit.Signatures, &api.Signature{Signer: vote.Signer, Signature: vote.Signature})
	}
	return &peerpb.PeerMessage{Commit: commit}
}

func (l *faulty) mutateInteger(value uint64) uint64 {
	return drawElement(l.world, 0, 1, value-1, value+1, value+certificate.ManagerCount, value+1000, math.MaxUint64, math.MaxUint64-1)
}
