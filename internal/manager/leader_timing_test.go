package manager

import (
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

func TestExecutionOfASaturatedBlockRestartsTheLeadersTime(t *testing.T) {
	chain, sentAt := managertest.NewChain(t), time.Now().Add(-time.Minute)
	follower, head := application{newDetachedManager(chain)}, &blockState{state: chain.State}
	follower.states = statestore.New()
	for sequence := range uint64(validity.MaxSignerCommandsPerBlock + 1) {
		follower.pool.Add([]*state.Command{chain.SignCommand(0, &api.Command{Sequence: sequence + 1})}, nil, sentAt)
		follower.ForwardWork(head, 1, sentAt)
	}
	executedAt := time.Now()
	execution, err := follower.Execute(head, chain.Trust.Current(), head.state.Height()+1, follower.BuildPayload(head))
	require.NoError(t, err)
	_, timedFrom, _ := follower.ForwardWork(execution.State, 1, sentAt)
	require.WithinRange(t, timedFrom, executedAt, time.Now())
}

// The leader omits a small command of signer 1, and proposes one of signer 0.
func TestBlockOfAnotherSignerDoesNotRestartTheLeadersTimeForACensoredCommand(t *testing.T) {
	chain, start := managertest.NewChain(t), time.Now().Add(-time.Minute)
	leader, follower, head := application{newDetachedManager(chain)}, application{newDetachedManager(chain)}, &blockState{state: chain.State}
	follower.states = statestore.New()
	leader.pool.Add([]*state.Command{chain.SignCommand(0, &api.Command{Sequence: 1})}, nil, start)
	follower.pool.Add([]*state.Command{chain.SignCommand(1, &api.Command{Sequence: 1})}, nil, start)
	_, sentAt, _ := follower.ForwardWork(head, 1, start)
	require.False(t, sentAt.IsZero(), "the command is not pending")
	execution, err := follower.Execute(head, chain.Trust.Current(), head.state.Height()+1, leader.BuildPayload(head))
	require.NoError(t, err)
	require.Len(t, execution.Effects.block.Commands, 1)
	_, timedFrom, _ := follower.ForwardWork(execution.State, 1, time.Now())
	require.Equal(t, sentAt, timedFrom)
}

func TestOnlyAFullBulkWindowRestartsTheLeadersTimeForABulkCommand(t *testing.T) {
	const elapsed = 500 * time.Millisecond
	for largeBytes, isRestarted := range map[int64]bool{pool.BulkWindowBytes - 1: false, pool.BulkWindowBytes: true} {
		chain, start := managertest.NewChain(t), time.Now()
		follower, command := application{newDetachedManager(chain)}, signPaddedCommand(chain, 0, 1, 200_000)
		follower.pool.Add([]*state.Command{command}, nil, start.Add(-time.Minute))
		for _, peer := range []int{2, 3} {
			follower.pool.RecordAnnouncements(peer, []certificate.Hash{command.ID}, nil)
		}
		_, sentAt, _ := follower.ForwardWork(&blockState{state: chain.State}, 1, start)
		require.False(t, sentAt.IsZero(), "the command was not forwarded")
		_, timedFrom, _ := follower.ForwardWork(&blockState{state: chain.State, largeBytes: largeBytes}, 1, sentAt.Add(elapsed))
		require.Equal(t, isRestarted, timedFrom.Sub(sentAt) >= elapsed, "largeBytes %d", largeBytes)
	}
}
