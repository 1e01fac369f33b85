package dispatcher

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/samber/lo"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// Concentrator identifies a process that holds workers' connections for this manager.
type Concentrator struct {
	Key certificate.PublicKey
	// Address is the host:port that workers dial.
	Address string
}

// ServeConcentrator handles the workers' streams on the trunk of one of Config.Concentrators, until the connection or the
// epoch ends. The concentrator keeps the workers' connections then, and opens their streams again on its next trunk.
func (d *Dispatcher) ServeConcentrator(ctx context.Context, connection transport.Stream) error {
	status, key := d.config.GetStatus(), connection.PeerKey()
	err := link.Accept(connection, status.Trust, func() error {
		isListed := func(listed Concentrator) bool { return listed.Key == key }
		if !slices.ContainsFunc(d.config.Concentrators, isListed) {
			return fmt.Errorf("key %s %s", key, link.UnknownConcentratorReason)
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
	var sessions sync.WaitGroup
	defer sessions.Wait()
	defer d.trunks.add(connection, epoch)()
	// CloseInvalidStreams may have run between the greeting and the registration.
	if d.config.GetStatus().Trust.Current().Epoch() != epoch {
		return errStreamOutdated
	}
	accept := func(stream *trunk.Stream, opening *streampb.StreamOpening) trunk.Handler {
		if stream.PeerKey() == key {
			return d.startReplicaSource(ctx, stream, epoch, &sessions)
		}
		// The end of the epoch closes the whole trunk.
		worker := &workerStream{stream: stream, trunkStream: stream, epoch: epoch, endEpoch: func(*certificate.Trust) {}}
		sessions.Add(1)
		served := &concentratedWorker{session: d.newSession(ctx, worker), stream: stream, openSessions: &sessions}
		if d.config.InterceptStream != nil {
			served.interceptor = d.config.InterceptStream(stream)
			worker.stream = served.interceptor
		}
		welcome := &streampb.Welcome{ConcentratorAddresses: d.ListConcentratorAddresses()}
		if len(opening.ChannelBinding) > 0 {
			welcome.KeyBinding = link.SignKeyBinding(status.Trust.Current(), status.Keys.Signing, opening.ChannelBinding)
		}
		served.startGreeting(welcome)
		return served
	}
	signHandshake := func(transcriptHash []byte) ([]byte, error) {
		return transport.SignServerHandshake(status.Keys.Signing, transcriptHash)
	}
	return trunk.New(connection, d.resources.trunkBytes).Run(ctx, &trunk.Manager{Accept: accept, SignHandshake: signHandshake})
}

// ListConcentratorAddresses returns none below feature level 5, whose reports cannot say that a manager is degraded.
func (d *Dispatcher) ListConcentratorAddresses() []string {
	if !d.canUseConcentrators() {
		return nil
	}
	return lo.Map(d.config.Concentrators, func(listed Concentrator, _ int) string { return listed.Address })
}

func (d *Dispatcher) canUseConcentrators() bool {
	committed := d.config.States.GetLatest()
	return len(d.config.Concentrators) > 0 && committed != nil && !committed.State.IsBelowLevel5()
}

// referToConcentrators returns an error if the worker with key, which has sent hello on its own connection, must use a concentrator.
func (d *Dispatcher) referToConcentrators(key certificate.PublicKey, hello *streampb.Hello, welcome *streampb.Welcome) error {
	if !hello.SupportsConcentrators || !d.canUseConcentrators() {
		return nil
	}
	welcome.ConcentratorAddresses = d.ListConcentratorAddresses()
	if hello.HasTriedConcentrators {
		if d.directStreamCount.Load() < maxFallbackStreams {
			return nil
		}
		// Anyone can send a hello, and a degraded manager's witnesses evict nobody for missing it.
		if _, err := d.findWorker(key); err == nil {
			d.trunks.recordRefusedFallback()
		}
	}
	welcome.IsReferral = true
	return errors.New("the worker is referred to the concentrators")
}

// IsDegraded reports whether workers may miss this manager because a concentrator has failed.
func (d *Dispatcher) IsDegraded() bool { return d.canUseConcentrators() && d.trunks.isDegraded() }

// CountMissingConcentrators returns the number of Config.Concentrators without an open trunk.
func (d *Dispatcher) CountMissingConcentrators() int { return d.trunks.countMissing() }
