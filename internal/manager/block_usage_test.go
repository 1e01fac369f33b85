package manager

import (
	"slices"
	"strings"
	"testing"
	"time"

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
		require.Equal(t, pool.BlockUsage{IsFull: level > 5}, describeUsage(chain.State, block.Commands, 0), "level %d", level)
	}
}
