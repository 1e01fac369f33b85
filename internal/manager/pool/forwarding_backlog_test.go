package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

func TestSearchDoesNotVisitTheForwardedBacklog(t *testing.T) {
	const commandCount = 2000
	pool, chain := newPool(t)
	now := time.Now()
	for sequence := range uint64(commandCount) {
		pool.Add([]*state.Command{buildCommand(chain, 0, 1, sequence+1, 1)}, nil, now)
	}
	visitCount := 0
	countVisit := func(certificate.PublicKey) bool { visitCount++; return false }
	for sequence := range commandCount {
		now = now.Add(time.Millisecond)
		forwarded, _ := pool.ForwardToLeader(chain.State, 1, now, countVisit)
		require.Len(t, forwarded, 1, "sequence %d", sequence+1)
	}
	require.LessOrEqual(t, visitCount, commandCount)
}

func TestCommandThatConflictsWithAForwardedOneIsForwardedToo(t *testing.T) {
	pool, chain := newPool(t)
	now, commands := time.Now(), signCommands(chain, 0, 1, 2, 3)
	pool.Add(commands, nil, now)
	for range commands {
		pool.ForwardToLeader(chain.State, 1, now, isNeverThrottled)
	}
	conflicting := chain.SignCommand(0, &api.Command{Sequence: 2, Operations: []*api.Operation{{}}})
	pool.remove(commands[1], now)
	pool.Add([]*state.Command{conflicting}, nil, now)
	for _, expected := range [][]*api.SignedCommand{{conflicting.Signed}, nil} {
		forwarded, _ := pool.ForwardToLeader(chain.State, 1, now, isNeverThrottled)
		require.Equal(t, expected, forwarded)
	}
}

// A leader is timed only for what it has been sent.
func TestBacklogOfOneSignerDoesNotDelayTheForwardingOfAnother(t *testing.T) {
	pool, chain := newPool(t)
	now := time.Now()
	for session := range 100 {
		pool.Add([]*state.Command{buildCommand(chain, 0, session+1, 1, 1)}, nil, now)
	}
	newer := signCommands(chain, 1, 1)
	pool.Add(newer, nil, now.Add(time.Second))
	forwarded, _ := pool.ForwardToLeader(chain.State, 1, now.Add(time.Second), isNeverThrottled)
	require.Contains(t, forwarded, newer[0].Signed)
}
