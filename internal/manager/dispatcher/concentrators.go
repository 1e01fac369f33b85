package dispatcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// ServeConcentrator handles the workers' streams on the trunk of one of Config.Concentrators, until the connection or the
// epoch ends. The concentrator keeps the workers' connections then, and opens their streams again on its next trunk.
func (d *Dispatcher) ServeConcentrator(ctx context.Context, connection transport.Stream) error {
	status, key := d.config.GetStatus(), connection.PeerKey()
	err := link.Accept(connection, status.Trust, func() error {
		isListed := func(listed *streampb.Concentrator) bool { return bytes.Equal(listed.Key, key[:]) }
		if !slices.ContainsFunc(d.config.Concentrators, isListed) {
			return fmt.Errorf("key %s is not that of one of this manager's concentrators", key)
		}
		d.waitForSnapshot(ctx)
		if d.config.States.GetLatest() == nil {
			return errors.New("the manager has not loaded its state yet")
		}
		return nil
	})
	if err != nil {
		return err
	}
	epoch := status.Trust.Current().Epoch()
	defer d.trunks.add(connection, epoch)()
	// CloseInvalidStreams may have run between the greeting and the registration.
	if d.config.GetStatus().Trust.Current().Epoch() != epoch {
		return errStreamOutdated
	}
	var sessions sync.WaitGroup
	defer sessions.Wait()
	return trunk.New(connection, d.resources.trunkBytes).Run(ctx, func(stream *trunk.Stream, opening *streampb.StreamOpening) trunk.Handler {
		// The end of the epoch closes the whole trunk.
		worker := &workerStream{stream: stream, epoch: epoch, endEpoch: func(*certificate.Trust) {}}
		sessions.Add(1)
		served := &concentratedWorker{session: d.newSession(ctx, worker), stream: stream, onClosed: sessions.Done}
		if d.config.InterceptStream != nil {
			served.interceptor = d.config.InterceptStream(stream)
			worker.stream = served.interceptor
		}
		welcome := &streampb.Welcome{}
		if len(opening.ChannelBinding) > 0 {
			welcome.KeyBinding = link.SignKeyBinding(status.Trust.Current(), status.Keys.Signing, opening.ChannelBinding)
		}
		served.startGreeting(welcome)
		return served
	})
}

// CountConcentrators returns the number of concentrators with an open trunk.
func (d *Dispatcher) CountConcentrators() int { return d.trunks.count() }

// trunkRegistry holds the newest trunk of each concentrator.
type trunkRegistry struct {
	mutex  sync.Mutex
	trunks map[certificate.PublicKey]registeredTrunk
}

type registeredTrunk struct {
	connection transport.Stream
	epoch      uint64
}

// add closes the concentrator's previous trunk.
func (r *trunkRegistry) add(connection transport.Stream, epoch uint64) (remove func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := connection.PeerKey()
	if previous, found := r.trunks[key]; found {
		previous.connection.Close()
	}
	if r.trunks == nil {
		r.trunks = map[certificate.PublicKey]registeredTrunk{}
	}
	r.trunks[key] = registeredTrunk{connection, epoch}
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.trunks[key].connection == connection {
			delete(r.trunks, key)
		}
	}
}

func (r *trunkRegistry) closeBefore(epoch uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, registered := range r.trunks {
		if registered.epoch < epoch {
			registered.connection.Close()
		}
	}
}

func (r *trunkRegistry) count() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.trunks)
}
