package manager

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/statepb"
)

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

// OverrideCharge stands for release 0.3.0.
func TestThirdReleaseReplaysALevel2BlockOfFourUpgradedManagers(t *testing.T) {
	chain := newMixedChain(t, 3, 3, 3, 3)
	for signer := range chain.ManagerKeys {
		chain.Execute(state.Block{Reports: []state.Report{{Signer: signer, Body: &statepb.Report{Sequence: 3, FeatureLevel: 4}}}})
	}
	command := signLevel3Command(chain, 1)
	replayed, _ := chain.State.Execute(state.Block{Height: chain.State.Height() + 1, Commands: []*state.Command{chain.State.OverrideCharge(command, 3)}})
	var violation error
	if chain.Execute(state.Block{Commands: []*state.Command{command}}); chain.State.Hash() != replayed.Hash() {
		violation = fmt.Errorf("release 0.3.0 replays height %d to another state hash", replayed.Height())
	}
	knownissue.ExpectFailure(t, "TOOL-25", violation)
}
