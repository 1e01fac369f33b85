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

func getNoThrottleEnd(certificate.PublicKey) time.Time { return time.Time{} }

func TestLeaderIsTimedFromWhenItWasSentACommand(t *testing.T) {
	pool, chain := newPool(t)
	start, commands := time.Now(), slices.Concat(signCommands(chain, 0, listSequences(maxLeaderCopies+1)...), signCommands(chain, 1, 2))
	pool.Add(commands, nil, start.Add(-time.Hour))
	expectForwarded := func(view uint64, second, expectedCount, expectedSecond int, getThrottleEnd func(certificate.PublicKey) time.Time) {
		t.Helper()
		forwarded, oldest := pool.ForwardToLeader(chain.State, view, start.Add(time.Duration(second)*time.Second), time.Time{}, getThrottleEnd)
		if len(forwarded) != expectedCount || oldest.Sub(start) != time.Duration(expectedSecond)*time.Second {
			t.Errorf("second %d: %d commands forwarded, timed from %v; expected %d and %ds", second, len(forwarded), oldest.Sub(start), expectedCount, expectedSecond)
		}
	}
	expectForwarded(1, 0, maxLeaderCopies, 0, getNoThrottleEnd)
	expectForwarded(1, 1, 1, 0, getNoThrottleEnd)
	// The command behind a gap is never forwarded.
	expectForwarded(1, 2, 0, 0, getNoThrottleEnd)
	chain.Execute(state.Block{Commands: commands[:maxLeaderCopies]})
	expectForwarded(1, 3, 0, 1, getNoThrottleEnd)
	expectForwarded(1, 4, 0, 4, func(certificate.PublicKey) time.Time { return start.Add(4 * time.Second) })
	expectForwarded(2, 5, 1, 5, getNoThrottleEnd)
}

func TestBurstIsForwardedFasterOnceItIsLate(t *testing.T) {
	pool, chain := newPool(t)
	start := time.Now()
	pool.Add(buildSessions(chain, 1, 100), nil, start)
	for age, expectedCount := range map[time.Duration]int{0: maxNewLeaderCopies, lateCommandAge: maxLeaderCopies} {
		forwarded, _ := pool.ForwardToLeader(chain.State, 1, start.Add(age), time.Time{}, getNoThrottleEnd)
		require.Len(t, forwarded, expectedCount, "at the age of %v", age)
	}
}

func TestSignersTakeTurnsInForwarding(t *testing.T) {
	for name, signCommand := range map[string]func(*managertest.Chain) *state.Command{
		"small": func(chain *managertest.Chain) *state.Command { return signCommands(chain, 0, 1)[0] },
		"large": func(chain *managertest.Chain) *state.Command { return signLargeCommand(chain, 1, MinLargeCommandBytes) },
	} {
		pool, chain := newPool(t)
		start, command := time.Now(), signCommand(chain)
		pool.Add(buildSessions(chain, 1, 100), nil, start.Add(-time.Hour))
		pool.Add([]*state.Command{command}, nil, start)
		forwarded, _ := pool.ForwardToLeader(chain.State, 1, start, time.Time{}, getNoThrottleEnd)
		require.Len(t, forwarded, maxLeaderCopies, name)
		require.True(t, slices.Contains(forwarded, command.Signed), "a %s command waits behind another signer's backlog", name)
	}
}

// buildSessions returns the first commands of sessionCount sessions of signer.
func buildSessions(chain *managertest.Chain, signer, sessionCount int) (commands []*state.Command) {
	for session := range sessionCount {
		commands = append(commands, buildCommand(chain, signer, session, 1, 1))
	}
	return commands
}

// Followers complain about a leader that omits a forwarded command.
func TestClientCannotMakeTheLeaderOmitAForwardedCommand(t *testing.T) {
	for name, buildObstacles := range map[string]func(chain *managertest.Chain) []*state.Command{
		"a large rival": func(chain *managertest.Chain) []*state.Command {
			return []*state.Command{signLargeCommand(chain, 1, 2*maxInlineSignerBytes)}
		},
		"an overdue rival": func(chain *managertest.Chain) []*state.Command {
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
		if count := len(pool.Select(chain.State, validity.MaxPayloadBytes, validity.MaxPayloadBytes)); count != 2 {
			t.Errorf("after %s, the leader selects %d commands, expected the 2 forwarded ones", name, count)
		}
	}
}

func TestRivalThatBecomesOverdueIsProposedButNotTimed(t *testing.T) {
	pool, chain := newPool(t)
	nowMs := chain.State.TimeMs()
	pool.SetClock(func() time.Time { return time.UnixMilli(nowMs) })
	pool.Add([]*state.Command{chain.SignCommand(0, &api.Command{Sequence: 1, DeadlineAtMs: nowMs + 1})}, nil, time.Now())
	pool.AddForwarded(signCommands(chain, 0, 1), time.Now())
	nowMs += 2
	require.True(t, pool.HasRunnable(chain.State, validity.MaxPayloadBytes))
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, validity.MaxPayloadBytes), 1)
	forwarded, oldest := pool.ForwardToLeader(chain.State, 1, time.Now(), time.Time{}, getNoThrottleEnd)
	require.Empty(t, forwarded, "the leader may have no rival, and would then omit the command")
	require.Zero(t, oldest)
}

