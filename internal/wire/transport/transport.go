// Package transport carries protobuf messages over mutually authenticated TLS 1.3.
//
// There is no certificate authority: a stream proves which Ed25519 key each end holds, and the layer above
// decides from certified state what that key may do.
package transport

import (
	"context"
	"net"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
)

// Channel names the protocol of a stream. Each starts with streampb.Hello and streampb.Welcome.
type Channel string

// The channels.
const (
	// ChannelPeer carries consensus messages and gossip between managers.
	ChannelPeer Channel = "Peer"
	// ChannelSync carries block and snapshot transfers, so that they never delay a vote.
	ChannelSync Channel = "Sync"
	// ChannelWorker carries workerpb.WorkerRequest and workerpb.WorkerResponse.
	ChannelWorker Channel = "Worker"
	// ChannelClient carries api.ClientRequest and api.ClientResponse.
	ChannelClient Channel = "Client"
	// ChannelSuccession carries one api.Succession from the manager, without a greeting.
	ChannelSuccession Channel = "Succession"
	// ChannelArchive carries statepb.SegmentRequest and statepb.SegmentResponse between managers.
	ChannelArchive Channel = "Archive"
	// ChannelForward carries a worker's connection to another manager, in streampb.ForwardChunk.
	ChannelForward Channel = "Forward"
	// ChannelExec carries workerpb.ExecOpening and then workerpb.ExecChunk, without a greeting. See package taskexec.
	ChannelExec Channel = "Exec"
	// ChannelTrunk carries the streams of many workers between a concentrator and its manager. See package trunk.
	ChannelTrunk Channel = "Trunk"
)

// Stream is an authenticated, bidirectional sequence of messages. They arrive in order, except that others overtake
// large blocks and bulk data (see getPriority). Implementations must be comparable.
type Stream interface {
	// Send encodes message and queues it. It never blocks, and is safe for concurrent use. If the peer falls
	// too far behind, the stream fails instead. After a failure Send does nothing, and Receive reports it.
	Send(message api.Message)
	// Receive blocks until it has decoded the next message into the zero-valued message. One goroutine calls it.
	Receive(message api.Message) error
	// PeerKey returns the key that the other end has proved to hold.
	PeerKey() certificate.PublicKey
	// ExportChannelBinding returns the tls-exporter value of RFC 9266, which only the two ends of this connection share.
	ExportChannelBinding() ([]byte, error)
	// Close ends the stream after a bounded attempt to deliver queued messages. It never blocks, unblocks
	// Receive, and may be called repeatedly.
	Close()
}

// Handler serves one accepted stream, which is closed when Handler returns or ctx ends. ctx also ends when the
// stream is closed or Receive fails. The first message is limited to 4 KiB and must be received within 10 s, so
// Handler authorizes the peer before its second Receive. A panic of Handler ends only its stream.
type Handler func(ctx context.Context, channel Channel, stream Stream)

// Network opens and accepts streams.
type Network interface {
	// Dial opens a stream with key as the identity. ctx bounds only the dial. The caller checks PeerKey.
	Dial(ctx context.Context, address string, channel Channel, key *certificate.PrivateKey) (Stream, error)
	// Serve accepts streams until ctx ends, then closes listener and waits for the handlers.
	// It calls getKey for the identity at each TLS handshake.
	Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler Handler) error
}

// ConnectionDialer is a Network that also opens connections without TLS, as the result of NewNetwork does.
type ConnectionDialer interface {
	DialConnection(ctx context.Context, address string) (net.Conn, error)
}

// DialFunc opens a TCP connection.
type DialFunc func(ctx context.Context, address string) (net.Conn, error)
