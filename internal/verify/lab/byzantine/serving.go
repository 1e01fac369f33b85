package byzantine

import (
	"cmp"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/wire/peerpb"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func (o omissionFault) sendSyncResponse(s *stream, response *peerpb.SyncResponse) {
	_, isMember := o.epoch.signer.Managers.FindIndex(s.PeerKey())
	isNeeded := !o.epoch.areAllPeersVoting() && o.mode.behavior.Name != ExtendChain
	if isNeeded || !isMember {
		s.Stream.Send(&peerpb.PeerMessage{SyncResponse: response})
	}
}

func (o omissionFault) sendSegment(*stream, *statepb.SegmentResponse) {
	o.faulty.countAction(WithheldReplies, 1)
}

// heightInflater claims a false height in its pings, so that each peer asks it for blocks.
type heightInflater struct{ omissionFault }

func (h heightInflater) sendConsensus(to int, message *peerpb.PeerMessage) {
	if message.Ping != nil {
		message = message.CloneVT()
		message.Ping.Height += claimedHeightExcess
	}
	h.omissionFault.sendConsensus(to, message)
}

// slowServer serves true blocks, snapshots and event segments, but late, and half of the blocks of each response.
type slowServer struct{ heightInflater }

func (l slowServer) sendSyncResponse(s *stream, response *peerpb.SyncResponse) {
	response = response.CloneVT()
	response.Height += claimedHeightExcess
	halfCount := (len(response.Entries) + 1) / 2
	isCertificate := func(entry *peerpb.SyncEntry) bool { return entry.Commit != nil }
	if excess := slices.IndexFunc(response.Entries[halfCount:], isCertificate); excess >= 0 {
		response.Entries, response.Continued = response.Entries[:halfCount+excess], false
	}
	l.sendLate(s, &peerpb.PeerMessage{SyncResponse: response}, DelayedSyncResponses)
}

func (l slowServer) sendSegment(s *stream, response *statepb.SegmentResponse) {
	l.sendLate(s, response, DelayedSegments)
}

func (l slowServer) sendLate(s *stream, message api.Message, action Action) {
	l.faulty.countAction(action, 1)
	time.AfterFunc(cmp.Or(l.mode.behavior.Delay, slowServingDelay), func() { s.Stream.Send(message) })
}

// forgingServer responds at once with data of the right sizes, in which one bit is false.
type forgingServer struct{ heightInflater }

func (f forgingServer) sendSyncResponse(s *stream, response *peerpb.SyncResponse) {
	response = response.CloneVT()
	response.Height += claimedHeightExcess
	for _, entry := range response.Entries {
		flipLastBit(entry.GetBlock().GetPayload())
	}
	// The oldest offer stays true, so that the requester also asks for chunks.
	for _, offer := range response.Offers[min(1, len(response.Offers)):] {
		flipLastBit(offer.Manifest.ChunkDigests)
	}
	if response.IsChunkCompressed {
		response.Chunk = forgeCompressed(response.Chunk)
	} else {
		flipLastBit(response.Chunk)
	}
	f.faulty.countAction(ForgedSyncResponses, 1)
	s.Stream.Send(&peerpb.PeerMessage{SyncResponse: response})
}

func (f forgingServer) sendSegment(s *stream, response *statepb.SegmentResponse) {
	f.faulty.countAction(ForgedSegments, 1)
	s.Stream.Send(&statepb.SegmentResponse{CompressedSegment: forgeCompressed(response.CompressedSegment)})
}

// forgeCompressed returns a valid S2 block whose content differs from that of compressed in one bit.
func forgeCompressed(compressed []byte) []byte {
	content, _ := s2.Decode(nil, compressed) // Only an empty response is no S2 block.
	flipLastBit(content)
	return s2.Encode(nil, content)
}

func flipLastBit(data []byte) {
	if len(data) > 0 {
		data[len(data)-1] ^= 1
	}
}
