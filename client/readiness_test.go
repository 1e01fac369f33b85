package client

import (
	"context"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// announcingNetwork gives every handshake the readiness isReady.
type announcingNetwork struct {
	transport.Network
	isReady bool
}

type announcingStream struct {
	transport.Stream
	isReady bool
}

func (s announcingStream) HasAnnouncedReadiness() bool { return s.isReady }

func (n announcingNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	return announcingStream{stream, n.isReady}, err
}

func TestCommandIsSentBeforeTheThirdGreetingOnlyIfThatManagerAnnouncedReadiness(t *testing.T) {
	keepReadiness := func(*api.Readiness) {}
	for name, testCase := range map[string]struct {
		// thirdKeyIndex selects the key of the server at the third manager's address, which never greets. It is -1 for no server.
		thirdKeyIndex int
		isAnnounced   bool
		editReadiness func(*api.Readiness)
		expected      Status
	}{
		"announced":                   {2, true, keepReadiness, StatusApplied},
		"not announced":               {2, false, keepReadiness, StatusRefused},
		"no third manager":            {-1, true, keepReadiness, StatusRefused},
		"the key of another manager":  {0, true, keepReadiness, StatusRefused},
		"the key of a stopped one":    {3, true, keepReadiness, StatusRefused},
		"clocks differ":               {2, true, func(r *api.Readiness) { r.ClockMs += 2 * maxAgreeingClockSkewMs }, StatusRefused},
		"clock difference overflows":  {2, true, func(r *api.Readiness) { r.ClockMs = math.MinInt64 }, StatusRefused},
		"credits differ":              {2, true, func(r *api.Readiness) { r.Credits++ }, StatusRefused},
		"one of the two is not ready": {2, true, func(r *api.Readiness) { r.Ready = false }, StatusRefused},
	} {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				if f.stopManagers(2, 3); testCase.thirdKeyIndex >= 0 {
					f.network.Listen(f.epoch.GetAddress(2), f.epoch.SigningKeys[testCase.thirdKeyIndex].Public(), func(stream transport.Stream) {
						for stream.Receive(&streampb.Hello{}) == nil {
							continue
						}
					})
				}
				f.setFilter(func(_ *api.ClientRequest, response *api.ClientResponse) bool {
					if response.Readiness != nil {
						testCase.editReadiness(response.Readiness)
					}
					return true
				}, 0)
				c, err := Dial(t.Context(), Config{Key: certificate.GenerateKey(), Trust: f.epoch.Trust},
					link.WithNetwork[Option](announcingNetwork{f.network, testCase.isAnnounced}))
				require.NoError(t, err)
				defer c.Close()
				outcome := c.ScaleService(t.Context(), "web", 1)
				isSent := f.countRequests(func(request *api.ClientRequest) bool { return len(request.Commands) > 0 }) > 0
				if outcome.Status != testCase.expected || isSent != (testCase.expected == StatusApplied) {
					t.Errorf("the outcome is %s (%v) and sent is %t, expected %s", outcome.Status, outcome.Err, isSent, testCase.expected)
				}
			})
		})
	}
}
