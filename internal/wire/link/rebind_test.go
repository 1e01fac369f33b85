package link_test

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

// rebindFixture is four managers that keep connections, and a dialer. Both ends send their stream's epoch
// repeatedly, and fail the test if they receive another.
type rebindFixture struct {
	t       *testing.T
	network linktest.Network

	mutex   sync.Mutex
	epochs  [certificate.ManagerCount]*linktest.Epoch
	streams [certificate.ManagerCount]*link.ServerStream
	// editMessage may replace what manager 1 sends on connection.
	editMessage func(connection transport.Stream, message api.Message) api.Message
	// closesOnCancel makes the dialer's Serve close the streams of managers 1 to 3 as soon as its context ends.
	closesOnCancel bool

	connectionCounts [certificate.ManagerCount]int
	openEpochs       [certificate.ManagerCount]uint64
	errorText        string
}

type editedStream struct {
	transport.Stream
	editMessage func(transport.Stream, api.Message) api.Message
}

func (s editedStream) Send(message api.Message) { s.Stream.Send(s.editMessage(s.Stream, message)) }

func (f *rebindFixture) update(change func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
}

func (f *rebindFixture) exchangeEpochs(stream transport.Stream, epoch uint64) error {
	for {
		// The delay lets a message leave after its stream has ended.
		time.AfterFunc(10*time.Millisecond, func() { stream.Send(&api.ClientRequest{Id: epoch}) })
		received := &api.ClientRequest{}
		if err := stream.Receive(received); err != nil {
			return err
		}
		if received.Id != epoch {
			f.t.Errorf("a stream of epoch %d has received a message of epoch %d", epoch, received.Id)
		}
	}
}

func (f *rebindFixture) startManager(index int, epoch *linktest.Epoch) {
	f.update(func() { f.epochs[index] = epoch })
	f.network.Listen(epoch.GetAddress(index), epoch.SigningKeys[index].Public(), func(connection transport.Stream) {
		f.update(func() { f.connectionCounts[index]++ })
		if index == 1 && f.editMessage != nil {
			connection = editedStream{connection, f.editMessage}
		}
		_ = link.ServeEpochs(connection, func(stream *link.ServerStream) error {
			var current *linktest.Epoch
			f.update(func() { current = f.epochs[index] })
			if err := stream.Accept(current.Trust, current.SigningKeys[index], func(*streampb.Hello, *streampb.Welcome) error { return nil }); err != nil {
				return err
			}
			f.update(func() { f.streams[index] = stream })
			return f.exchangeEpochs(stream, current.Trust.Current().Epoch())
		})
	})
}

func (f *rebindFixture) start(first *linktest.Epoch) {
	for index := range certificate.ManagerCount {
		f.startManager(index, first)
	}
	var group sync.WaitGroup
	f.t.Cleanup(group.Wait)
	key := certificate.GenerateKey()
	group.Go(func() {
		link.Maintain(f.t.Context(), link.Config{
			Network: &f.network, Channel: transport.ChannelWorker, GetKey: func() *certificate.PrivateKey { return key }, Trust: first.Trust,
			Serve: func(ctx context.Context, managers *certificate.Managers, index int, stream transport.Stream) {
				f.update(func() { f.openEpochs[index] = managers.Epoch() })
				if f.closesOnCancel && index > 0 {
					<-ctx.Done()
				} else {
					_ = f.exchangeEpochs(stream, managers.Epoch())
				}
				stream.Close()
				f.update(func() { f.openEpochs[index] = 0 })
			},
			OnError: func(_ int, err error) { f.update(func() { f.errorText += err.Error() + "\n" }) },
		})
	})
	f.expectStreams([4]uint64{1, 1, 1, 1})
}

func (f *rebindFixture) enterEpoch(next *linktest.Epoch, survivors ...int) {
	f.update(func() {
		for _, index := range survivors {
			f.epochs[index] = next
			f.streams[index].EndEpoch(next.Trust)
		}
	})
}

func (f *rebindFixture) expectStreams(expected [4]uint64) {
	f.t.Helper()
	time.Sleep(2 * time.Second)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.openEpochs != expected {
		f.t.Fatalf("open streams have epochs %v, expected %v; errors: %s", f.openEpochs, expected, f.errorText)
	}
}

