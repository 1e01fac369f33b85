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
	"github.com/quorate/quorate/internal/verify/knownissue"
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

// commitUpgradedReports commits one report of this release from each of signers.
func commitUpgradedReports(chain *managertest.Chain, signers ...int) {
	for _, signer := range signers {
		sequence := chain.State.MarkReportSequence(chain.State.GetReportSequence(signer)+1, 0)
		chain.Execute(state.Block{Reports: []state.Report{{Signer: signer, Body: &statepb.Report{Sequence: sequence, FeatureLevel: state.FeatureLevel}}}})
	}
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

// The reports of this release have no mark, as after an upgrade from 0.2.0.
func TestLiveBlockAtLevel2HasTheStateHashOfASingleManagerOfThePreviousRelease(t *testing.T) {
	knownissue.ExpectFailure(t, "TOOL-25", checkLiveBlockHash(t, 3, 4, 4, 4))
}

// OverrideCharge stands for the earlier release.
func TestPreviousReleaseReplaysALevel2BlockOfFourUpgradedManagers(t *testing.T) {
	for _, level := range []uint32{2, 3} {
		chain := newMixedChain(t, level, level, level, level)
		for count := range 3 * certificate.ManagerCount {
			commitUpgradedReports(chain, count%certificate.ManagerCount)
			command := signLevel3Command(chain, uint64(count+1))
			replayed, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{chain.State.OverrideCharge(command, level)}})
			chain.Execute(state.Block{Commands: []*state.Command{command}})
			require.Equal(t, replayed.Hash(), chain.State.Hash(), "upgrade from level %d, report %d", level, count)
		}
	}
}

func TestFaultyManagerCannotSelectTheChargeAtLevel2(t *testing.T) {
	const faultyIndex = 3
	for _, level := range []uint32{2, 3} {
		chain := newMixedChain(t, level, level, level, level)
		commitUpgradedReports(chain, 0, 1, 2, faultyIndex)
		command := signLevel3Command(chain, 1)
		expected := chain.State.GetChargedBytes(chain.State.OverrideCharge(command, level))
		// Each level is reported with an even and an odd sequence.
		for index, falseLevel := range []uint32{2, 2, 3, 3, 4, 4} {
			report := &statepb.Report{Sequence: uint64(100 + index), FeatureLevel: falseLevel}
			chain.Execute(state.Block{Reports: []state.Report{{Signer: faultyIndex, Body: report}}})
			for signer := range faultyIndex {
				require.Equal(t, expected, chain.State.GetChargedBytes(command), "upgrade from level %d, false report %v", level, report)
				commitUpgradedReports(chain, signer)
			}
		}
	}
}

func TestReportsAtLevel1HaveNoAccidentalMark(t *testing.T) {
	require.EqualValues(t, 8, managertest.NewChainAtLevel(t, 1).State.MarkReportSequence(7, 0))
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
