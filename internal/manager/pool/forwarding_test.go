package pool

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

func isNeverThrottled(certificate.PublicKey) bool { return false }

func TestLeaderIsTimedFromWhenItWasSentACommand(t *testing.T) {
	pool, chain := newPool(t)
	start, commands := time.Now(), slices.Concat(signCommands(chain, 0, 1, 2), signCommands(chain, 1, 2))
	pool.Add(commands, nil, start.Add(-time.Hour))
	expectForwarded := func(view uint64, second, expectedCount, expectedSecond int, isThrottled func(certificate.PublicKey) bool) {
		t.Helper()
		forwarded, oldest := pool.ForwardToLeader(chain.State, view, start.Add(time.Duration(second)*time.Second), isThrottled)
		if len(forwarded) != expectedCount || oldest.Sub(start) != time.Duration(expectedSecond)*time.Second {
			t.Errorf("second %d: %d commands forwarded, timed from %v; expected %d and %ds", second, len(forwarded), oldest.Sub(start), expectedCount, expectedSecond)
		}
	}
	expectForwarded(1, 0, 1, 0, isNeverThrottled)
	expectForwarded(1, 1, 1, 0, isNeverThrottled)
	// The command behind a gap is never forwarded.
	expectForwarded(1, 2, 0, 0, isNeverThrottled)
	chain.Execute(state.Block{Commands: commands[:1]})
	expectForwarded(1, 3, 0, 1, isNeverThrottled)
	expectForwarded(1, 4, 0, 4, func(certificate.PublicKey) bool { return true })
	expectForwarded(2, 5, 1, 5, isNeverThrottled)
}

// Followers complain about a leader that omits a forwarded command.
func TestClientCannotMakeTheLeaderOmitAForwardedCommand(t *testing.T) {
	for name, buildObstacles := range map[string]func(chain *managertest.Chain) []*state.Command{
		"a large conflicting command": func(chain *managertest.Chain) []*state.Command {
			return []*state.Command{signLargeCommand(chain, 1, 2*maxInlineSignerBytes)}
		},
		"an overdue conflicting command": func(chain *managertest.Chain) []*state.Command {
			return []*state.Command{chain.SignCommand(0, &api.Command{Sequence: 2, DeadlineAtMs: chain.State.TimeMs() + 1})}
		},
		"sessions with gaps": func(chain *managertest.Chain) (commands []*state.Command) {
			for session := range maxSignerSessions {
				commands = append(commands, buildCommand(chain, 0, session+1, 2, 1))
			}
			return commands
		},
		"commands behind a gap": func(chain *managertest.Chain) (commands []*state.Command) {
			for sequence := range uint64(maxSignerCommands) {
				commands = append(commands, buildCommand(chain, 0, 1+int(sequence%2), sequence/2+2, 1))
			}
			return commands
		},
	} {
		pool, chain := newPool(t)
		pool.SetClock(func() time.Time { return time.UnixMilli(chain.State.TimeMs() + 200) })
		pool.Add(buildObstacles(chain), nil, time.Now())
		pool.AddForwarded(signCommands(chain, 0, 1, 2), time.Now())
		if count := len(pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes)); count != 2 {
			t.Errorf("after %s, the leader selects %d commands, expected the 2 forwarded ones", name, count)
		}
	}
}

func TestForwardedSessionsAreBounded(t *testing.T) {
	pool, chain := newPool(t)
	for session := range 2 * forwardedLimitFactor * maxSignerSessions {
		pool.AddForwarded([]*state.Command{buildCommand(chain, 0, session, 1, 1)}, time.Now())
	}
	if expected := forwardedLimitFactor * maxSignerSessions; pool.Size() != expected {
		t.Errorf("the pool holds %d commands, expected %d", pool.Size(), expected)
	}
}

func TestLargeCommandIsTimedWithThoseBehindIt(t *testing.T) {
	const size = 2 * MinLargeCommandBytes
	pool, chain := newPool(t)
	start := time.Now()
	pool.Add(append(signCommands(chain, 0, 2), signLargeCommand(chain, 1, size)), nil, start)
	for range 2 {
		forwarded, oldest := pool.ForwardToLeader(chain.State, 1, start, isNeverThrottled)
		require.Len(t, forwarded, 1)
		require.InDelta(t, size*time.Second/inlineBytesPerSecond, oldest.Sub(start), float64(100*time.Microsecond))
	}
}

func TestCommandThatIsHeldBackIsTimedOnceTheOtherFollowersHoldIt(t *testing.T) {
	const leader, size = 1, 4 * maxInlineSignerBytes
	pool, chain := newPool(t)
	start, command := time.Now(), signLargeCommand(chain, 1, size)
	pool.Add([]*state.Command{command}, nil, start)
	countForwarded := func(elapsed time.Duration) int {
		forwarded, _ := pool.ForwardToLeader(chain.State, leader, start.Add(elapsed), isNeverThrottled)
		return len(forwarded)
	}
	for _, peer := range []int{leader, 2} {
		pool.RecordAnnouncements(peer, []certificate.Hash{command.ID}, nil)
	}
	require.Zero(t, countForwarded(time.Second), "while a follower lacks the command")
	pool.RecordAnnouncements(3, []certificate.Hash{command.ID}, nil)
	require.Zero(t, countForwarded(0), "during the upload")
	require.Equal(t, 1, countForwarded(time.Second))
}

func TestPeerReleasesOnlyAFewBytesOfASigner(t *testing.T) {
	const peer, size, count = 2, maxInlineSignerBytes * 3 / 4, 6
	pool, chain := newPool(t)
	var commands []*state.Command
	for sequence := range uint64(count) {
		commands = append(commands, signLargeCommand(chain, sequence+1, size))
	}
	pool.Add(commands, nil, time.Now().Add(time.Hour))
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), 1, "without a peer")
	pool.MarkAwaited(peer, commands[1:])
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), 3, "after the peer has forwarded all")
	for _, holder := range []int{peer, 3} {
		pool.RecordAnnouncements(holder, []certificate.Hash{commands[3].ID}, nil)
	}
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), 4, "after two peers have announced the next")
}
