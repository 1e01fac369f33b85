package transport

import (
	"bytes"
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// pipeListener accepts the connections of its dial method.
type pipeListener struct {
	accepted chan net.Conn
	closed   <-chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.accepted:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (pipeListener) Close() error   { return nil }
func (pipeListener) Addr() net.Addr { return nil }

// dial returns a connection whose first write does not wait for the server, as on a socket.
func (l pipeListener) dial(context.Context, string) (net.Conn, error) {
	dialed, accepted := net.Pipe()
	return &dialedConnection{Conn: dialed, accepted: accepted, listener: l}, nil
}

type dialedConnection struct {
	net.Conn
	// accepted is the server's end, until the first write has passed it to listener.
	accepted net.Conn
	listener pipeListener
}

func (c *dialedConnection) Write(data []byte) (int, error) {
	if c.accepted == nil {
		return c.Conn.Write(data)
	}
	c.listener.accepted <- &bufferedConnection{c.accepted, bytes.Clone(data)}
	c.accepted = nil
	return len(data), nil
}

// slowIdentity takes signatureDelay for each signature.
type slowIdentity struct {
	key            *certificate.PrivateKey
	signatureCount atomic.Int64
}

const signatureDelay = 100 * time.Millisecond

func (i *slowIdentity) GetPublicKey() certificate.PublicKey { return i.key.Public() }

func (i *slowIdentity) SignHandshake(_ context.Context, transcriptHash []byte) ([]byte, error) {
	i.signatureCount.Add(1)
	time.Sleep(signatureDelay)
	return SignServerHandshake(i.key, transcriptHash)
}

// bufferedConnection has received firstWrite, even if the dialer has closed it since.
type bufferedConnection struct {
	net.Conn
	firstWrite []byte
}

func (c *bufferedConnection) Read(buffer []byte) (int, error) {
	if len(c.firstWrite) == 0 {
		return c.Conn.Read(buffer)
	}
	size := copy(buffer, c.firstWrite)
	c.firstWrite = c.firstWrite[size:]
	return size, nil
}

// Workers arrive much faster than the concentrator serves them, so its queue stays at the longest wait that it allows.
func TestOverloadedConcentratorServesOnlyWorkersThatStillWait(t *testing.T) {
	const workerCount, dialInterval = 400, 25 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		listener, identity := pipeListener{make(chan net.Conn), ctx.Done()}, &slowIdentity{key: certificate.GenerateKey()}
		n := NewNetwork(listener.dial).(*network)
		n.limits.maxPendingConnections, n.limits.startupDuration = 2, 0
		var connectedCount atomic.Int64
		var group sync.WaitGroup
		group.Go(func() {
			serveContext := WithConcentratorServer(ctx, 0, func(context.Context) (RemoteIdentity, error) { return identity, nil })
			_ = n.Serve(serveContext, listener, nil, func(context.Context, Channel, Stream) {})
		})
		for range workerCount {
			time.Sleep(dialInterval)
			group.Go(func() {
				if stream, err := n.Dial(WithConcentratorDial(ctx, 0), "concentrator", ChannelWorker, identity.key); err == nil {
					connectedCount.Add(1)
					stream.Close()
				}
			})
		}
		group.Wait()
		require.Less(t, connectedCount.Load(), int64(workerCount), "the concentrator was not overloaded")
		require.Equal(t, identity.signatureCount.Load(), connectedCount.Load())
	})
}
