package transport

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"github.com/quorate/quorate/api"
)

const (
	grpcServiceName = "quorate.v1.Manager"
	// grpcWindowBytes lets a message of the largest size leave in one round trip.
	grpcWindowBytes = api.MaxMessageBytes
	// grpcUnauthorizedBytes is how much is read before the handler asks for a second message.
	grpcUnauthorizedBytes = 16 << 10
	grpcMaxHeaderBytes    = 4 << 10
)

// NewNetwork returns a Network with one bidirectional gRPC method for each Channel. A nil dial opens plain TCP
// connections; others must return connections that support read deadlines.
func NewNetwork(dial DialFunc) Network { return newNetwork(grpcProtocol{}, dial) }

// grpcProtocol hands established TLS connections to gRPC, which therefore runs without credentials of its own.
// Its read buffer is disabled because TLS has one.
type grpcProtocol struct{}

func (grpcProtocol) getALPN(Channel) string { return "h2" }

func (grpcProtocol) openWire(ctx context.Context, connection *tls.Conn, channel Channel) (wire, error) {
	wire := newGRPCWire(connection)
	wire.authorize()
	var dialed atomic.Bool
	client, err := grpc.NewClient("passthrough:///manager",
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) {
			if dialed.Swap(true) {
				return nil, net.ErrClosed
			}
			return grpcConnection{connection, wire}, nil
		}),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithReadBufferSize(0), grpc.WithMaxHeaderListSize(grpcMaxHeaderBytes),
		grpc.WithStaticStreamWindowSize(grpcWindowBytes), grpc.WithStaticConnWindowSize(grpcWindowBytes),
		grpc.WithDisableRetry(), grpc.WithDisableServiceConfig(), grpc.WithIdleTimeout(0),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(bufferCodec{}), grpc.MaxCallRecvMsgSize(api.MaxMessageBytes)))
	if err != nil {
		return nil, err
	}
	stop := context.AfterFunc(ctx, wire.abort)
	call, err := client.NewStream(context.Background(), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true},
		"/"+grpcServiceName+"/"+string(channel))
	if !stop() {
		err = ctx.Err()
	}
	if err != nil {
		return nil, errors.Join(err, client.Close())
	}
	wire.call, wire.endCall = call, func() { _ = call.CloseSend() }
	go func() {
		wire.runReader()
		wire.abort()
		_ = client.Close()
	}()
	return wire, nil
}

func (grpcProtocol) startAcceptor() (acceptFunc, func()) {
	server := grpc.NewServer(
		grpc.ReadBufferSize(0), grpc.MaxHeaderListSize(grpcMaxHeaderBytes), grpc.MaxConcurrentStreams(1),
		grpc.StaticStreamWindowSize(grpcWindowBytes), grpc.StaticConnWindowSize(grpcWindowBytes),
		grpc.ForceServerCodecV2(bufferCodec{}), grpc.MaxRecvMsgSize(api.MaxMessageBytes), grpc.WaitForHandlers(true))
	service := &grpc.ServiceDesc{ServiceName: grpcServiceName}
	for _, channel := range allChannels {
		service.Streams = append(service.Streams, grpc.StreamDesc{
			StreamName: string(channel), ClientStreams: true, ServerStreams: true,
			Handler: func(_ any, call grpc.ServerStream) error { return serveCall(call, channel) },
		})
	}
	server.RegisterService(service, nil)
	listener := &grpcListener{connections: make(chan net.Conn), closed: make(chan struct{})}
	var group sync.WaitGroup
	group.Go(func() { _ = server.Serve(listener) })
	accept := func(connection *tls.Conn) (wire, Channel, error) {
		wire := newGRPCWire(connection)
		listener.connections <- grpcConnection{connection, wire}
		select {
		case channel := <-wire.channel:
			return wire, channel, nil
		case <-wire.socket.closed:
			wire.interruptReads()
			return nil, "", net.ErrClosed
		}
	}
	return accept, func() {
		server.Stop()
		group.Wait()
	}
}

func serveCall(call grpc.ServerStream, channel Channel) error {
	remote, _ := peer.FromContext(call.Context())
	wire := remote.Addr.(grpcAddress).wire
	if wire.called.Swap(true) {
		return errors.New("a connection carries one stream")
	}
	ended := make(chan struct{})
	wire.call, wire.endCall = call, func() { close(ended) }
	wire.channel <- channel
	go wire.runReader()
	select {
	case <-ended:
	case <-wire.socket.closed:
	}
	return nil
}

