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
	"github.com/quorate/quorate/internal/wire/statepb"
)

// The acknowledged branch removes "web" and deploys "api" in one command. The first branch only removes "web".
func TestSalvageOfAForkKeepsTheAcknowledgedOfTwoConflictingCommands(t *testing.T) {
	buildDeploy := func(name string) *api.Operation {
		spec := &api.ServiceSpec{Name: name, Task: &api.TaskSpec{Image: "nginx"}}
		return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
	}
	removal := &api.Operation{Kind: &api.Operation_RemoveService{RemoveService: &api.RemoveService{Name: "web"}}}
	chain := managertest.NewChain(t)
	chain.Apply(buildDeploy("web"))
	unacknowledged := chain.SignCommand(0, &api.Command{Sequence: 2, Operations: []*api.Operation{removal}})
	acknowledged := chain.SignCommand(1, &api.Command{Sequence: 1, Operations: []*api.Operation{removal, buildDeploy("api")}})
	first, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{unacknowledged}})
	chain.Execute(state.Block{Commands: []*state.Command{acknowledged}})
	require.True(t, chain.State.Fleet().HasService("api"))

	payload := api.Encode(&statepb.Payload{Commands: []*api.SignedCommand{acknowledged.Signed}})
	merged, err := salvager{newDetachedManager(chain)}.applyRivalCommands(first, payload)
	require.NoError(t, err)
	var violation error
	if !merged.Fleet().HasService("api") {
		violation = errors.New(`the salvage lacks the acknowledged service "api"`)
	}
	knownissue.ExpectFailure(t, "LOSS-17", violation)
}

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
