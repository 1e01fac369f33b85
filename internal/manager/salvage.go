package manager

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

// salvager implements query.Salvager.
type salvager struct{ *Manager }

func (s salvager) GetVotes(ctx context.Context) (*api.ManagerVotes, error) {
	votes, err := s.replica.GetVotes(ctx)
	if err != nil || len(votes.Headers) == 0 || !s.hasNoCommands(ctx, votes.Headers[len(votes.Headers)-1]) {
		return votes, err
	}
	// The certificate must cover the blocks that have committed meanwhile.
	later, err := s.replica.GetVotes(ctx)
	if err != nil {
		return nil, err
	}
	later = later.CloneVT()
	later.HasNoCommands = slices.EqualFunc(votes.Headers, later.Headers, bytes.Equal)
	return later, nil
}

// hasNoCommands reports whether the block of encodedHeader and its uncommitted ancestors are known to have no commands.
func (s salvager) hasNoCommands(ctx context.Context, encodedHeader []byte) bool {
	header, err := certificate.DecodeHeader(encodedHeader)
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, votedBlockTimeout)
	defer cancel()
	hash := certificate.HashHeader(encodedHeader)
	block := &api.VotedBlock{Voter: uint32(s.replica.GetStatus().Index), View: header.View, Height: header.Height, Hash: hash[:]}
	salvage, err := s.replica.SalvageBlocks(ctx, []*api.VotedBlock{block})
	return err == nil && len(listCommandBlocks(slices.Concat(salvage.Branches...))) == 0
}

func (s salvager) SalvageState(ctx context.Context, blocks []*api.VotedBlock) (*state.State, error) {
	salvage, err := s.replica.SalvageBlocks(ctx, blocks)
	if err != nil {
		return nil, err
	}
	if salvage.State == nil {
		return s.states.WaitForHeight(ctx, blocks[0].Height)
	}
	first := salvage.State.(*blockState).state
	branches := make([]forkBranch, len(blocks))
	for index, block := range blocks {
		branches[index] = forkBranch{first.Managers().Managers[block.Voter].Name, listCommandBlocks(salvage.Branches[index])}
	}
	return mergeBranches(first, branches)
}

func (m *Manager) authorizeSalvage(key certificate.PublicKey) error {
	if m.states.GetLatest() == nil {
		return errors.New("the manager has no state")
	}
	return m.authorizeRequest(key, &clientRequest{ClientRequest: &api.ClientRequest{Backup: &api.BackupRequest{}}})
}
