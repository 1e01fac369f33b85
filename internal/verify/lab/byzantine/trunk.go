package byzantine

import (
	"context"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
)

// InterceptStream is the function of that name to give to the manager. The strategy then treats a worker behind a
// concentrator like one with its own connection.
func (l *Controller) InterceptStream(inner *trunk.Stream) trunk.Interceptor {
	wrapped := newStream(trunkSender{inner: inner}, l, transport.ChannelWorker)
	context.AfterFunc(wrapped.ctx, func() { l.assignmentUpdates.removeStream(wrapped) })
	return wrapped
}

// trunkSender is the sending half of a transport.Stream. The trunk delivers the input, through stream.EditMessage.
type trunkSender struct {
	// Stream is nil.
	transport.Stream
	inner *trunk.Stream
}

func (s trunkSender) PeerKey() certificate.PublicKey { return s.inner.PeerKey() }

func (s trunkSender) Send(message api.Message) { s.inner.Send(message) }

func (s trunkSender) Close() { s.inner.Close() }
