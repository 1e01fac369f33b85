package byzantine

import (
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// strategy implements one behavior for one epoch. Its methods are called concurrently, except handleTick.
//
// A send method decides what really goes out in place of the manager's message. It must not modify a block, a vote
// or a response, which the manager shares between streams. An edit method may change an arriving message before the
// manager sees it, and reports whether it did.
type strategy interface {
	// sendConsensus handles the blocks, votes, certificates and ping of message.
	sendConsensus(to int, message *api.PeerMessage)
	sendGossip(to int, gossip *api.Gossip)
	sendWorkerResponse(s *stream, response *api.WorkerResponse)
	sendClientResponse(s *stream, response *api.ClientResponse)

	editPing(from int, ping *api.Ping)
	editPeerMessage(message *api.PeerMessage) bool
	editWorkerRequest(s *stream, request *api.WorkerRequest) bool
	editClientRequest(s *stream, request *api.ClientRequest) bool
	// getCommandDelay returns how long to keep an arriving command from the manager. A negative delay drops it.
	getCommandDelay(signed *api.SignedCommand) time.Duration

	handleTick(now time.Time)
}

// obstructor is the strategy that all others extend. It leads its own views well and says that it is ready, but
// casts no block vote in another's view, relays nothing, witnesses nothing, and sends no order, lease, share, read
// reply or receipt. Every quorum therefore waits for the slowest honest manager.
//
// While a peer is absent the cluster would stop without this help, which would expose the liar, so it gives it.
type obstructor struct {
	liar   *Liar
	mode   *mode
	epoch  *epoch
	filter *lockedFilter
}

func (o obstructor) sendGossip(to int, gossip *api.Gossip) {
	if !o.epoch.areAllPeersVoting() {
		o.epoch.sendToPeer(to, &api.PeerMessage{Gossip: api.Encode(gossip)})
		return
	}
	if report := decodeReport(gossip.Report); report != nil {
		report.Facts, report.SilentWorkers, report.HeardWorkers = nil, nil, nil
		o.sendReport(to, o.epoch.signer.Index, report)
	}
}

// decodeReport returns nil if signed is nil or malformed.
func decodeReport(signed *api.SignedReport) *api.Report {
	if report := (&api.Report{}); signed != nil && report.UnmarshalVT(signed.Report) == nil {
		return report
	}
	return nil
}

// sendReport signs report with the liar's key, and names manager signerIndex as the signer.
func (o obstructor) sendReport(to, signerIndex int, report *api.Report) int {
	signer := o.epoch.signer
	signed := &api.SignedReport{Signer: uint32(signerIndex), Report: api.Encode(report)}
	signed.Signature = signer.Key.Sign(signer.Managers.Scope(certificate.DomainReport), signed.Report)
	return o.epoch.sendToPeer(to, &api.PeerMessage{Gossip: api.Encode(&api.Gossip{Report: signed})})
}

func (o obstructor) sendWorkerResponse(s *stream, response *api.WorkerResponse) {
	if response.Relay == nil && o.epoch.areAllPeersVoting() {
		o.liar.countAction(WithheldReplies, 1)
		return
	}
	s.Stream.Send(response)
}

func (o obstructor) sendClientResponse(s *stream, response *api.ClientResponse) {
	if (response.Read != nil || response.Receipts != nil) && o.epoch.areAllPeersVoting() {
		o.liar.countAction(WithheldReplies, 1)
		return
	}
	s.Stream.Send(response)
}

func (obstructor) editPeerMessage(*api.PeerMessage) bool              { return false }
func (obstructor) editWorkerRequest(*stream, *api.WorkerRequest) bool { return false }
func (obstructor) editClientRequest(*stream, *api.ClientRequest) bool { return false }
func (obstructor) getCommandDelay(*api.SignedCommand) time.Duration   { return 0 }
func (obstructor) handleTick(time.Time)                               {}

// editGossip applies edit to the gossip in message, if there is any, and reports whether that changed it.
func editGossip(message *api.PeerMessage, edit func(*api.Gossip) bool) bool {
	isChanged := false
	message.Gossip = editMessage(message.Gossip, func(gossip *api.Gossip) bool {
		isChanged = edit(gossip)
		return isChanged
	})
	return isChanged
}

// forgeCommit returns one of the false certificates for checkpoint that a single key can produce. genuine is a valid
// certificate of another checkpoint.
func (o obstructor) forgeCommit(checkpoint certificate.Checkpoint, genuine *api.CommitCertificate, variant uint64) *api.CommitCertificate {
	vote := o.epoch.signer.SignBlockVote(checkpoint, nil)
	own := &api.Signature{Signer: vote.Signer, Signature: vote.Signature}
	forged := &api.CommitCertificate{Checkpoint: vote.Checkpoint, Signatures: []*api.Signature{own}}
	switch variant % 3 {
	case 0: // Its own vote three times.
		forged.Signatures = append(forged.Signatures, own, own)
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
