package manager

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/statepb"
)

func TestRivalCommandsApplyOnceAfterTheFirstBranch(t *testing.T) {
	chain := managertest.NewChain(t)
	shared, rival := chain.SignCommand(0, &api.Command{Sequence: 1}), chain.SignCommand(0, &api.Command{Sequence: 2})
	first, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{shared}})
	require.Equal(t, state.Executable, first.Classify(rival))
	expected, _ := first.Execute(state.Block{Height: first.Height() + 1, Commands: []*state.Command{rival}})

	payload := api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{shared.Signed, rival.Signed}})
	merged, err := salvager{newDetachedManager(chain)}.applyRivalCommands(first, payload)
	require.NoError(t, err)
	require.Equal(t, expected.Hash(), merged.Hash())
}
