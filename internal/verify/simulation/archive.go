package simulation

import (
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/peerpb"
)

// archive indexes the blocks and the honest votes that have been sent to anyone. The checker and the adversary read it.
type archive struct {
	blocks map[certificate.Hash]*archivedBlock
	views  map[viewKey]*archivedView
	// ordered holds the blocks in the order of their first appearance.
	ordered []*archivedBlock
	// lastVoted is the block of the newest honest block vote, or nil.
	lastVoted *archivedBlock
}

type viewKey struct{ epoch, view uint64 }

type archivedView struct {
	blocks       []*archivedBlock
	closingVotes []*peerpb.Vote
}

type archivedBlock struct {
	certificate.Header
	hash certificate.Hash
	// message has no payload if only the header has been sent.
	message *peerpb.Block
	votes   []*peerpb.Vote
	// commit caches the certificate that the adversary has completed.
	commit *api.CommitCertificate
}

func (a *archive) getView(epoch, view uint64) *archivedView {
	key := viewKey{epoch, view}
	if a.views[key] == nil {
		a.views[key] = &archivedView{}
	}
	return a.views[key]
}

// recordBlock returns nil if the header of message is malformed.
func (a *archive) recordBlock(message *peerpb.Block) *archivedBlock {
	hash := certificate.HashHeader(message.Header.GetHeader())
	if known := a.blocks[hash]; known != nil {
		return known
	}
	header, err := certificate.DecodeHeader(message.Header.GetHeader())
	if err != nil {
		return nil
	}
	added, view := &archivedBlock{Header: header, hash: hash, message: message}, a.getView(header.Epoch, header.View)
	a.blocks[hash], a.ordered, view.blocks = added, append(a.ordered, added), append(view.blocks, added)
	return added
}

// recordVote records an honest vote that is no complaint, and reports whether it is new.
func (a *archive) recordVote(epoch uint64, vote *peerpb.Vote) (isNew bool) {
	addVote := func(votes *[]*peerpb.Vote) {
		if !slices.ContainsFunc(*votes, func(known *peerpb.Vote) bool { return known.Signer == vote.Signer }) {
			*votes, isNew = append(*votes, vote), true
		}
	}
	if vote.Header != nil {
		if named := a.recordBlock(&peerpb.Block{Header: vote.Header}); len(vote.Checkpoint) != 0 {
			addVote(&named.votes)
			if len(named.votes) == 1 && isNew {
				a.lastVoted = named
			}
			if named.IsOpen {
				return isNew
			}
		}
	}
	addVote(&a.getView(epoch, vote.View).closingVotes)
	return isNew
}

// listChain returns tip, which may be nil, and its known ancestors, newest first, up to maxCount blocks.
func (a *archive) listChain(tip *archivedBlock, maxCount int) (chain []*archivedBlock) {
	for ; tip != nil && len(chain) < maxCount; tip = a.blocks[tip.ParentHash] {
		chain = append(chain, tip)
	}
	return chain
}

// bypassesBlock reports whether the chain of tip is known not to contain earlier, a block of a lower view.
func (a *archive) bypassesBlock(tip, earlier *archivedBlock) bool {
	for ; tip != nil && tip != earlier; tip = a.blocks[tip.ParentHash] {
		if tip.ParentView < earlier.View || tip.View == earlier.View && tip.Height <= earlier.Height {
			return true
		}
	}
	return false
}
