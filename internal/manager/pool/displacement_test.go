package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

// For a whole term, the leader proposes a block every 20 ms that omits a pending command.
func TestLimitsOfBlocksExcuseALeaderOnlyAsFarAsTheyBindAnHonestOne(t *testing.T) {
	const termLength, small, large = 10 * time.Second, 100, MinLargeCommandBytes
	full, fullOfSmall := BlockUsage{IsFull: true}, BlockUsage{IsFull: true, IsFullOfSmallCommands: true}
	for name, test := range map[string]struct {
		size, includedSigner int
		usage                BlockUsage
		expected             time.Duration
	}{
		"a small command, and full blocks":          {small, 1, full, 0},
		"a small command, and many other signers":   {small, 1, fullOfSmall, maxDisplacementTime},
		"a small command of a signer in each block": {small, 0, full, termLength},
		"a large command, and blocks with room":     {large, 1, BlockUsage{}, 0},
		"a large command, and full blocks":          {large, 1, full, maxDisplacementTime},
	} {
		pool, chain := newPool(t)
		start := time.Now()
		pool.Add([]*state.Command{buildCommand(chain, 0, 1, 1, test.size)}, nil, start)
		_, sentAt := pool.ForwardToLeader(chain.State, 1, start, isNeverThrottled)
		included, timedFrom := []*state.Command{buildCommand(chain, test.includedSigner, 2, 1, small)}, sentAt
		for now := start; now.Sub(start) <= termLength; now = now.Add(20 * time.Millisecond) {
			pool.RecordBlock(included, test.usage, now)
			_, timedFrom = pool.ForwardToLeader(chain.State, 1, now, isNeverThrottled)
		}
		require.Equal(t, test.expected, timedFrom.Sub(sentAt), name)
	}
}

func TestSaturatedBlockRestartsTheLeadersTimeOnlyOnce(t *testing.T) {
	pool, chain := newPool(t)
	start := time.Now()
	pool.Add(signCommands(chain, 0, 1), nil, start)
	pool.ForwardToLeader(chain.State, 1, start, isNeverThrottled)
	pool.RecordBlock(nil, BlockUsage{SaturatedSigners: []certificate.PublicKey{chain.Keys[0].Public()}}, start.Add(time.Second))
	_, timedFrom := pool.ForwardToLeader(chain.State, 1, start.Add(time.Minute), isNeverThrottled)
	require.Equal(t, time.Second, timedFrom.Sub(start))
}

func TestFullBulkWindowExcusesALeaderUntilTheSignersTurnIsDue(t *testing.T) {
	pool, chain := newPool(t)
	start, command := time.Now(), signLargeCommand(chain, 1, 2*maxInlineSignerBytes)
	pool.Add([]*state.Command{command}, nil, start.Add(-time.Minute))
	for _, peer := range []int{2, 3} {
		pool.RecordAnnouncements(peer, []certificate.Hash{command.ID}, nil)
	}
	_, sentAt := pool.ForwardToLeader(chain.State, 1, start, isNeverThrottled)
	measureExcuse := func(elapsed time.Duration) time.Duration {
		pool.RecordFullBulkWindow(sentAt.Add(elapsed))
		_, timedFrom := pool.ForwardToLeader(chain.State, 1, sentAt.Add(elapsed), isNeverThrottled)
		return timedFrom.Sub(sentAt)
	}
	require.Equal(t, forwardDelay, measureExcuse(0))
	require.Equal(t, maxDisplacementTime, measureExcuse(time.Minute))
	pool.RecordBlock([]*state.Command{signLargeCommand(chain, 2, MinLargeCommandBytes)}, BlockUsage{}, sentAt.Add(time.Minute))
	require.Equal(t, time.Minute+forwardDelay, measureExcuse(time.Minute), "after a turn of the signer")
}

func TestSmallCommandsGoFirstAndSignersOfLargeOnesTakeTurns(t *testing.T) {
	const size = BulkWindowBytes
	pool, chain := newPool(t)
	start := time.Now().Add(-time.Hour)
	older, newer := buildCommand(chain, 0, 1, 1, size), buildCommand(chain, 1, 1, 1, size+1)
	pool.Add([]*state.Command{older}, nil, start)
	pool.Add([]*state.Command{newer}, nil, start.Add(time.Second))
	require.Equal(t, []*api.SignedCommand{older.Signed}, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes))
	pool.RecordBlock([]*state.Command{older}, BlockUsage{}, start.Add(time.Minute))
	require.Equal(t, []*api.SignedCommand{newer.Signed}, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes))

	small := buildCommand(chain, 1, 2, 1, 100)
	pool.Add([]*state.Command{small}, nil, time.Now())
	require.Equal(t, []*api.SignedCommand{small.Signed}, pool.Select(chain.State, size+1+commandOverheadBytes, BulkWindowBytes))
}
