package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// slowNetwork takes transferTime for each result, and holds up the later messages of its stream meanwhile.
type slowNetwork struct {
	transport.Network
	transferTime time.Duration
}

func (n slowNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return &slowStream{Stream: stream, transferTime: n.transferTime}, nil
}

type slowStream struct {
	transport.Stream
	transferTime    time.Duration
	incompleteBytes atomic.Int64
}

func (s *slowStream) GetIncompleteBytes() int64 { return s.incompleteBytes.Load() }

func (s *slowStream) Receive(message api.Message) error {
	err := s.Stream.Receive(message)
	if response := new(api.ClientResponse); err == nil && response.UnmarshalVT(api.Encode(message)) == nil && len(response.Read.GetResult()) > 0 {
		s.incompleteBytes.Store(1 << 20)
		time.Sleep(s.transferTime)
		s.incompleteBytes.Store(0)
	}
	return err
}

func TestReadWaitsForASlowTransferAndRequestsOneMoreCopy(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() {
			f.reportsReadHeights = true
			f.appendState("web")
		})
		network := slowNetwork{f.network, 4*DefaultReadyTimeout + 100*time.Millisecond}
		c, err := Dial(t.Context(), Config{Key: certificate.GenerateKey(), Trust: f.epoch.Trust}, link.WithNetwork[Option](network))
		require.NoError(t, err)
		defer c.Close()
		expectServices(t, c, "web")
		require.Equal(t, 2, f.countRequests(func(request *api.ClientRequest) bool { return request.Read != nil && !request.Read.DigestOnly }))
	})
}

func TestMissingResultAccusesNoManagerOfDisagreement(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.setFilter(func(request *api.ClientRequest, _ *api.ClientResponse) bool {
			return request.Read == nil || request.Read.DigestOnly
		}, 0, 1, 2, 3)
		_, err := f.dial().ListServices(t.Context(), "")
		require.ErrorContains(t, err, "no manager delivered the result")
		require.NotContains(t, err.Error(), errDigestDiffers.Error())
	})
}

func TestOneSlowSenderDoesNotPostponeTheRefusalOfARead(t *testing.T) {
	runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
		f.update(func() {
			f.reportsReadHeights = true
			f.appendState("web")
		})
		c, err := Dial(t.Context(), Config{Key: certificate.GenerateKey(), Trust: f.epoch.Trust}, link.WithNetwork[Option](f.network))
		require.NoError(t, err)
		defer c.Close()
		expectServices(t, c, "web")

		f.setFilter(func(*api.ClientRequest, *api.ClientResponse) bool { return false }, 0, 1, 2)
		endless := &slowStream{}
		endless.incompleteBytes.Store(1 << 20)
		current := c.getEpoch()
		c.mutex.Lock()
		current.progress[0] = endless
		c.mutex.Unlock()
		startedAt := time.Now()
		_, err = c.ListServices(t.Context(), "")
		require.ErrorIs(t, err, ErrRefused)
		require.LessOrEqual(t, time.Since(startedAt), 2*DefaultReadyTimeout)
	})
}
