package byzantine

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/consensustest/forge"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// strategy implements one behavior for one epoch. Its methods are called concurrently, except handleTick.
//
// A send method decides what really goes out in place of the manager's message. It must not modify a block, a vote
// or a response, which the manager shares between streams. An edit method may change an arriving message before the
// manager sees it, and reports whether it did.
type strategy interface {
	// sendConsensus handles the blocks, votes, certificates and ping of message.
	sendConsensus(to int, message *peerpb.PeerMessage)
	sendGossip(to int, gossip *statepb.Gossip)
	sendWorkerResponse(s *stream, response *workerpb.WorkerResponse)
	sendReplicaUpdate(s *stream, update *workerpb.ReplicaUpdate)
	sendClientResponse(s *stream, response *api.ClientResponse)
	sendSyncResponse(s *stream, response *peerpb.SyncResponse)
	sendSegment(s *stream, response *statepb.SegmentResponse)

	recordPing(from int, ping *peerpb.Ping)
	editPeerMessage(message *peerpb.PeerMessage) bool
	editWorkerRequest(s *stream, request *workerpb.WorkerRequest) bool
	editClientRequest(s *stream, request *api.ClientRequest) bool
	// getCommandDelay returns how long to keep an arriving command from the manager. A negative delay drops it.
	getCommandDelay(signed *api.SignedCommand) time.Duration

	handleTick(now time.Time)
}

// omissionFault is the strategy that all others extend. It leads its own views well and says that it is ready, but
// casts no block vote in another's view, relays nothing, witnesses nothing, and sends no assignment update, lease,
// share, read reply, receipt or event segment. Every quorum therefore waits for the slowest honest manager.
//
// While a peer is absent the cluster would stop without this help, which would expose the faulty manager, so it gives it.
type omissionFault struct {
	faulty *Controller
	mode   *mode
	epoch  *epoch
	filter *lockedFilter
}

func (o omissionFault) sendGossip(to int, gossip *statepb.Gossip) {
	if !o.epoch.areAllPeersVoting() {
		o.epoch.sendToPeer(to, &peerpb.PeerMessage{Gossip: api.Encode(gossip)})
		return
	}
	if report := decodeReport(gossip.Report); report != nil {
		report.StatusUpdates, report.UnresponsiveWorkers, report.ResponsiveWorkers = nil, nil, nil
		o.sendReport(to, o.epoch.signer.Index, report)
	}
}

// decodeReport returns nil if signed is nil or malformed.
func decodeReport(signed *statepb.SignedReport) *statepb.Report {
	if report := (&statepb.Report{}); signed != nil && report.UnmarshalVT(signed.Report) == nil {
		return report
	}
	return nil
}

// sendReport signs report with the faulty manager's key, and names manager signerIndex as the signer.
func (o omissionFault) sendReport(to, signerIndex int, report *statepb.Report) int {
	signer := o.epoch.signer
	signed := &statepb.SignedReport{Signer: uint32(signerIndex), Report: api.Encode(report)}
	signed.Signature = signer.Key.Sign(signer.Managers.Scope(certificate.DomainReport), signed.Report)
	return o.epoch.sendToPeer(to, &peerpb.PeerMessage{Gossip: api.Encode(&statepb.Gossip{Report: signed})})
}

func (o omissionFault) sendWorkerResponse(s *stream, response *workerpb.WorkerResponse) {
	if response.Relay == nil && o.epoch.areAllPeersVoting() {
		o.faulty.countAction(WithheldReplies, 1)
		return
	}
	s.Stream.Send(response)
}

func (o omissionFault) sendClientResponse(s *stream, response *api.ClientResponse) {
	if (response.Read != nil || response.Receipts != nil) && o.epoch.areAllPeersVoting() {
		o.faulty.countAction(WithheldReplies, 1)
		return
	}
	s.Stream.Send(response)
}

func (omissionFault) editPeerMessage(*peerpb.PeerMessage) bool                { return false }
func (omissionFault) editWorkerRequest(*stream, *workerpb.WorkerRequest) bool { return false }
func (omissionFault) editClientRequest(*stream, *api.ClientRequest) bool      { return false }
func (omissionFault) getCommandDelay(*api.SignedCommand) time.Duration        { return 0 }
func (omissionFault) handleTick(time.Time)                                    {}

// editGossip applies edit to the gossip in message, if there is any, and reports whether that changed it.
func editGossip(message *peerpb.PeerMessage, edit func(*statepb.Gossip) bool) bool {
	isChanged := false
	message.Gossip = editMessage(message.Gossip, func(gossip *statepb.Gossip) bool {
		isChanged = edit(gossip)
		return isChanged
	})
	return isChanged
}

// forgeCommit returns one of the false certificates for checkpoint that a single key can produce. genuine is a valid
// certificate of another checkpoint.
func (o omissionFault) forgeCommit(checkpoint certificate.Checkpoint, genuine *api.CommitCertificate, variant uint64) *api.CommitCertificate {
	vote := o.epoch.signer.SignBlockVote(checkpoint, nil)
	forged := forge.BuildCommit(vote)
	switch variant % 3 {
	case 0: // Its own vote three times.
		forged = forge.BuildCommit(vote, vote, vote)
	case 1: // Its own signature under every index.
		for _, index := range o.epoch.listPeers() {
			forged.Signatures = append(forged.Signatures, &api.Signature{Signer: uint32(index), Signature: vote.Signature})
		}
	case 2: // The peers' real signatures of another checkpoint.
		for _, signature := range genuine.GetSignatures() {
			if signature.Signer != vote.Signer {
				forged.Signatures = append(forged.Signatures, signature)
			}
		}
	}
	return forged
}