type grpcWire struct {
	socket *socket
	call   interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	endCall func()
	called  atomic.Bool
	channel chan Channel

	// messages is closed after readFailure is set.
	messages    chan *buffer
	readFailure error
	// unauthorizedBytes is used only by gRPC's reading goroutine.
	unauthorizedBytes int

	authorized, interrupted      chan struct{}
	authorizeOnce, interruptOnce sync.Once
}

func newGRPCWire(connection *tls.Conn) *grpcWire {
	return &grpcWire{
		socket: connection.NetConn().(*socket), channel: make(chan Channel, 1), messages: make(chan *buffer),
		authorized: make(chan struct{}), interrupted: make(chan struct{}),
	}
}

// runReader exists because RecvMsg can be interrupted only by cancelling the call, which drops queued writes.
func (w *grpcWire) runReader() {
	defer close(w.messages)
	for {
		message := acquireBuffer()
		if w.readFailure = w.call.RecvMsg(message); w.readFailure != nil {
			return
		}
		select {
		case w.messages <- message:
		case <-w.interrupted:
		}
	}
}

func (w *grpcWire) writeFrames(frames *buffer) error {
	// gRPC keeps the bytes after SendMsg returns, so the buffer is not released.
	for rest := frames.data; len(rest) > 0; {
		end := frameHeaderSize + int(binary.BigEndian.Uint32(rest))
		if err := w.call.SendMsg(mem.SliceBuffer(rest[frameHeaderSize:end])); err != nil {
			return err
		}
		rest = rest[end:]
	}
	return nil
}

func (w *grpcWire) readMessage(maxBytes int) (*buffer, error) {
	if maxBytes > maxFirstMessageBytes {
		w.authorize()
	}
	select {
	case message, open := <-w.messages:
		if !open {
			return nil, w.readFailure
		}
		return message, checkMessageSize(uint64(len(message.data)), maxBytes)
	case <-w.interrupted:
		return nil, ErrClosed
	}
}

func (w *grpcWire) authorize()      { w.authorizeOnce.Do(func() { close(w.authorized) }) }
func (w *grpcWire) interruptReads() { w.interruptOnce.Do(func() { close(w.interrupted) }) }

func (w *grpcWire) finishWrites() {
	w.endCall()
	<-w.socket.closed
}

func (w *grpcWire) abort() { _ = w.socket.Close() }

// grpcConnection is the connection that gRPC sees. Its address leads a call back to the wire.
type grpcConnection struct {
	*tls.Conn
	wire *grpcWire
}

type grpcAddress struct {
	net.Addr
	wire *grpcWire
}

func (c grpcConnection) RemoteAddr() net.Addr { return grpcAddress{c.Conn.RemoteAddr(), c.wire} }

// Read stops at grpcUnauthorizedBytes until the stream is authorized, because gRPC reads a whole window ahead.
func (c grpcConnection) Read(buffer []byte) (int, error) {
	if c.wire.unauthorizedBytes > grpcUnauthorizedBytes {
		select {
		case <-c.wire.authorized:
			return c.Conn.Read(buffer)
		case <-c.wire.socket.closed:
			return 0, net.ErrClosed
		}
	}
	count, err := c.Conn.Read(buffer)
	c.wire.unauthorizedBytes += count
	return count, err
}

func (c grpcConnection) Close() error {
	c.wire.abort()
	return nil
}

type grpcListener struct {
	connections chan net.Conn
	closed      chan struct{}
	closeOnce   sync.Once
}

func (l *grpcListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *grpcListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *grpcListener) Addr() net.Addr { return &net.TCPAddr{} }

// bufferCodec passes encoded protobuf messages through.
type bufferCodec struct{}

func (bufferCodec) Name() string { return "proto" }

func (bufferCodec) Marshal(value any) (mem.BufferSlice, error) {
	return mem.BufferSlice{value.(mem.SliceBuffer)}, nil
}

func (bufferCodec) Unmarshal(data mem.BufferSlice, value any) error {
	message := value.(*buffer)
	for _, part := range data {
		message.data = append(message.data, part.ReadOnlyData()...)
	}
	return nil
}
