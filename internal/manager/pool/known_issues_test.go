package pool

import (
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/verify/knownissue"
)

// The followers time the leader for the forwarded command.
func TestLeaderProposesAForwardedCommandWhoseRivalExpires(t *testing.T) {
	pool, chain := newPool(t)
	nowMs := chain.State.TimeMs()
	pool.SetClock(func() time.Time { return time.UnixMilli(nowMs) })
	pool.Add([]*state.Command{chain.SignCommand(0, &api.Command{Sequence: 1, DeadlineAtMs: nowMs + 1})}, nil, time.Now())
	pool.AddForwarded(signCommands(chain, 0, 1), time.Now())
	require.True(t, pool.HasRunnable(chain.State))
	nowMs += 2
	knownissue.ExpectFailure(t, "HALT-23", lo.Validate(pool.HasRunnable(chain.State), "the leader has dropped the forwarded command"))
}
