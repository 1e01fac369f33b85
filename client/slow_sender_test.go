package client

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

func TestSlowSenderBesideASilentManagerDoesNotPostponeTheRefusalOfARead(t *testing.T) {
	var elapsed time.Duration
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() {
			f.reportsReadHeights = true
			f.appendState("web")
		})
		c, err := Dial(t.Context(), Config{Key: certificate.GenerateKey(), Trust: f.epoch.Trust}, link.WithNetwork[Option](f.network))
		require.NoError(t, err)
		defer c.Close()
		expectServices(t, c, "web")

		f.setFilter(func(*api.ClientRequest, *api.ClientResponse) bool { return false }, 0, 1)
		endless := &slowStream{}
		endless.incompleteBytes.Store(1 << 20)
		current := c.getEpoch()
		c.mutex.Lock()
		current.progress[0] = endless
		c.mutex.Unlock()
		startedAt := time.Now()
		_, err = c.ListServices(t.Context(), "")
		require.ErrorIs(t, err, ErrRefused)
		elapsed = time.Since(startedAt)
	})
	require.LessOrEqual(t, elapsed, 2*DefaultReadyTimeout)
}

// slowLinkNetwork is slowNetwork for the manager with slowAddress only.
type slowLinkNetwork struct {
	slowNetwork
	slowAddress string
}

func (n slowLinkNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if address == n.slowAddress {
		return n.slowNetwork.Dial(ctx, address, channel, key)
	}
	return n.Network.Dial(ctx, address, channel, key)
}

func TestReadBesideASilentManagerDoesNotWaitForTheLargeMessageOfAnHonestOne(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() {
			f.reportsReadHeights = true
			f.appendState("web")
		})
		f.setFilter(func(*api.ClientRequest, *api.ClientResponse) bool { return false }, 1)
		network := slowLinkNetwork{slowNetwork{f.network, time.Minute}, f.epoch.Trust.Current().Set().Managers[0].Address}
		c, err := Dial(t.Context(), Config{Key: certificate.GenerateKey(), Trust: f.epoch.Trust}, link.WithNetwork[Option](network))
		require.NoError(t, err)
		defer c.Close()
		time.Sleep(time.Second)
		c.preferredManager.Store(0)
		expectServices(t, c, "web")
		require.Equal(t, 1, c.countTransfers(c.getEpoch()), "the copy that the first read has abandoned")

		f.update(func() { f.appendState("api") })
		startedAt := time.Now()
		expectServices(t, c, "web", "api")
		require.Less(t, time.Since(startedAt), DefaultReadyTimeout)
	})
}
