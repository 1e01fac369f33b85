package adversary

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func (f *Filter) filterBlock(message *peerpb.PeerMessage, header certificate.Header) {
	if !f.isOwnView(header.View) {
		f.addTransmission(KindFetchedBlock, message)
		return
	}
	leader, peer := &f.strategy.Leader, &f.links[f.to]
	if header.View > f.ledView {
		f.ledView, f.ledSince, f.failureHeight = header.View, f.now, 0
	}
	if f.isHonest(f.now) {
		f.addTransmission(KindBlock, message)
		return
	}
	if f.failureHeight == 0 && f.now.Sub(f.ledSince) >= leader.FailureAfter.Duration() {
		f.failureHeight = header.Height
	}
	if peer.successorView < header.View && f.now.Sub(f.ledSince) >= leader.SuccessorAfter.Duration() {
		peer.successorView = header.View
		for offset := 1; offset < leader.SuccessorOffset; offset++ {
			f.addComplaint(header.View + uint64(offset))
		}
	}
	genuine := message.Block
	switch failure := f.getFailure(&header); {
	case failure == Resign && peer.resignedView < header.View:
		peer.resignedView = header.View
		f.addComplaint(header.View)
	case failure == EndEarly:
		header.IsOpen = false
		message.Block = f.replaceHeader(genuine, header)
	case failure == Fork || (failure == ForkLastBlock && !header.IsOpen):
		message.Block = f.forkBlock(genuine, header)
	case failure == InvalidBlock:
		message.Block, message.OmittedCommands = f.signer.SignProposal(header, f.BuildInvalidPayload(header.View), genuine.Justification), nil
	}
	f.addLeaderTransmission(KindBlock, message, &header).IsForged = message.Block != genuine
	if f.getFailure(&header) == ForkForSuccessor && !header.IsOpen {
		f.forkForSuccessor(genuine, header)
	}
}

func (f *Filter) forkForSuccessor(genuine *peerpb.Block, header certificate.Header) {
	if f.to == peerpb.GetLeader(header.View+uint64(f.strategy.Leader.SuccessorOffset)) {
		header.RejoinNonce[0] ^= 1
		f.addTransmission(KindBlock, &peerpb.PeerMessage{Block: f.replaceHeader(genuine, header)}).IsForged = true
		return
	}
	f.addTransmission(KindPing, &peerpb.PeerMessage{Ping: &peerpb.Ping{View: header.View}})
	f.addTransmission(KindPing, &peerpb.PeerMessage{Ping: &peerpb.Ping{View: header.View, Voting: true}}).Delay = time.Millisecond
}

func (f *Filter) getFailure(header *certificate.Header) Failure {
	if header.View != f.ledView || f.failureHeight == 0 || header.Height < f.failureHeight {
		return ""
	}
	return f.strategy.Leader.Failure
}

// forkBlock gives the peers three different blocks in one of the manager's views, and two in the next.
func (f *Filter) forkBlock(genuine *peerpb.Block, header certificate.Header) *peerpb.Block {
	rotation := header.View / certificate.ManagerCount
	peerOffset := uint64(f.to-f.signer.Index+certificate.ManagerCount) % certificate.ManagerCount
	branch := (peerOffset + rotation/2) % 3 % (3 - rotation%2)
	if branch == 0 {
		return genuine
	}
	header.RejoinNonce[0] ^= byte(branch)
	return f.replaceHeader(genuine, header)
}

// replaceHeader keeps the hash of the payload, which may lack commands that the peer holds.
func (f *Filter) replaceHeader(genuine *peerpb.Block, header certificate.Header) *peerpb.Block {
	return &peerpb.Block{Header: forge.SignHeader(f.signer, header), Payload: genuine.Payload, Justification: genuine.Justification}
}

// addLeaderTransmission adds the own block with header, or the own vote for it.
func (f *Filter) addLeaderTransmission(kind Kind, message *peerpb.PeerMessage, header *certificate.Header) *Transmission {
	added, leader := f.addTransmission(kind, message), &f.strategy.Leader
	// After a replaced block, the vote or a later block would show the genuine header, and so be evidence of two proposals.
	failure := f.getFailure(header)
	showsGenuineHeader := kind == KindLeaderVote || header.Height > f.failureHeight
	isHidden := (failure == InvalidBlock || failure == EndEarly) && showsGenuineHeader
	starvedAfter := f.strategy.Peers[f.to].StarvedAfter.Duration()
	isStarved := starvedAfter > 0 && f.now.Sub(f.ledSince) >= starvedAfter && !f.isHonest(f.now)
	if failure == Stall || failure == Resign || isHidden || isStarved {
		added.Delay = Never
	}
	if added.Delay < 0 || f.isHonest(f.now) {
		return added
	}
	if header.IsFirst() {
		added.Delay += leader.FirstBlockDelay.Duration()
	}
	if !header.IsOpen {
		added.Delay += leader.LastBlockDelay.Duration()
	}
	if period := leader.BurstPeriod.Duration(); period > 0 && f.now.Sub(f.startedAt) >= leader.BurstsAfter.Duration() && !f.strategy.Peers[f.to].IsExemptFromBursts {
		if remaining := period - f.now.Sub(f.ledSince)%period; remaining <= leader.BurstLength.Duration() {
			added.Delay += remaining
		}
	}
	return added
}
