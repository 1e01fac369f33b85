package byzantine

import (
	"sync"
	"time"

	"github.com/quorate/quorate/internal/verify/lab/adversary"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

type lockedFilter struct {
	sync.Mutex
	*adversary.Filter
}

func (o omissionFault) sendConsensus(to int, message *peerpb.PeerMessage) {
	o.filter.Lock()
	defer o.filter.Unlock()
	for _, sent := range o.filter.FilterMessage(time.Now(), to, message) {
		if isHelp := sent.Kind > adversary.KindLeaderVote; isHelp && sent.Delay < 0 && !o.epoch.areAllPeersVoting() {
			sent.Delay = 0
		}
		if action := o.classifyTransmission(sent); action != "" {
			o.faulty.countAction(action, 1)
		}
		if sent.Kind == adversary.KindBlock && sent.Delay < 0 {
			o.faulty.countAction(WithheldProposals, 1)
		}
		if sent.Delay == 0 {
			o.epoch.sendToPeer(to, sent.Message)
		} else if sent.Delay > 0 {
			time.AfterFunc(sent.Delay, func() { o.epoch.sendToPeer(to, sent.Message) })
		}
	}
}

var (
	droppingActions = map[adversary.Kind]Action{
		adversary.KindBlock: WithheldBlocks, adversary.KindFetchedBlock: WithheldBlocks,
		adversary.KindLeaderVote: WithheldVotes, adversary.KindFollowerVote: WithheldVotes, adversary.KindClosingVote: WithheldVotes,
	}
	forgingActions = map[adversary.Kind]Action{
		adversary.KindBlock: ConflictingProposals, adversary.KindLeaderVote: ConflictingVotes, adversary.KindFollowerVote: ConflictingVotes,
		adversary.KindComplaint: UnjustifiedComplaints, adversary.KindPing: FalseRoundTrips,
	}
)

// classifyTransmission returns "" if sent is not counted.
func (o omissionFault) classifyTransmission(sent adversary.Transmission) Action {
	switch isBlock := sent.Kind == adversary.KindBlock; {
	case sent.Delay < 0:
		return droppingActions[sent.Kind]
	case sent.IsForged && isBlock && o.mode.behavior.Name == ForgeCommands:
		return ForgedCommands
	case sent.IsForged:
		return forgingActions[sent.Kind]
	case sent.Delay > 0 && isBlock:
		return DelayedProposals
	}
	return ""
}

func (o omissionFault) recordPing(from int, ping *peerpb.Ping) {
	o.filter.Lock()
	defer o.filter.Unlock()
	o.filter.RecordPing(from, ping)
}

// complaintFlooder demands a view change in every honest view, thousands of times a second.
type complaintFlooder struct {
	omissionFault
	voteCount uint64
}

// handleTick alternates between complaints about the views for which peers verify and keep them, and skip votes for ever
// more distant views. Neither leaves evidence.
func (f *complaintFlooder) handleTick(time.Time) {
	currentView := f.epoch.getView()
	for sentCount := 0; sentCount < complaintsPerTick; f.voteCount++ {
		view, signVote := currentView+f.voteCount/2%(maxViewsAhead+1), f.epoch.signer.SignComplaint
		if f.voteCount%2 == 1 {
			view, signVote = currentView+2*maxViewsAhead+f.voteCount, f.epoch.signer.SignSkipVote
		}
		if view == 0 || f.epoch.isOwnView(view) {
			continue
		}
		complaints := []*peerpb.Vote{signVote(view)}
		for _, index := range f.epoch.listPeers() {
			f.faulty.countAction(UnjustifiedComplaints, f.epoch.sendToPeer(index, &peerpb.PeerMessage{Complaints: complaints}))
		}
		sentCount++
	}
}