// Above its limit of stored results, a signer's command waits unless it acknowledges some.
func TestForwardedCommandReplacesARivalThatAcknowledgesLess(t *testing.T) {
	pool, chain := newPool(t)
	first, forwarded := signCommands(chain, 0, 1)[0], chain.SignCommand(0, &api.Command{Sequence: 2, AcknowledgedSequence: 1})
	pool.Add(signCommands(chain, 0, 1, 2), nil, time.Now())
	pool.AddForwarded([]*state.Command{forwarded}, time.Now())
	pool.AddForwarded(signCommands(chain, 0, 2), time.Now())
	require.Equal(t, []*api.SignedCommand{first.Signed, forwarded.Signed}, pool.Select(chain.State, validity.MaxPayloadBytes, validity.MaxPayloadBytes))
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
		forwarded, oldest := pool.ForwardToLeader(chain.State, 1, start, time.Time{}, getNoThrottleEnd)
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
		forwarded, _ := pool.ForwardToLeader(chain.State, leader, start.Add(elapsed), time.Time{}, getNoThrottleEnd)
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
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, validity.MaxPayloadBytes), 1, "without a peer")
	pool.MarkAwaited(peer, commands[1:], time.Now())
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, validity.MaxPayloadBytes), 3, "after the peer has forwarded all")
	for _, holder := range []int{peer, 3} {
		pool.RecordAnnouncements(holder, []certificate.Hash{commands[3].ID}, nil)
	}
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, validity.MaxPayloadBytes), 4, "after two peers have announced the next")
}

// addAnnouncedBulk adds count bulk commands of one session, which all peers have announced, and returns their size.
func addAnnouncedBulk(pool *Pool, chain *managertest.Chain, count uint64, now time.Time) (size int) {
	size = 2 * maxInlineSignerBytes
	for sequence := range count {
		command := signLargeCommand(chain, sequence+1, size)
		pool.Add([]*state.Command{command}, nil, now)
		for peer := 1; peer < certificate.ManagerCount; peer++ {
			pool.RecordAnnouncements(peer, []certificate.Hash{command.ID}, nil)
		}
	}
	return size
}

func TestBulkDataKeepsToItsBudgetAndDelaysNoOtherSigner(t *testing.T) {
	pool, chain := newPool(t)
	size := addAnnouncedBulk(pool, chain, 4, time.Now())
	require.False(t, pool.HasRunnable(chain.State, 0))
	require.True(t, pool.HasRunnable(chain.State, 1))
	pool.Add(signCommands(chain, 1, 1), nil, time.Now())
	for bulkBudget, expectedCount := range map[int]int{0: 1, 1: 2, size * 3 / 2: 3, 10 * size: 5} {
		require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, bulkBudget), expectedCount, "bulkBudget %d", bulkBudget)
	}
}

func TestBulkDataIsNotTimedWhileTheLeaderHasNoRoomForIt(t *testing.T) {
	pool, chain := newPool(t)
	start := time.Now()
	addAnnouncedBulk(pool, chain, 1, start)
	pool.Add(signCommands(chain, 0, 2), nil, start)
	now, bulkTimedFrom := start.Add(time.Second), start.Add(time.Minute)
	for range 2 {
		forwarded, _ := pool.ForwardToLeader(chain.State, 4, now, time.Time{}, getNoThrottleEnd)
		require.Len(t, forwarded, 1)
	}
	_, oldest := pool.ForwardToLeader(chain.State, 4, now, bulkTimedFrom, getNoThrottleEnd)
	require.Equal(t, bulkTimedFrom, oldest, "for the bulk command and the small one behind it")

	pool.Add(signCommands(chain, 1, 1), nil, now)
	_, oldest = pool.ForwardToLeader(chain.State, 4, now, bulkTimedFrom, getNoThrottleEnd)
	require.Equal(t, now, oldest, "for a small command of another signer")
}
