package link_test

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// concentratedManager is manager 0 with the largest number of concentrators, whose dials time out while areSilent is set.
type concentratedManager struct {
	linktest.Network
	areSilent atomic.Bool
	// streamAddresses receives the address at which each stream has been accepted.
	streamAddresses                  chan string
	silentDialCount, servedDialCount atomic.Int32
}

func (m *concentratedManager) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if strings.HasPrefix(address, "concentrator") && m.areSilent.Load() {
		m.silentDialCount.Add(1)
		<-ctx.Done()
		return nil, ctx.Err()
	}
	if strings.HasPrefix(address, "concentrator") {
		m.servedDialCount.Add(1)
	}
	return m.Network.Dial(ctx, address, channel, key)
}

func (m *concentratedManager) serveEpoch(epoch *linktest.Epoch, concentratorCount int) {
	concentrators := lo.Times(concentratorCount, func(index int) string { return fmt.Sprint("concentrator", index, ":1") })
	for _, address := range append([]string{epoch.GetAddress(0)}, concentrators...) {
		m.Listen(address, epoch.SigningKeys[0].Public(), func(stream transport.Stream) {
			hello := &streampb.Hello{}
			if stream.Receive(hello) != nil {
				return
			}
			isReferral := address == epoch.GetAddress(0) && concentratorCount > 0 && !hello.HasTriedConcentrators
			stream.Send(&streampb.Welcome{
				ConcentratorAddresses: concentrators, IsReferral: isReferral, Reconfigurations: epoch.Trust.ListReconfigurationsSince(hello.Epoch),
			})
			if !isReferral && hello.Epoch == epoch.Trust.Current().Epoch() {
				m.streamAddresses <- address
			}
			_ = stream.Receive(hello)
		})
	}
}

func startWorkerLink(t *testing.T, epoch *linktest.Epoch, areSilent bool) *concentratedManager {
	m, key := &concentratedManager{streamAddresses: make(chan string, 16)}, certificate.GenerateKey()
	m.areSilent.Store(areSilent)
	m.serveEpoch(epoch, link.MaxConcentrators)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		link.Maintain(t.Context(), link.Config{
			Network: m, Channel: transport.ChannelWorker, Trust: epoch.Trust, GetKey: func() *certificate.PrivateKey { return key },
			Serve: func(_ context.Context, _ *certificate.Managers, _ int, stream transport.Stream) {
				_ = stream.Receive(&streampb.Welcome{})
			},
		})
	})
	return m
}

func TestWorkerKeepsItsFallbackUntilAConcentratorResponds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch, startedAt := linktest.NewEpoch(t), time.Now()
		m := startWorkerLink(t, epoch, true)
		require.Equal(t, epoch.GetAddress(0), <-m.streamAddresses)
		require.Equal(t, 2*time.Second, time.Since(startedAt))
		time.Sleep(10 * time.Minute)
		require.Empty(t, m.streamAddresses, "further streams")

		m.areSilent.Store(false)
		returnedAt := time.Now()
		require.Contains(t, <-m.streamAddresses, "concentrator")
		require.Less(t, time.Since(returnedAt), 130*time.Second)
	})
}

func TestWorkerForgetsTheConcentratorsOfAReplacedManager(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch := linktest.NewEpoch(t)
		m := startWorkerLink(t, epoch, false)
		<-m.streamAddresses
		next := epoch.Replace(t, 0, 7)
		m.areSilent.Store(true)
		m.serveEpoch(next, 0)
		m.Listen(next.GetAddress(1), next.SigningKeys[1].Public(), func(stream transport.Stream) { _ = link.Accept(stream, next.Trust, func() error { return nil }) })
		require.Equal(t, next.GetAddress(0), <-m.streamAddresses)
		require.Zero(t, m.silentDialCount.Load())
	})
}

func TestWorkerLeavesItsFallbackSoonAfterABriefOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		epoch := linktest.NewEpoch(t)
		m := startWorkerLink(t, epoch, true)
		require.Equal(t, epoch.GetAddress(0), <-m.streamAddresses)
		time.Sleep(10 * time.Second)
		m.areSilent.Store(false)
		returnedAt := time.Now()
		require.Contains(t, <-m.streamAddresses, "concentrator")
		require.Less(t, time.Since(returnedAt), 13*time.Second)
		require.EqualValues(t, 1, m.servedDialCount.Load(), "handshakes with concentrators")
	})
}
