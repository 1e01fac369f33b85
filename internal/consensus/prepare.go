package consensus

import (
	"slices"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// Nothing interrupts a call of Receive, so a peer's expensive message would delay every vote. These functions and
// VisitSignatures let the caller do the expensive parts on another goroutine, and pass the rest in short calls.

// DropFalsePayloads removes from message the payloads that do not match their headers, as if it only announced them.
func DropFalsePayloads(message *peerpb.PeerMessage) {
	for _, received := range append([]*peerpb.Block{message.Block}, message.FetchedBlocks...) {
		if len(received.GetPayload()) == 0 {
			continue
		}
		header, err := certificate.DecodeHeader(received.Header.GetHeader())
		if err != nil || certificate.HashPayload(received.Payload) != header.PayloadHash {
			received.Payload = nil
		}
	}
}

// SplitResponse returns messages that have the effect of message, each with at most maxBlocksPerCall fetched blocks. The
// first is message itself. Each later one repeats the last block of the one before, whose attesters then pin the rest.
func SplitResponse(message *peerpb.PeerMessage) []*peerpb.PeerMessage {
	parts := []*peerpb.PeerMessage{message}
	remaining := message.FetchedBlocks[:min(len(message.FetchedBlocks), maxFetchedBlocks)]
	for len(remaining) > maxBlocksPerCall {
		parts[len(parts)-1].FetchedBlocks = slices.Clone(remaining[:maxBlocksPerCall])
		remaining = remaining[maxBlocksPerCall-1:]
		parts = append(parts, &peerpb.PeerMessage{Epoch: message.Epoch, FetchedBlocks: slices.Clone(remaining)})
	}
	return parts
}