func TestSurvivorsConnectionsLastThroughReconfigurationsForALimitedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, epoch := &rebindFixture{t: t}, linktest.NewEpoch(t)
		f.start(epoch)
		for number := uint64(2); number <= 3; number++ {
			epoch = epoch.Replace(t, 0, number)
			f.startManager(0, epoch)
			f.enterEpoch(epoch, 1)
			time.Sleep(100 * time.Millisecond)
			f.enterEpoch(epoch, 2, 3)
			f.expectStreams([4]uint64{number, number, number, number})
		}
		f.update(func() {
			if expected := [4]int{3, 1, 1, 1}; f.connectionCounts != expected || f.errorText != "" {
				t.Errorf("the managers accepted %v connections, expected %v; errors: %s", f.connectionCounts, expected, f.errorText)
			}
		})
		time.Sleep(2 * time.Minute)
		f.update(func() {
			if counts := f.connectionCounts; min(counts[1], counts[2], counts[3]) == 1 {
				t.Errorf("the managers accepted %v connections, expected a new one at each survivor", counts)
			}
		})
	})
}

func TestServeThatClosesItsStreamAtTheEndOfTheEpochKeepsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each reconfiguration is one race between Serve and the link. All fit into the lifetime of a kept connection.
		const lastEpoch = 25
		f, epoch := &rebindFixture{t: t, closesOnCancel: true}, linktest.NewEpoch(t)
		f.start(epoch)
		for number := uint64(2); number <= lastEpoch; number++ {
			epoch = epoch.Replace(t, 0, number)
			f.startManager(0, epoch)
			// The replaced manager is the first to send the reconfiguration.
			f.enterEpoch(epoch, 0)
			time.Sleep(100 * time.Millisecond)
			f.enterEpoch(epoch, 1, 2, 3)
			f.expectStreams([4]uint64{number, number, number, number})
		}
		f.update(func() {
			if expected := [4]int{lastEpoch, 1, 1, 1}; f.connectionCounts != expected {
				t.Errorf("the managers accepted %v connections, expected %v", f.connectionCounts, expected)
			}
		})
	})
}

func TestUnresponsiveSurvivorDoesNotKeepTheDialerInTheOldEpoch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, first := &rebindFixture{t: t}, linktest.NewEpoch(t)
		f.start(first)
		second := first.Replace(t, 0, 1)
		f.startManager(0, second)
		f.enterEpoch(second, 2, 3)
		f.expectStreams([4]uint64{2, 0, 2, 2})
	})
}

func TestKeptConnectionNeedsTheNewKeysSignatureOverItself(t *testing.T) {
	first := linktest.NewEpoch(t)
	second := first.Replace(t, 0, 1)
	scope := second.Trust.Current().Scope(certificate.DomainKeyBinding)
	for name, sign := range map[string]func(exported []byte) []byte{
		"no signature":          func([]byte) []byte { return nil },
		"the old key":           func(exported []byte) []byte { return first.SigningKeys[1].Sign(scope, exported) },
		"another manager's key": func(exported []byte) []byte { return second.SigningKeys[2].Sign(scope, exported) },
		"another connection":    func([]byte) []byte { return second.SigningKeys[1].Sign(scope, []byte("other")) },
		"another domain": func(exported []byte) []byte {
			return second.SigningKeys[1].Sign(second.Trust.Current().Scope(certificate.DomainReport), exported)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &rebindFixture{t: t, editMessage: func(connection transport.Stream, message api.Message) api.Message {
					if welcome, isWelcome := message.(*streampb.Welcome); isWelcome && welcome.KeyBinding != nil {
						exported, _ := connection.ExportChannelBinding()
						return &streampb.Welcome{KeyBinding: sign(exported)}
					}
					return message
				}}
				f.start(first)
				f.startManager(0, second)
				f.enterEpoch(second, 1, 2, 3)
				f.expectStreams([4]uint64{2, 0, 2, 2})
				f.update(func() {
					if !strings.Contains(f.errorText, "not bound to this manager's key in epoch 2") {
						t.Errorf("the errors do not name the binding: %s", f.errorText)
					}
				})
			})
		})
	}
}

func TestEpochEndWithoutAValidReconfigurationEndsOnlyItsOwnConnection(t *testing.T) {
	first := linktest.NewEpoch(t)
	forged := first.Replace(t, 0, 1).Trust.ListReconfigurationsSince(1)[0].CloneVT()
	forged.Certificate.Signatures = forged.Certificate.Signatures[:2]
	for _, reconfigurations := range [][]*api.Reconfiguration{nil, {forged}} {
		synctest.Test(t, func(t *testing.T) {
			f := &rebindFixture{t: t}
			f.start(first)
			f.update(func() { f.streams[1].Send(&streampb.EpochEnd{NextEpoch: 2, Reconfigurations: reconfigurations}) })
			f.expectStreams([4]uint64{1, 1, 1, 1})
			f.update(func() {
				if expected := [4]int{1, 2, 1, 1}; f.connectionCounts != expected {
					t.Errorf("the managers accepted %v connections, expected %v", f.connectionCounts, expected)
				}
			})
		})
	}
}
