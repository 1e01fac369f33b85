package pool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager/timestamp"
	"github.com/quorate/quorate/internal/state"
	"github.com/quorate/quorate/internal/wire/validity"
)

func TestCommandOfAKeyThatExpiredDuringAnOutageIsNotProposed(t *testing.T) {
	pool, chain := newPool(t)
	expiresAtMs := chain.State.TimeMs() + 60_000
	chain.Apply(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "admin-1", ExpiresAtMs: &expiresAtMs}}})
	pool.Install(chain.State)
	nowMs := expiresAtMs - 1
	pool.SetClock(func() time.Time { return time.UnixMilli(nowMs) })
	pool.SetClockLead(120_000)
	commands, conflicting := signCommands(chain, 1, 1, 2), chain.SignCommand(1, &api.Command{Sequence: 1, SignedAtMs: expiresAtMs})
	pool.Add(commands, nil, time.Now())
	peer := timestamp.Signer{Managers: chain.Trust.Current(), Key: chain.ManagerKeys[0]}
	pool.AddTimestamp(1, peer.SignCommands(nowMs, []certificate.Hash{commands[0].ID, commands[1].ID, conflicting.ID}))
	require.Len(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), 2)

	nowMs++
	require.Empty(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes))
	forwarded, _ := pool.ForwardToLeader(chain.State, 1, time.Now(), isNeverThrottled)
	require.Empty(t, forwarded, "a follower times the leader for the command")

	pool.AddForwarded([]*state.Command{conflicting}, time.Now())
	require.False(t, pool.HasRunnable(chain.State, BulkWindowBytes), "after a conflicting command")
	require.Empty(t, pool.Select(chain.State, validity.MaxPayloadBytes, BulkWindowBytes), "after a conflicting command")
}
