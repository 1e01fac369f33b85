// Package taskexec is the protocol by which an operator runs a process in a task, or connects to one of its ports, through an
// untrusted manager.
//
// The operator and the worker each open an Exec stream to the manager, which joins them (relay.go). The joined streams are a
// Tunnel (tunnel.go) for a TLS 1.3 connection between the worker's key and a key that the operator has generated for this purpose.
// A certified grant names both keys. The manager can therefore delay or end a session and see sizes, but cannot open, read, alter
// or replay one. client.go is the operator's end of that connection, and server.go the worker's.
package taskexec

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Tunnel is one end of two joined streams, as a connection without deadlines. It keeps receiving while nobody reads, so that it
// notices renewals and the end of the stream.
type Tunnel struct {
	stream transport.Stream
	// ctx ends with the stream, and its cause says why.
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex sync.Mutex
	// changed is signaled when data or an acknowledgement arrives, and when ctx ends.
	changed  sync.Cond
	received bytes.Buffer
	// consumedBytes have been read and not acknowledged, and unacknowledgedBytes have been written.
	consumedBytes, unacknowledgedBytes int
	renewal                            *api.Receipt
}

// ChargeFunc blocks until a rate limit covers cost bytes.
type ChargeFunc func(ctx context.Context, cost int) error

// DialTunnel opens an Exec stream to manager with key, and sends opening. The tunnel ends with ctx. charge, unless nil, is called for
// each chunk that arrives. The stream has no greeting, which saves a round trip: the manager's key implies the cluster and the epoch.
func DialTunnel(
	ctx context.Context, network transport.Network, key *certificate.PrivateKey, manager *api.Manager, opening *workerpb.ExecOpening, charge ChargeFunc,
) (*Tunnel, error) {
	dialCtx, cancel := context.WithTimeout(ctx, OpeningTimeout)
	defer cancel()
	stream, err := network.Dial(dialCtx, manager.Address, transport.ChannelExec, key)
	if err != nil {
		return nil, err
	}
	if peerKey := stream.PeerKey(); !bytes.Equal(peerKey[:], manager.SigningKey) {
		stream.Close()
		return nil, fmt.Errorf("the server has key %s, which is not this manager's current key", peerKey)
	}
	stream.Send(opening)
	return NewTunnel(ctx, stream, charge), nil
}

// NewTunnel is DialTunnel for a stream whose opening has been exchanged.
func NewTunnel(ctx context.Context, stream transport.Stream, charge ChargeFunc) *Tunnel {
	t := &Tunnel{stream: stream}
	t.changed.L = &t.mutex
	t.ctx, t.cancel = context.WithCancelCause(ctx)
	context.AfterFunc(t.ctx, func() {
		stream.Close()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.changed.Broadcast()
	})
	go func() { t.cancel(t.receiveChunks(charge)) }()
	return t
}

func (t *Tunnel) receiveChunks(charge ChargeFunc) error {
	for {
		chunk := &workerpb.ExecChunk{}
		size, err := link.ReceiveBounded(t.stream, chunk)
		switch {
		case err != nil:
			// The error must not match io.EOF, which a reader would take for a regular end.
			return errors.New("the connection to the relaying manager was lost: " + link.QuoteRemoteText(err.Error()))
		case chunk.Error != "":
			return errors.New("the relaying manager says " + link.QuoteRemoteText(chunk.Error))
		}
		if err = t.acceptChunk(chunk); err == nil && charge != nil {
			err = charge(t.ctx, max(size, MinChunkCost))
		}
		if err != nil {
			return err
		}
	}
}

func (t *Tunnel) acceptChunk(chunk *workerpb.ExecChunk) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.received.Len()+len(chunk.Data) > windowBytes || uint64(chunk.AcknowledgedBytes) > uint64(t.unacknowledgedBytes) {
		return errWindowViolated
	}
	t.received.Write(chunk.Data)
	t.unacknowledgedBytes -= int(chunk.AcknowledgedBytes)
	if chunk.Renewal != nil {
		t.renewal = chunk.Renewal
	}
	t.changed.Broadcast()
	return nil
}

var errWindowViolated = fmt.Errorf("a chunk violates the window of %d bytes", windowBytes)

// takeRenewal returns the newest renewal that has arrived since the last call, or nil.
func (t *Tunnel) takeRenewal() (renewal *api.Receipt) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	renewal, t.renewal = t.renewal, nil
	return renewal
}

// Read implements net.Conn. It returns the data that arrived before the end of the tunnel, and never io.EOF.
func (t *Tunnel) Read(buffer []byte) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.received.Len() == 0 {
		if t.ctx.Err() != nil {
			return 0, context.Cause(t.ctx)
		}
		t.changed.Wait()
	}
	count, _ := t.received.Read(buffer)
	if t.consumedBytes += count; t.consumedBytes >= acknowledgementBytes {
		t.stream.Send(&workerpb.ExecChunk{AcknowledgedBytes: uint32(t.consumedBytes)})
		t.consumedBytes = 0
	}
	return count, nil
}

// Write implements net.Conn. Calls must not overlap.
func (t *Tunnel) Write(data []byte) (written int, _ error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for written < len(data) {
		size := min(len(data)-written, maxDataBytes)
		for t.unacknowledgedBytes+size > windowBytes && t.ctx.Err() == nil {
			t.changed.Wait()
		}
		if t.ctx.Err() != nil {
			return written, context.Cause(t.ctx)
		}
		t.unacknowledgedBytes += size
		t.stream.Send(&workerpb.ExecChunk{Data: data[written : written+size]})
		written += size
	}
	return written, nil
}

// Close implements net.Conn. Data that has not been delivered may be lost.
func (t *Tunnel) Close() error {
	t.cancel(net.ErrClosed)
	return nil
}

// LocalAddr implements net.Conn.
func (t *Tunnel) LocalAddr() net.Addr { return &net.UnixAddr{Net: "exec"} }

// RemoteAddr implements net.Conn.
func (t *Tunnel) RemoteAddr() net.Addr { return t.LocalAddr() }

// SetDeadline implements net.Conn.
func (t *Tunnel) SetDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadDeadline implements net.Conn.
func (t *Tunnel) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline implements net.Conn.
func (t *Tunnel) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
