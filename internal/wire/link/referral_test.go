package link_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

const concentratorAddress = "concentrator:1"

// referralFixture is manager 0 with one concentrator, and a worker. The other managers are down.
type referralFixture struct {
	linktest.Network
	concentratorKey certificate.PublicKey
	// epoch is the one in which the concentrator greets, and stream its newest stream.
	epoch  atomic.Pointer[linktest.Epoch]
	stream atomic.Pointer[link.ServerStream]
	// bindingKey, if set, signs the concentrator's connections.
	bindingKey atomic.Pointer[certificate.PrivateKey]

	concentratorDialCount atomic.Int64
	// concentratedEpoch is that of the worker's open stream to the concentrator, or 0.
	concentratedEpoch atomic.Uint64
}

func (f *referralFixture) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	if address == concentratorAddress {
		f.concentratorDialCount.Add(1)
	}
	return f.Network.Dial(ctx, address, channel, key)
}

func waitForEnd(stream transport.Stream) error { return stream.Receive(&api.ClientRequest{}) }

func (f *referralFixture) startManager(epoch *linktest.Epoch, concentrators ...*streampb.Concentrator) {
	f.Listen(epoch.GetAddress(0), epoch.SigningKeys[0].Public(), func(connection transport.Stream) {
		_ = link.ServeEpochs(connection, func(stream *link.ServerStream) error {
			err := stream.AcceptOrRefer(epoch.Trust, epoch.SigningKeys[0], concentrators, func() error { return nil })
			if err != nil {
				return err
			}
			return waitForEnd(stream)
		})
	})
}

func (f *referralFixture) serveAsConcentrator(stream *link.ServerStream) error {
	trust := f.epoch.Load().Trust
	err := stream.AcceptWith(trust, func(_ *streampb.Hello, welcome *streampb.Welcome) error {
		exported, err := stream.ExportChannelBinding()
		if key := f.bindingKey.Load(); key != nil {
			welcome.KeyBinding = link.SignKeyBinding(trust.Current(), key, exported)
		}
		return err
	})
	if err != nil {
		return err
	}
	f.stream.Store(stream)
	return waitForEnd(stream)
}

func runReferralTest(t *testing.T, test func(*testing.T, *referralFixture, *linktest.Epoch)) {
	synctest.Test(t, func(t *testing.T) {
		f, epoch, workerKey := &referralFixture{concentratorKey: certificate.GenerateKey().Public()}, linktest.NewEpoch(t), certificate.GenerateKey()
		f.epoch.Store(epoch)
		f.startManager(epoch, &streampb.Concentrator{Address: concentratorAddress, Key: f.concentratorKey[:]})
		f.Listen(concentratorAddress, f.concentratorKey, func(connection transport.Stream) { _ = link.ServeEpochs(connection, f.serveAsConcentrator) })
		var worker sync.WaitGroup
		t.Cleanup(worker.Wait)
		worker.Go(func() {
			link.Maintain(t.Context(), link.Config{
				Network: f, Channel: transport.ChannelWorker, GetKey: func() *certificate.PrivateKey { return workerKey }, Trust: epoch.Trust,
				Serve: func(_ context.Context, managers *certificate.Managers, _ int, stream transport.Stream) {
					if stream.PeerKey() == f.concentratorKey {
						f.concentratedEpoch.Store(managers.Epoch())
						defer f.concentratedEpoch.Store(0)
					}
					_ = waitForEnd(stream)
				},
			})
		})
		time.Sleep(time.Second)
		require.EqualValues(t, 1, f.concentratedEpoch.Load())
		test(t, f, epoch)
	})
}

func TestWorkerLeavesAConcentratorThatIsNoLongerNamedWithinAnHour(t *testing.T) {
	runReferralTest(t, func(t *testing.T, f *referralFixture, epoch *linktest.Epoch) {
		f.startManager(epoch)
		// Neither a restart of the stream nor a new connection extends the referral.
		time.Sleep(10 * time.Minute)
		f.stream.Load().EndEpoch(epoch.Trust)
		time.Sleep(10 * time.Minute)
		require.EqualValues(t, 1, f.concentratorDialCount.Load())
		f.stream.Load().Close()
		time.Sleep(9 * time.Minute)
		require.EqualValues(t, 1, f.concentratedEpoch.Load())
		time.Sleep(31 * time.Minute)
		require.Zero(t, f.concentratedEpoch.Load())
	})
}

func TestConcentratorNeedsItsManagersNewKeyInTheNextEpoch(t *testing.T) {
	for name, isNewKey := range map[string]bool{"new key": true, "old key": false} {
		t.Run(name, func(t *testing.T) {
			runReferralTest(t, func(t *testing.T, f *referralFixture, epoch *linktest.Epoch) {
				next := epoch.Replace(t, 3, 10)
				f.startManager(next)
				f.epoch.Store(next)
				f.bindingKey.Store(epoch.SigningKeys[0])
				var expectedEpoch uint64
				if isNewKey {
					f.bindingKey.Store(next.SigningKeys[0])
					expectedEpoch = 2
				}
				f.stream.Load().EndEpoch(next.Trust)
				time.Sleep(5 * time.Second)
				require.Equal(t, expectedEpoch, f.concentratedEpoch.Load())
				time.Sleep(2 * time.Minute)
				require.Zero(t, f.concentratedEpoch.Load())
				require.EqualValues(t, 1, f.concentratorDialCount.Load())
			})
		})
	}
}

func TestFailingDialsOfAReferralAreLimited(t *testing.T) {
	runReferralTest(t, func(t *testing.T, f *referralFixture, _ *linktest.Epoch) {
		const burstCount, interval, duration = 8, 5 * time.Second, 10 * time.Minute
		f.Listen(concentratorAddress, f.concentratorKey, nil)
		time.Sleep(duration)
		// The first dial has succeeded, and the last is waiting.
		require.InDelta(t, 2+burstCount+int(duration/interval), f.concentratorDialCount.Load(), 1)
	})
}
