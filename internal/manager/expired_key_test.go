package manager

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/manager/managertest"
	"github.com/quorate/quorate/internal/manager/statestore"
)

func TestRequestOfAKeyThatExpiredDuringAnOutageIsRefused(t *testing.T) {
	chain := managertest.NewChain(t)
	expiresAtMs := chain.State.TimeMs() + 60_000
	chain.Apply(&api.Operation{Kind: &api.Operation_UpdateOperator{UpdateOperator: &api.UpdateOperator{Name: "admin-1", ExpiresAtMs: &expiresAtMs}}})
	manager, nowMs := newDetachedManager(chain), expiresAtMs-1
	manager.states, manager.config.Now = statestore.New(), func() time.Time { return time.UnixMilli(nowMs) }
	manager.states.Publish(&statestore.Committed{State: chain.State})
	request := &clientRequest{ClientRequest: &api.ClientRequest{Backup: &api.BackupRequest{}}}

	require.NoError(t, manager.authorizeRequest(chain.Keys[1].Public(), request))
	nowMs++
	require.ErrorContains(t, manager.authorizeRequest(chain.Keys[1].Public(), request), "has expired")
	require.NoError(t, manager.authorizeRequest(chain.Keys[0].Public(), request))
}
