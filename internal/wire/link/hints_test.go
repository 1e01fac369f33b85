package link_test

import (
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// interceptedNetwork fails each dial for which intercept returns an error.
type interceptedNetwork struct {
	transport.Network
	intercept func(ctx context.Context, address string) error
}

func (n interceptedNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if err := n.intercept(ctx, address); err != nil {
		return nil, err
	}
	return n.Network.Dial(ctx, address, channel, key)
}

// startLink completes config, and returns a channel that receives the manager index of each stream.
func startLink(t *testing.T, config link.Config) <-chan int {
	key, indexes := certificate.GenerateKey(), make(chan int, certificate.ManagerCount)
	config.Channel, config.GetKey = transport.ChannelWorker, func() *certificate.PrivateKey { return key }
	config.Serve = func(_ context.Context, _ *certificate.Managers, index int, stream transport.Stream) {
		indexes <- index
		_ = stream.Receive(&streampb.Welcome{})
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { link.Maintain(t.Context(), config) })
	return indexes
}

func TestWrongHintsDelayAWorkerOnlyBriefly(t *testing.T) {
	failAfter := func(delay time.Duration, err error) func(context.Context) error {
		return func(ctx context.Context) error { return lo.CoalesceOrEmpty(wait.Sleep(ctx, delay), err) }
	}
	for name, test := range map[string]struct {
		dialHint           func(context.Context) error
		minDelay, maxDelay time.Duration
	}{
		"refused":        {failAfter(0, io.ErrClosedPipe), 0, 0},
		"another server": {failAfter(0, nil), 0, 0},
		"closed at once": {failAfter(0, transport.ErrHandshakeDropped), 0, 0},
		"unreachable":    {failAfter(time.Hour, nil), 5 * time.Second, 5 * time.Second},
		"overloaded":     {failAfter(3500*time.Millisecond, transport.ErrHandshakeDropped), 20 * time.Second, 55 * time.Second},
	} {
		for _, hintCount := range []int{1, link.MaxConcentrators} {
			t.Run(name, func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					epoch, m, startedAt := linktest.NewEpoch(t), &concentratedManager{streamAddresses: make(chan string, 1)}, time.Now()
					m.serveEpoch(epoch, 2)
					hints := lo.Times(hintCount, func(index int) string { return "hint" + strings.Repeat("x", index) })
					for _, address := range hints {
						m.Listen(address, epoch.SigningKeys[1].Public(), func(stream transport.Stream) { _ = link.Accept(stream, epoch.Trust, func() error { return nil }) })
					}
					<-startLink(t, link.Config{
						Trust: epoch.Trust, Concentrators: link.ConcentratorHints{epoch.GetAddress(0): hints},
						Network: interceptedNetwork{m, func(ctx context.Context, address string) error {
							return lo.Ternary(strings.HasPrefix(address, "hint"), test.dialHint, failAfter(0, nil))(ctx)
						}},
					})
					require.WithinRange(t, time.Now(), startedAt.Add(test.minDelay), startedAt.Add(test.maxDelay))
				})
			})
		}
	}
}

func TestFrozenConcentratorsDoNotPostponeTheFallbackOfAWorkerWithTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch, m, startedAt := linktest.NewEpoch(t), &concentratedManager{streamAddresses: make(chan string, 1)}, time.Now()
		m.serveEpoch(epoch, 2)
		<-startLink(t, link.Config{
			Trust: epoch.Trust, HasTasks: true, Concentrators: link.ConcentratorHints{epoch.GetAddress(0): {"frozen:1", "frozen:2"}},
			Network: interceptedNetwork{m, func(ctx context.Context, address string) error {
				if !strings.HasPrefix(address, "frozen") {
					return nil
				}
				<-ctx.Done()
				return fmt.Errorf("%w: %w", transport.ErrHandshakeDropped, ctx.Err())
			}},
		})
		require.Equal(t, 5*time.Second, time.Since(startedAt))
	})
}

func TestWorkerKeepsHintsOnlyOfConcentratorsThatItReaches(t *testing.T) {
	for areSilent, expectedCount := range map[bool]int{false: 2, true: 0} {
		synctest.Test(t, func(t *testing.T) {
			epoch, m, hints := linktest.NewEpoch(t), &concentratedManager{streamAddresses: make(chan string, 1)}, link.ConcentratorHints{}
			m.areSilent.Store(areSilent)
			m.serveEpoch(epoch, 2)
			hints.Set(epoch.GetAddress(0), []string{"concentrator0:1"})
			<-startLink(t, link.Config{
				Network: m, Trust: epoch.Trust, Concentrators: hints, OnConcentrators: func(managerAddress string, addresses []string) { hints.Set(managerAddress, addresses) },
			})
			require.Len(t, hints[epoch.GetAddress(0)], expectedCount)
		})
	}
}

func TestFirstStreamAfterAPartitionEndsTheOtherBackoffs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch, network, healedAt := linktest.NewEpoch(t), &linktest.Network{}, time.Now().Add(time.Minute)
		serveEpoch(network, epoch)
		indexes := startLink(t, link.Config{Trust: epoch.Trust, Network: interceptedNetwork{network, func(context.Context, string) error {
			return lo.Ternary(time.Now().Before(healedAt), context.DeadlineExceeded, nil)
		}}})
		<-indexes
		firstStreamAt := time.Now()
		for range certificate.ManagerCount - 1 {
			<-indexes
		}
		require.Zero(t, time.Since(firstStreamAt))
		require.Less(t, time.Since(healedAt), 10*time.Second)
	})
}

func TestHintsShareAnEncodingWithTheTrustChain(t *testing.T) {
	epoch := linktest.NewEpoch(t)
	expected := link.ConcentratorHints{epoch.GetAddress(1): {"a:1", "b:1"}}
	encoded := lo.Assign(expected, link.ConcentratorHints{"replaced:1": {"c:1"}}).Encode(epoch.Trust.Current().Set().Managers)
	require.Empty(t, link.DecodeConcentratorHints(encoded[:len(encoded)-1]), "a damaged encoding")
	encoded = append(encoded, epoch.Trust.Encode()...)
	require.Equal(t, expected, link.DecodeConcentratorHints(encoded))
	trust, err := certificate.DecodeTrust(encoded)
	require.NoError(t, err)
	require.Equal(t, epoch.Trust.Encode(), trust.Encode())
}

// A concentrator that is killed closes its waiting connections, as one with a full queue does.
func TestClosedHandshakesDoNotPostponeTheFallbackOfAWorkerWithTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch, m, startedAt := linktest.NewEpoch(t), &concentratedManager{streamAddresses: make(chan string, 1)}, time.Now()
		m.serveEpoch(epoch, 2)
		<-startLink(t, link.Config{
			Trust: epoch.Trust, HasTasks: true, Concentrators: link.ConcentratorHints{epoch.GetAddress(0): {"killed:1", "killed:2"}},
			Network: interceptedNetwork{m, func(ctx context.Context, address string) error {
				if !strings.HasPrefix(address, "killed") {
					return nil
				}
				return lo.CoalesceOrEmpty(wait.Sleep(ctx, 2*time.Second), transport.ErrHandshakeDropped)
			}},
		})
		require.LessOrEqual(t, time.Since(startedAt), 5*time.Second)
	})
}
