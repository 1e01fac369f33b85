package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
)

func TestLeaderGetsALargeCommandOnlyIfItReportsItMissing(t *testing.T) {
	const leader, otherPeer = 1, 2
	pool, chain := newPool(t)
	command, start := signLargeCommand(chain, 1, MinLargeCommandBytes), time.Now().Add(time.Hour)
	pool.Add([]*state.Command{command}, nil, start)
	for second, step := range []struct{ reporter, copyCount, idCount, timedFromSecond int }{
		{otherPeer, 0, 1, 0}, {otherPeer, 0, 0, 0}, {leader, 1, 0, 2}, {leader, 0, 0, 2},
	} {
		pool.RecordAnnouncements(step.reporter, nil, []certificate.Hash{command.ID})
		forwarded, oldest := pool.ForwardToLeader(chain.State, leader, start.Add(time.Duration(second)*time.Second), isNeverThrottled)
		copies, ids := pool.OmitLeaderCopies(leader, forwarded)
		require.Len(t, copies, step.copyCount, "second %d", second)
		require.Len(t, ids, step.idCount, "second %d", second)
		require.Equal(t, step.timedFromSecond, int(oldest.Sub(start).Seconds()), "second %d", second)
	}
	unknownID := certificate.Hash{1}
	awaited, missing := pool.FindAwaited([]certificate.Hash{command.ID, unknownID})
	require.Equal(t, []*state.Command{command}, awaited)
	require.Equal(t, [][]byte{unknownID[:]}, missing)
}
