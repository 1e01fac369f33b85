package simulation

import (
	"fmt"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

func describeVote(vote *peerpb.Vote) string {
	kind := "vote"
	switch {
	case vote.IsComplaint:
		return fmt.Sprintf("complaint of %d about view %d", vote.Signer, vote.View)
	case vote.Header == nil:
		return fmt.Sprintf("skip vote of %d in view %d", vote.Signer, vote.View)
	case len(vote.Checkpoint) == 0:
		kind = "view-change vote"
	}
	header, _ := certificate.DecodeHeader(vote.Header.Header)
	return fmt.Sprintf("%s in view %d for %.6s at height %d", kind, vote.View, certificate.HashHeader(vote.Header.Header), header.Height)
}

func describeMessage(message *peerpb.PeerMessage) string {
	text := fmt.Sprintf("epoch %d", message.Epoch)
	if header, err := certificate.DecodeHeader(message.Block.GetHeader().GetHeader()); err == nil {
		text += fmt.Sprintf(", block %.6s of view %d at height %d on view %d (open: %t)",
			certificate.HashHeader(message.Block.Header.Header), header.View, header.Height, header.ParentView, header.IsOpen)
	}
	for _, vote := range append([]*peerpb.Vote{message.Vote}, message.Complaints...) {
		if vote != nil {
			text += ", " + describeVote(vote)
		}
	}
	if count := len(message.FetchedBlocks); count > 0 {
		text += fmt.Sprintf(", %d blocks from %.6s down", count, certificate.HashHeader(message.FetchedBlocks[0].GetHeader().GetHeader()))
	}
	if justification := message.Justification; justification != nil {
		text += fmt.Sprintf(", justification of view %d with %d skips", justification.View, len(justification.Skips))
	}
	if checkpoint, err := certificate.DecodeCheckpoint(message.Commit.GetCheckpoint()); err == nil {
		text += fmt.Sprintf(", commit of view %d at height %d", checkpoint.View, checkpoint.Height)
	}
	if message.BlockRequest != nil {
		text += fmt.Sprintf(", request for %.3x", message.BlockRequest)
	}
	if request := message.SyncRequest; request != nil {
		text += fmt.Sprintf(", sync request above %d or for chunk %d of %d", request.Height, request.ChunkIndex, request.SnapshotHeight)
	}
	if response := message.SyncResponse; response != nil {
		text += fmt.Sprintf(", %d sync entries, %d offers, %d chunk bytes", len(response.Entries), len(response.Offers), len(response.Chunk))
	}
	if message.StartupReply != nil {
		text += ", start-up reply"
	}
	return text
}
