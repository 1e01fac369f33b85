package manager

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/consensus"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

// newMixedChain returns a chain at level 2 whose managers have reported the newest levels of their releases.
func newMixedChain(t *testing.T, reportedLevels ...uint32) *managertest.Chain {
	chain := managertest.NewChainAtLevel(t, 2)
	for signer, level := range reportedLevels {
		chain.Execute(state.Block{Reports: []state.Report{{Signer: signer, Body: &statepb.Report{Sequence: 2, FeatureLevel: level}}}})
	}
	return chain
}

func signLevel3Command(chain *managertest.Chain, sequence uint64) *state.Command {
	move := &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: "web", Slot: 1}}}
	return chain.SignCommand(0, &api.Command{Sequence: sequence, Operations: slices.Repeat([]*api.Operation{move}, 40)})
}

// checkLiveBlockHash compares a block's state hash with that of the release with reportedLevels[0], for which OverrideCharge stands.
func checkLiveBlockHash(t *testing.T, reportedLevels ...uint32) error {
	chain := newMixedChain(t, reportedLevels...)
	command := signLevel3Command(chain, 1)
	expected, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{chain.State.OverrideCharge(command, reportedLevels[0])}})
	if chain.Execute(state.Block{Commands: []*state.Command{command}}); chain.State.Hash() != expected.Hash() {
		return fmt.Errorf("managers with the levels %v: the state hash is %v, expected %v", reportedLevels, chain.State.Hash(), expected.Hash())
	}
	return nil
}

func TestLiveBlockAtLevel2HasTheStateHashOfTheOtherManagers(t *testing.T) {
	for _, levels := range [][]uint32{{3, 3, 4, 4}, {3, 3, 2, 4}, {2, 2, 4, 4}, {2, 3, 4, 4}} {
		require.NoError(t, checkLiveBlockHash(t, levels...))
	}
}

func TestReplayAtLevel2FindsTheChargeOfEachBlock(t *testing.T) {
	const blockCount = 3
	// The first overrideCount blocks are those of the release with chargeLevel, whereas the reports name the other one.
	for testIndex := range 2 * (blockCount + 1) {
		overrideCount, chargeLevel := testIndex/2, uint32(2+testIndex%2)
		chain := newMixedChain(t, 5-chargeLevel)
		snapshot := chain.State
		var commands []*state.Command
		var certifiedHashes []certificate.Hash
		for index := range blockCount {
			command := signLevel3Command(chain, uint64(index+1))
			commands = append(commands, command)
			level3Charge := chain.State.GetChargedBytes(chain.State.OverrideCharge(command, 3))
			require.Equal(t, len(command.Signed.Command)+16*command.FieldCount-state.FreeCommandBytes, level3Charge)
			if index < overrideCount {
				command = chain.State.OverrideCharge(command, chargeLevel)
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
		require.NoError(t, replay.runReplica(t.Context(), replayLog), "log with %d blocks of level %d", overrideCount, chargeLevel)

		replay, certifiedHashes[blockCount-1] = level2Replay{}, certificate.Hash{}
		require.ErrorIs(t, replay.runReplica(t.Context(), replayLog), consensus.ErrDiverged, "log that no charge explains")
	}
}
