package manager

import (
	"context"
	"fmt"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// salvager implements query.Salvager.
type salvager struct{ *Manager }

func (s salvager) GetVotes(ctx context.Context) (*api.ManagerVotes, error) {
	return s.replica.GetVotes(ctx)
}

func (s salvager) SalvageState(ctx context.Context, blocks []*api.VotedBlock) (*state.State, error) {
	salvage, err := s.replica.SalvageBlocks(ctx, blocks)
	if err != nil {
		return nil, err
	}
	if salvage.State == nil {
		return s.states.WaitForHeight(ctx, blocks[0].Height)
	}
	salvaged := salvage.State.(*blockState).state
	for _, payload := range salvage.RivalPayloads {
		salvaged, err = s.applyRivalCommands(salvaged, payload)
		if err != nil {
			return nil, fmt.Errorf("apply the commands of a conflicting block: %w", err)
		}
	}
	return salvaged, nil
}

// applyRivalCommands returns parent with those commands of encoded that it lacks. encoded is the payload of a valid block
// on another branch, so its signatures have been verified.
func (s salvager) applyRivalCommands(parent *state.State, encoded []byte) (*state.State, error) {
	payload := &statepb.Payload{}
	if err := api.DecodeBounded(encoded, payload); err != nil {
		return nil, err
	}
	if next := parent.NextManagers(); next != nil {
		parent = parent.EnterEpoch(next)
	}
	block := state.Block{Height: parent.Height() + 1}
	for _, signed := range payload.Commands {
		command, err := state.DecodeCommand(s.clusterID, signed)
		if err != nil {
			return nil, err
		}
		block.Commands = append(block.Commands, command)
	}
	after, _ := parent.Execute(block)
	return after, nil
}
