package manager

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// ChargeAsLevel3 stands for release 0.3.0.
func TestLiveBlockAtLevel2HasTheStateHashOfTheThirdRelease(t *testing.T) {
	chain := managertest.NewChainAtLevel(t, 2)
	move := &api.Operation{Kind: &api.Operation_MoveTask{MoveTask: &api.MoveTask{Service: "web", Slot: 1}}}
	command := chain.SignCommand(0, &api.Command{Sequence: 1, Operations: slices.Repeat([]*api.Operation{move}, 40)})
	var violation error
	if charged := chain.State.ChargeAsLevel3(command); charged != nil {
		released, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{charged}})
		if chain.Execute(state.Block{Commands: []*state.Command{command}}); chain.State.Hash() != released.Hash() {
			violation = errors.New("the state hash differs from that with the charge of release 0.3.0")
		}
	}
	knownissue.ExpectFailure(t, "HALT-18", violation)
}

func TestLeaderThatFillsItsBlocksIsTimedForACensoredCommand(t *testing.T) {
	const termLength = 10 * time.Second
	chain, start := managertest.NewChain(t), time.Now()
	follower := application{newDetachedManager(chain)}
	follower.pool.Add([]*state.Command{chain.SignCommand(1, &api.Command{Sequence: 1})}, nil, start)
	var timedFrom time.Time
	for elapsed := time.Duration(0); elapsed <= termLength; elapsed += 20 * time.Millisecond {
		_, timedFrom, _ = follower.ForwardWork(&blockState{state: chain.State, isFull: true}, 1, start.Add(elapsed))
		require.False(t, timedFrom.IsZero(), "the command is not pending")
	}
	var violation error
	if excused := timedFrom.Sub(start); excused > termLength/2 {
		violation = fmt.Errorf("full blocks have excused the omission of a signer's only command for %v", excused)
	}
	knownissue.ExpectFailure(t, "HALT-23", violation)
}
