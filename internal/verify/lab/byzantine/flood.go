package byzantine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// flooder runs its floods at every tick. Its pings claim a false height, so that each peer expects catch-up responses.
type flooder struct {
	omissionFault
	floods    []func(*flooder)
	tickCount uint64
	// firstHeight is the committed height at the first request. Requests for it pin the log above it.
	firstHeight uint64
	// gossip and receipts are the newest genuine ones, for replays.
	gossip   atomic.Pointer[statepb.Gossip]
	receipts atomic.Pointer[api.ClientResponse]

	complaints        complaintFlooder
	assignmentUpdates assignmentReplayer
}

func newFlooder(floods ...func(*flooder)) func(omissionFault) strategy {
	return func(base omissionFault) strategy {
		return &flooder{omissionFault: base, floods: floods, complaints: complaintFlooder{omissionFault: base}, assignmentUpdates: assignmentReplayer{omissionFault: base}}
	}
}

func (f *flooder) sendConsensus(to int, message *peerpb.PeerMessage) {
	heightInflater{f.omissionFault}.sendConsensus(to, message)
}

func (f *flooder) sendClientResponse(s *stream, response *api.ClientResponse) {
	if response.Receipts != nil {
		f.receipts.Store(response.CloneVT())
	}
	f.omissionFault.sendClientResponse(s, response)
}

func (f *flooder) editClientRequest(_ *stream, request *api.ClientRequest) bool {
	if len(request.Commands) > 0 {
		f.gossip.Store(&statepb.Gossip{Commands: request.Commands})
	}
	return false
}

func (f *flooder) handleTick(time.Time) {
	f.tickCount++
	for _, flood := range f.floods {
		flood(f)
	}
}

// broadcastMessage sends message count times on every open stream of channel.
func (f *flooder) broadcastMessage(channel transport.Channel, action Action, count int, message api.Message) {
	for key := range f.faulty.streams.Range {
		if open := key.(*stream); open.channel == channel {
			for range count {
				open.Stream.Send(message)
			}
			f.faulty.countAction(action, count)
		}
	}
}

// sendEmptySyncEntries sends a response that never ends, of entries that take 4 bytes each on the wire.
func (f *flooder) sendEmptySyncEntries() {
	for _, entry := range []*peerpb.SyncEntry{{Commit: &api.CommitCertificate{}}, {Block: &peerpb.Block{}}} {
		response := &peerpb.SyncResponse{Height: claimedHeightExcess, Continued: true, Entries: slices.Repeat([]*peerpb.SyncEntry{entry}, entriesPerResponse)}
		f.broadcastMessage(transport.ChannelSync, EmptySyncResponses, syncResponsesPerTick/2, &peerpb.PeerMessage{SyncResponse: response})
	}
}

// sendSyncRequests requests all blocks since the start of the flood. Successive requests differ.
func (f *flooder) sendSyncRequests() {
	if checkpoint, err := certificate.DecodeCheckpoint(f.epoch.getCommit().GetCheckpoint()); err == nil && f.firstHeight == 0 {
		f.firstHeight = checkpoint.Height
	}
	request := &peerpb.SyncRequest{Height: f.firstHeight + f.tickCount%2, NeedsSnapshot: f.tickCount%16 == 0}
	f.broadcastMessage(transport.ChannelSync, SyncRequests, 1, &peerpb.PeerMessage{SyncRequest: request})
}

// sendPeerRequests sends the messages of the Peer channel that cause a response or a signature check.
func (f *flooder) sendPeerRequests() {
	f.complaints.handleTick(time.Now())
	epoch := f.epoch.signer.Managers.Epoch()
	if checkpoint, err := certificate.DecodeCheckpoint(f.epoch.getCommit().GetCheckpoint()); err == nil {
		request := &peerpb.PeerMessage{Epoch: epoch, BlockRequest: checkpoint.BlockHash[:], RequestedBlockCount: entriesPerResponse}
		f.broadcastMessage(transport.ChannelPeer, PeerRequests, requestsPerTick, request)
	}
	ping := &peerpb.Ping{Height: claimedHeightExcess, Voting: true, Starting: true}
	f.broadcastMessage(transport.ChannelPeer, PeerRequests, requestsPerTick, &peerpb.PeerMessage{Epoch: epoch, Ping: ping})
	if gossip := f.gossip.Load(); gossip != nil {
		f.broadcastMessage(transport.ChannelPeer, PeerRequests, requestsPerTick, &peerpb.PeerMessage{Gossip: api.Encode(gossip)})
	}
}

func (f *flooder) replayAssignments() { f.assignmentUpdates.handleTick(time.Now()) }

func (f *flooder) replayReceipts() {
	if receipts := f.receipts.Load(); receipts != nil {
		f.broadcastMessage(transport.ChannelClient, ReplayedReceipts, 1, receipts)
	}
}
