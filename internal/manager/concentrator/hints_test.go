package concentrator_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestRestartedAgentAndJoinTokenKnowTheConcentrators(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: 1, Concentrators: 2})
		time.Sleep(5 * time.Second)
		var managerDialCount atomic.Int32
		c.Workers[0].WrapDial = func(dial transport.DialFunc) transport.DialFunc {
			return func(ctx context.Context, address string) (net.Conn, error) {
				if !slices.Contains(listConcentratorAddresses(c.Managers...), address) {
					managerDialCount.Add(1)
				}
				return dial(ctx, address)
			}
		}
		c.Workers[0].Start()
		time.Sleep(5 * time.Second)
		require.NoError(t, c.Workers[0].CheckReady())
		require.Zero(t, managerDialCount.Load())

		token, outcome := c.Client.CreateJoinToken(t.Context(), client.JoinTokenOptions{Name: "token", Lifetime: time.Hour, Uses: 1})
		require.NoError(t, outcome.Err)
		joiner, err := client.ParseJoinToken(token)
		require.NoError(t, err)
		for _, member := range c.Managers {
			require.Equal(t, listConcentratorAddresses(member), joiner.Concentrators[member.Identity.Address])
		}
	})
}
