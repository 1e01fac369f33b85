package adversary

import (
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Transmission is one message that a Filter has decided on.
type Transmission struct {
	Message *peerpb.PeerMessage
	Kind    Kind
	// Delay is negative if the message is dropped.
	Delay time.Duration
	// IsForged means that the manager's own consensus core has not produced this content.
	IsForged bool
}

// Filter applies a Strategy to the traffic of an honest consensus core in one epoch. It is not safe for concurrent use.
type Filter struct {
	// BuildInvalidPayload returns the payload for InvalidBlock.
	BuildInvalidPayload func(view uint64) []byte

	strategy  Strategy
	signer    *consensus.Signer
	startedAt time.Time
	links     [certificate.ManagerCount]link
	// ledView is the newest view of an own block, the first of which was sent at ledSince. failureHeight is the height from
	// which Leader.Failure applies in it, or 0.
	ledView, failureHeight uint64
	ledSince               time.Time
	paddedAt               time.Time

	// now, to and output belong to the current call of FilterMessage.
	now    time.Time
	to     int
	output []Transmission
}

// link is what a Filter remembers of one peer.
type link struct {
	// reportedRoundTrip is the round trip to the faulty manager that the peer last reported.
	reportedRoundTrip time.Duration
	// These are the highest views for which each forged vote has been sent.
	complainedView, resignedView, successorView uint64
}

// NewFilter returns the Filter of the manager with signer, which becomes faulty at now.
func NewFilter(strategy Strategy, signer *consensus.Signer, now time.Time) *Filter {
	return &Filter{strategy: strategy, signer: signer, startedAt: now, BuildInvalidPayload: func(uint64) []byte { return []byte{0xff} }}
}

func (f *Filter) isHonest(now time.Time) bool {
	return now.Sub(f.startedAt) < f.strategy.HonestFor.Duration()
}

func (f *Filter) isOwnView(view uint64) bool { return forge.IsOwnView(f.signer, view) }

// GetCommandDelay returns how long to keep a command from the manager, or a negative delay to drop it. digest is any
// uniformly distributed value that identifies the command. This method is safe for concurrent use.
func (f *Filter) GetCommandDelay(now time.Time, region, operatorRank int, digest uint32) time.Duration {
	commands := &f.strategy.Commands
	isOtherOperator := commands.OperatorRank != 0 && commands.OperatorRank != operatorRank
	if f.isHonest(now) || isOtherOperator || float64(digest)/(1<<32)*100 < commands.ExemptPercent {
		return 0
	}
	return commands.Delays[region%len(commands.Delays)].Duration()
}

// TakePaddingStatusUpdates returns how many useless status updates to add to a report that is signed now.
func (f *Filter) TakePaddingStatusUpdates(now time.Time) int {
	if f.isHonest(now) || now.Sub(f.paddedAt) < f.strategy.Padding.Interval.Duration() {
		return 0
	}
	f.paddedAt = now
	return f.strategy.Padding.StatusUpdateCount
}

// FilterMessage returns what to send to manager to in place of the blocks, votes, certificates, ping and pong in message, which
// it does not modify. The result is valid until the next call.
func (f *Filter) FilterMessage(now time.Time, to int, message *peerpb.PeerMessage) []Transmission {
	f.now, f.to, f.output = now, to, f.output[:0]
	if header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader()); message.Block != nil && err == nil {
		f.filterBlock(&peerpb.PeerMessage{Block: message.Block, OmittedCommands: message.OmittedCommands}, header)
	}
	if message.FetchedBlocks != nil {
		f.addTransmission(KindFetchedBlock, &peerpb.PeerMessage{FetchedBlocks: message.FetchedBlocks})
	}
	if message.Commit != nil || message.Justification != nil {
		f.addTransmission(KindCertificate, &peerpb.PeerMessage{Commit: message.Commit, Justification: message.Justification})
	}
	if message.Complaints != nil && (f.strategy.Leader.SuccessorOffset == 0 || f.isHonest(now)) {
		f.addTransmission(KindComplaint, &peerpb.PeerMessage{Complaints: message.Complaints})
	}
	if message.Vote != nil {
		f.filterVote(message.Vote)
	}
	if message.Pong != 0 {
		f.filterPong(message.Pong)
	}
	if message.Ping != nil {
		f.filterPing(message.Ping)
		f.voteAgainstViews(message.Ping.View)
	}
	return f.output
}

func (f *Filter) addTransmission(kind Kind, message *peerpb.PeerMessage) *Transmission {
	message.Epoch = f.signer.Managers.Epoch()
	added := Transmission{Message: message, Kind: kind}
	if kind != KindPing && !f.isHonest(f.now) {
		added.Delay = f.strategy.Peers[f.to].Delays.SelectField(kind).Duration()
	}
	f.output = append(f.output, added)
	return &f.output[len(f.output)-1]
}

func (f *Filter) addComplaint(view uint64) {
	f.addTransmission(KindComplaint, forge.BuildComplaint(f.signer.SignComplaint(view))).IsForged = true
}

// voteAgainstViews votes against the other leaders' views from currentView on, once for each.
func (f *Filter) voteAgainstViews(currentView uint64) {
	complainedView := &f.links[f.to].complainedView
	for view := max(currentView, *complainedView+1); view <= currentView+2*certificate.ManagerCount && !f.isHonest(f.now); view++ {
		if *complainedView = view; f.isOwnView(view) {
			continue
		}
		if f.strategy.Follower.Complains {
			f.addComplaint(view)
		}
		if f.strategy.Follower.SkipsEarly && view > currentView {
			f.addTransmission(KindComplaint, &peerpb.PeerMessage{Vote: f.signer.SignSkipVote(view)}).IsForged = true
		}
	}
}

func (f *Filter) filterVote(vote *peerpb.Vote) {
	if len(vote.Checkpoint) == 0 {
		added := f.addTransmission(KindClosingVote, &peerpb.PeerMessage{Vote: vote})
		if header, err := certificate.DecodeHeader(vote.Header.GetHeader()); err == nil && f.getFailure(&header) == InvalidBlock {
			added.Delay = Never
		}
		return
	}
	sent, isFalse := vote, f.strategy.Peers[f.to].GetsFalseVotes && !f.isHonest(f.now)
	if isFalse {
		sent = f.falsifyVote(vote)
	}
	if f.isOwnView(vote.View) {
		header, _ := certificate.DecodeHeader(vote.Header.GetHeader()) // The manager's own messages are well-formed.
		f.addLeaderTransmission(KindLeaderVote, &peerpb.PeerMessage{Vote: sent}, &header).IsForged = isFalse
		return
	}
	f.addTransmission(KindFollowerVote, &peerpb.PeerMessage{Vote: sent}).IsForged = isFalse
	if f.strategy.Follower.Equivocates && !f.isHonest(f.now) {
		if sent = f.signer.SignSkipVote(vote.View); f.to%2 == 0 {
			sent = f.falsifyVote(vote)
		}
		f.addTransmission(KindFollowerVote, &peerpb.PeerMessage{Vote: sent}).IsForged = true
	}
}

func (f *Filter) falsifyVote(vote *peerpb.Vote) *peerpb.Vote {
	checkpoint, _ := certificate.DecodeCheckpoint(vote.Checkpoint) // The manager's own messages are well-formed.
	checkpoint.StateHash[0] ^= 1
	falsified := f.signer.SignBlockVote(checkpoint, vote.Header)
	falsified.Commit, falsified.Ancestors = vote.Commit, vote.Ancestors
	return falsified
}
