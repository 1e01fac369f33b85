package client

import (
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/wire/link"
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
	knownissue.ExpectFailure(t, "CLIENT-98", lo.Validate(elapsed <= 2*DefaultReadyTimeout, "the read was refused after %v", elapsed))
}
