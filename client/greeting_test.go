package client

import (
	"testing"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/transport"
)

func TestNewClientSendsAfterTwoGreetingsOnlyIfTheyAgreeAndAThirdIsDue(t *testing.T) {
	for name, testCase := range map[string]struct {
		hasThirdHandshake bool
		editReadiness     func(*api.Readiness)
		expected          Status
	}{
		"two agree":          {true, func(*api.Readiness) {}, StatusApplied},
		"no third handshake": {false, func(*api.Readiness) {}, StatusRefused},
		"clocks differ":      {true, func(r *api.Readiness) { r.ClockMs += 2 * maxAgreeingClockSkewMs }, StatusRefused},
		"credits differ":     {true, func(r *api.Readiness) { r.Credits++ }, StatusRefused},
		"one is not ready":   {true, func(r *api.Readiness) { r.Ready = false }, StatusRefused},
	} {
		t.Run(name, func(t *testing.T) {
			runFakeCluster(t, func(t *testing.T, f *fakeCluster) {
				if f.stopManagers(2, 3); testCase.hasThirdHandshake {
					f.network.Listen(f.epoch.GetAddress(2), f.epoch.SigningKeys[2].Public(), func(stream transport.Stream) {
						for stream.Receive(&api.Hello{}) == nil {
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
				outcome := f.dial().ScaleService(t.Context(), "web", 1)
				isSent := f.countRequests(func(request *api.ClientRequest) bool { return len(request.Commands) > 0 }) > 0
				if outcome.Status != testCase.expected || isSent != (testCase.expected == StatusApplied) {
					t.Errorf("the outcome is %s (%v) and sent is %t, expected %s", outcome.Status, outcome.Err, isSent, testCase.expected)
				}
			})
		})
	}
}
