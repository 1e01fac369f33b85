package manager

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
)

func TestReplayAtLevel2FindsTheChargeOfEachBlock(t *testing.T) {
	const blockCount = 3
	move := &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: "web", Slot: 1}}}
	// The first level3ChargeCount blocks are those of release 0.3.0.
	for level3ChargeCount := range blockCount + 1 {
		chain := managertest.NewChainAtLevel(t, 2)
		snapshot := chain.State
		var commands []*state.Command
		var certifiedHashes []certificate.Hash
		for index := range blockCount {
			command := chain.SignCommand(0, &api.Command{Sequence: uint64(index + 1), Operations: slices.Repeat([]*api.Operation{move}, 40)})
			commands = append(commands, command)
			if index < level3ChargeCount {
				command = chain.State.ChargeAsLevel3(command)
				require.Equal(t, len(command.Signed.Command)+16*command.FieldCount-state.FreeCommandBytes, chain.State.GetChargedBytes(command))
			}
			chain.Execute(state.Block{Commands: []*state.Command{command}})
			certifiedHashes = append(certifiedHashes, chain.State.Hash())
		}

		var replay level2Replay
		replayLog := func(context.Context) error {
			chain.State = snapshot
			for index, command := range commands {
				block := state.Block{Commands: []*state.Command{command}}
				replay.selectCharges(chain.State, block.Commands)
				if chain.Execute(block); chain.State.Hash() != certifiedHashes[index] {
					return consensus.ErrDiverged
				}
			}
			return nil
		}
		require.NoError(t, replay.runReplica(t.Context(), replayLog), "log with %d blocks of 0.3.0", level3ChargeCount)

		replay, certifiedHashes[blockCount-1] = level2Replay{}, certificate.Hash{}
		require.ErrorIs(t, replay.runReplica(t.Context(), replayLog), consensus.ErrDiverged, "log that no charge explains")
	}
}
