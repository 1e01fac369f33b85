package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

// The followers time the leader for the forwarded command.
func TestLeaderProposesAForwardedCommandWhoseConflictingCommandExpires(t *testing.T) {
	pool, chain := newPool(t)
	nowMs := chain.State.TimeMs()
	pool.SetClock(func() time.Time { return time.UnixMilli(nowMs) })
	pool.Add([]*state.Command{chain.SignCommand(0, &api.Command{Sequence: 1, DeadlineAtMs: nowMs + 1})}, nil, time.Now())
	nowMs += 2
	require.False(t, pool.HasRunnable(chain.State, BulkWindowBytes), "an overdue command without a conflicting command is proposed")
	nowMs -= 2
	pool.AddForwarded(signCommands(chain, 0, 1), time.Now())
	nowMs += 2
	require.True(t, pool.HasRunnable(chain.State, BulkWindowBytes), "the leader has dropped the forwarded command")
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), 1)
	forwarded, _ := pool.ForwardToLeader(chain.State, 1, time.Now(), isNeverThrottled)
	require.Empty(t, forwarded, "a follower times the leader for an overdue command")
}

// The other one would be blocked once its signer has too many stored results.
func TestLeaderKeepsTheConflictingCommandThatAcknowledgesMoreResults(t *testing.T) {
	for _, forwardedIndex := range []int{0, 1} {
		pool, chain := newPool(t)
		conflicting := []*state.Command{
			chain.SignCommand(0, &api.Command{Sequence: 2}), chain.SignCommand(0, &api.Command{Sequence: 2, AcknowledgedSequence: 1}),
		}
		pool.Add(append(signCommands(chain, 0, 1), conflicting[1-forwardedIndex]), nil, time.Now())
		pool.AddForwarded(conflicting[forwardedIndex:forwardedIndex+1], time.Now())
		require.Contains(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), conflicting[1].Signed)
	}
}

func TestContestedCommandWaitsForAnnouncementsOnlyIfItNeedsAnUpload(t *testing.T) {
	for size, expectedCount := range map[int]int{maxInlineSignerBytes / 2: 1, 2 * maxInlineSignerBytes: 0} {
		pool, chain := newPool(t)
		backlog := signLargeCommand(chain, 3, 2*maxInlineSignerBytes)
		pool.Add([]*state.Command{backlog, signLargeCommand(chain, 1, size)}, nil, time.Now())
		require.Empty(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes))
		pool.AddForwarded([]*state.Command{signLargeCommand(chain, 1, size+1)}, time.Now())
		require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), expectedCount, "size %d", size)
	}
}
