package link_test

import (
	"context"
	"errors"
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

func waitForClose(stream transport.Stream) {
	for stream.Receive(&streampb.Hello{}) == nil {
		continue
	}
}

func serveEpoch(network *linktest.Network, epoch *linktest.Epoch) {
	for index, key := range epoch.SigningKeys {
		network.Listen(epoch.GetAddress(index), key.Public(), func(stream transport.Stream) {
			if link.Accept(stream, epoch.Trust, func() error { return nil }) == nil {
				waitForClose(stream)
			}
		})
	}
}

// observer runs Maintain until the test ends, and records what it does.
type observer struct {
	mutex      sync.Mutex
	openEpochs [certificate.ManagerCount]uint64
	savedEpoch uint64
	saveError  error
	lastErrors [certificate.ManagerCount]error
}

func startObserver(t *testing.T, network *linktest.Network, trust *certificate.Trust, saveError error) *observer {
	o := &observer{savedEpoch: trust.Current().Epoch(), saveError: saveError}
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		link.Maintain(t.Context(), link.Config{
			Network: network, GetKey: certificate.GenerateKey, Trust: trust,
			SaveTrust: func(trust *certificate.Trust) error {
				o.mutex.Lock()
				defer o.mutex.Unlock()
				if o.openEpochs != [4]uint64{} {
					t.Errorf("streams of epochs %v are open during SaveTrust", o.openEpochs)
				}
				if o.saveError == nil {
					o.savedEpoch = trust.Current().Epoch()
				}
				return o.saveError
			},
			Serve: func(_ context.Context, managers *certificate.Managers, index int, stream transport.Stream) {
				o.mutex.Lock()
				if o.openEpochs[index] = managers.Epoch(); managers.Epoch() != o.savedEpoch {
					t.Errorf("epoch %d is in use, but epoch %d is saved", managers.Epoch(), o.savedEpoch)
				}
				o.mutex.Unlock()
				waitForClose(stream)
				o.mutex.Lock()
				o.openEpochs[index] = 0
				o.mutex.Unlock()
			},
			OnError: func(index int, err error) {
				o.mutex.Lock()
				defer o.mutex.Unlock()
				o.lastErrors[index] = err
			},
		})
	})
	return o
}

func (o *observer) expectStreams(t *testing.T, expected [4]uint64) {
	t.Helper()
	time.Sleep(7 * time.Second)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.openEpochs != expected {
		t.Fatalf("open streams have epochs %v, expected %v; errors: %v", o.openEpochs, expected, o.lastErrors)
	}
}

func TestMaintainCatchesUpThroughThreeReplacements(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, pinned := &linktest.Network{}, linktest.NewEpoch(t)
		serveEpoch(network, pinned.Replace(t, 0, 1).Replace(t, 1, 2).Replace(t, 2, 3))
		startObserver(t, network, pinned.Trust, nil).expectStreams(t, [4]uint64{4, 4, 4, 4})
	})
}

func TestMaintainEndsOldStreamsAndSavesBeforeUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, first := &linktest.Network{}, linktest.NewEpoch(t)
		serveEpoch(network, first)
		o := startObserver(t, network, first.Trust, errors.New("disk full"))
		o.expectStreams(t, [4]uint64{1, 1, 1, 1})
		// The retired manager keeps its stream open.
		serveEpoch(network, first.Replace(t, 0, 1))
		o.expectStreams(t, [4]uint64{})
		o.mutex.Lock()
		o.saveError = nil
		o.mutex.Unlock()
		o.expectStreams(t, [4]uint64{2, 2, 2, 2})
	})
}

func TestMaintainRejectsFaultyManager(t *testing.T) {
	first := linktest.NewEpoch(t)
	genuine := first.Replace(t, 0, 1).Trust.ListReconfigurationsSince(1)[0]
	forge := func(change func(*api.Reconfiguration)) *streampb.Welcome {
		reconfiguration := genuine.CloneVT()
		change(reconfiguration)
		return &streampb.Welcome{Reconfigurations: []*api.Reconfiguration{reconfiguration}}
	}
	cases := map[string]struct {
		key           *certificate.PrivateKey
		welcome       *streampb.Welcome
		expectedError string
	}{
		"another manager's key": {first.SigningKeys[1], &streampb.Welcome{}, "not this manager's key"},
		"no message":            {first.SigningKeys[0], nil, "no message within"},
		"terminal escape":       {first.SigningKeys[0], &streampb.Welcome{Refusal: "\x1b[2J"}, `"\x1b[2J"`},
		"two signatures": {first.SigningKeys[0], forge(func(h *api.Reconfiguration) {
			h.Certificate.Signatures = h.Certificate.Signatures[:2]
		}), "2 distinct managers"},
		"substituted key": {first.SigningKeys[0], forge(func(h *api.Reconfiguration) {
			h.NextManagers.Managers[1].SigningKey = first.Trust.Current().Set().Managers[0].SigningKey
		}), "its checkpoint names"},
		"padding": {first.SigningKeys[0], forge(func(h *api.Reconfiguration) {
			h.Certificate.Signatures = append(h.Certificate.Signatures, &api.Signature{Signature: make([]byte, 1<<20)})
		}), "limit"},
		"too many fields": {first.SigningKeys[0], &streampb.Welcome{Reconfigurations: make([]*api.Reconfiguration, 200_000)}, "more than"},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				network := &linktest.Network{}
				serveEpoch(network, first)
				network.Listen(first.GetAddress(0), testCase.key.Public(), func(stream transport.Stream) {
					if testCase.welcome != nil {
						stream.Send(testCase.welcome)
					}
					waitForClose(stream)
				})
				o := startObserver(t, network, first.Trust, nil)
				o.expectStreams(t, [4]uint64{0, 1, 1, 1})
				o.mutex.Lock()
				defer o.mutex.Unlock()
				if err := o.lastErrors[0]; err == nil || !strings.Contains(err.Error(), testCase.expectedError) {
					t.Errorf("error is %v, expected %q", err, testCase.expectedError)
				}
			})
		})
	}
}

func TestAcceptServesReconfigurationsToRefusedDialers(t *testing.T) {
	first := linktest.NewEpoch(t)
	second := first.Replace(t, 0, 1)
	network := &linktest.Network{}
	network.Listen(second.GetAddress(1), second.SigningKeys[1].Public(), func(stream transport.Stream) {
		_ = link.Accept(stream, second.Trust, func() error { return errors.New("unknown key") })
	})
	dial := func(trust *certificate.Trust) error {
		_, err := link.Dial(t.Context(), network, transport.ChannelClient, certificate.GenerateKey(), trust, second.Trust.Current().Set().Managers[1])
		return err
	}
	if reconfiguration, ok := errors.AsType[*link.ReconfigurationError](dial(first.Trust)); !ok || reconfiguration.Trust.Current().Epoch() != 2 {
		t.Errorf("a dialer of epoch 1 got %v, expected the reconfiguration", reconfiguration)
	}
	for expected, trust := range map[string]*certificate.Trust{
		"unknown key":        second.Trust,
		"still in epoch 2":   second.Replace(t, 2, 2).Trust,
		"belongs to cluster": linktest.NewEpoch(t).Trust,
	} {
		if refusal, ok := errors.AsType[*link.RefusalError](dial(trust)); !ok || !strings.Contains(refusal.Reason, expected) {
			t.Errorf("refusal is %v, expected %q", refusal, expected)
		}
	}
}
