package manager

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/pool"
	"github.com/quorate/quorate/internal/manager/statestore"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

func TestOnlyTheFirstSmallCommandOfEachSignerDisplacesOtherSmallOnes(t *testing.T) {
	chain := managertest.NewChain(t)
	for _, test := range []struct {
		size, commandCount, signerCount int
		expected                        pool.BlockUsage
	}{
		{100, validity.MaxPayloadCommands - 1, validity.MaxPayloadCommands, pool.BlockUsage{}},
		{100, validity.MaxPayloadCommands, validity.MaxPayloadCommands - 1, pool.BlockUsage{IsFull: true}},
		{100, validity.MaxPayloadCommands, validity.MaxPayloadCommands, pool.BlockUsage{IsFull: true, IsFullOfSmallCommands: true}},
		{validity.MaxPayloadBytes / 4, 3, 3, pool.BlockUsage{IsFull: true}},
	} {
		signed := &api.SignedCommand{Command: make([]byte, test.size)}
		var commands []*state.Command
		for index := range test.commandCount {
			signer := index % test.signerCount
			commands = append(commands, &state.Command{Signed: signed, Signer: certificate.PublicKey{byte(signer), byte(signer >> 8)}})
		}
		require.Equal(t, test.expected, describeUsage(chain.State, commands, len(commands)*signed.SizeVT()), "%+v", test)
	}
}

func TestBulkCommandWaitsForTheCommitOfEarlierOnesAndOthersDoNot(t *testing.T) {
	chain := managertest.NewChain(t)
	leader := application{newDetachedManager(chain)}
	leader.states = statestore.New()
	operation := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: strings.Repeat("x", pool.BulkWindowBytes)}}}
	for sequence := range uint64(2) {
		command := chain.SignCommand(0, &api.Command{Sequence: sequence + 1, Operations: []*api.Operation{operation}})
		leader.pool.Add([]*state.Command{command}, nil, time.Now().Add(-time.Minute))
	}
	head := &blockState{state: chain.State}
	proposeBlock := func() int {
		execution, err := leader.Execute(head, chain.Trust.Current(), head.state.Height()+1, leader.BuildPayload(head))
		require.NoError(t, err)
		head = execution.State
		return len(execution.Effects.block.Commands)
	}
	require.Equal(t, 1, proposeBlock())
	require.False(t, leader.HasWork(head))
	leader.pool.Add([]*state.Command{chain.SignCommand(1, &api.Command{Sequence: 1})}, nil, time.Now())
	require.Equal(t, 1, proposeBlock(), "the small command")
	require.Zero(t, proposeBlock())
	leader.committedLargeBytes.Store(head.largeBytes)
	require.Equal(t, 1, proposeBlock(), "after the commit")
}

func TestBlockEndsAfterTheRoundThatReachesItsOperationTarget(t *testing.T) {
	const operationCount = 100
	for level, expectedCount := range map[uint32]int{5: 101, state.FeatureLevel: 41} {
		chain := managertest.NewChainAtLevel(t, level)
		leader := application{newDetachedManager(chain)}
		scale := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "a"}}}
		signCommand := func(signer int, sequence uint64) *state.Command {
			return chain.SignCommand(signer, &api.Command{Sequence: sequence, Operations: slices.Repeat([]*api.Operation{scale}, operationCount)})
		}
		for sequence := range uint64(100) {
			leader.pool.Add([]*state.Command{signCommand(0, sequence+1)}, nil, time.Now().Add(-time.Minute))
		}
		newest := signCommand(1, 1)
		leader.pool.Add([]*state.Command{newest}, nil, time.Now())
		block := checkOwnPayload(t, chain, leader.Manager)
		require.Len(t, block.Commands, expectedCount, "level %d", level)
		require.Contains(t, block.Commands, newest)
		require.Equal(t, level > 5, executeProposal(t, chain, leader, leader).IsSaturated, "level %d", level)
	}
}

// addScaleCommands adds commandCount commands of signer, with operationCount operations each, to the pool of manager.
func addScaleCommands(manager application, chain *managertest.Chain, signer, commandCount, operationCount int) {
	scale := &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: &api.ScaleService{Name: "a"}}}
	for sequence := range uint64(commandCount) {
		command := chain.SignCommand(signer, &api.Command{Sequence: sequence + 1, Operations: slices.Repeat([]*api.Operation{scale}, operationCount)})
		manager.pool.Add([]*state.Command{command}, nil, time.Now().Add(-time.Minute))
	}
}

// executeProposal makes follower execute the block that leader builds on the state of chain.
func executeProposal(t *testing.T, chain *managertest.Chain, leader, follower application) blockExecution {
	t.Helper()
	head := &blockState{state: chain.State}
	follower.states = statestore.New()
	execution, err := follower.Execute(head, chain.Trust.Current(), head.state.Height()+1, leader.BuildPayload(head))
	require.NoError(t, err)
	return execution
}

func TestCommandWithManyOperationsLeavesAnotherSignerItsShare(t *testing.T) {
	for operationCount, expectedCount := range map[int]int{1: validity.MaxSignerCommandsPerBlock, 100: 21} {
		chain := managertest.NewChain(t)
		leader := application{newDetachedManager(chain)}
		addScaleCommands(leader, chain, 0, 2, 4096)
		addScaleCommands(leader, chain, 1, 300, operationCount)
		commandCounts := lo.CountValuesBy(checkOwnPayload(t, chain, leader.Manager).Commands, func(command *state.Command) certificate.PublicKey { return command.Signer })
		require.Equal(t, 1, commandCounts[chain.Keys[0].Public()], "operationCount %d", operationCount)
		require.Equal(t, expectedCount, commandCounts[chain.Keys[1].Public()], "operationCount %d", operationCount)
	}
}

// The leader proposes 4,096 operations of signer 0, and up to includedCount of the 30 pending commands of signer 1.
func TestOperationsOfABlockRestartTheLeadersTimeOnlyForASignerAtItsShare(t *testing.T) {
	for includedCount, isRestarted := range map[int]bool{1: false, 20: false, 21: true, 30: true} {
		chain, sentAt := managertest.NewChain(t), time.Now().Add(-time.Minute)
		leader, follower := application{newDetachedManager(chain)}, application{newDetachedManager(chain)}
		addScaleCommands(leader, chain, 0, 1, 4096)
		addScaleCommands(leader, chain, 1, includedCount, 100)
		addScaleCommands(follower, chain, 1, 30, 100)
		for range 30 {
			follower.ForwardWork(&blockState{state: chain.State}, 1, sentAt)
		}
		executedAt := time.Now()
		_, timedFrom, _ := follower.ForwardWork(executeProposal(t, chain, leader, follower).State, 1, sentAt)
		require.False(t, timedFrom.IsZero(), "no command is pending")
		require.Equal(t, isRestarted, !timedFrom.Before(executedAt), "includedCount %d", includedCount)
	}
}
