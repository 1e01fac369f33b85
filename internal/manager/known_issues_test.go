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
