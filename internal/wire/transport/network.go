package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/fairshare"
	"github.com/quorate/quorate/internal/async/panics"
)

var allChannels = []Channel{ChannelPeer, ChannelSync, ChannelWorker, ChannelClient, ChannelSuccession, ChannelArchive, ChannelForward, ChannelExec, ChannelTrunk}

// ErrHandshakeDropped is the failure of a dial whose server has accepted the connection, and then closed it without a TLS alert or
// let the handshake time out. A server does that when too many handshakes wait, or its link is full of them.
var ErrHandshakeDropped = errors.New("the server did not complete the handshake")

// channelLane names a connection that is part of a Peer or Sync stream. No Handler sees it.
const channelLane Channel = "Lane"

// alpnPrefix starts every TLS application protocol, and holds the version of the frame format. The channel follows.
const alpnPrefix = "quorate/2/"

// listALPNs returns the application protocols of channels.
func listALPNs(channels ...Channel) (protocols []string) {
	for _, channel := range channels {
		protocols = append(protocols, alpnPrefix+string(channel))
	}
	return protocols
}

func getChannel(connection *tls.Conn) Channel {
	name, _, _ := strings.Cut(strings.TrimPrefix(connection.ConnectionState().NegotiatedProtocol, alpnPrefix), "+")
	return Channel(name)
}

// network implements Network, with one TCP connection for each stream.
type network struct {
	dial DialFunc
	// resolver is nil if the caller of NewNetwork has supplied dial.
	resolver *resolver
	limits   limits
}

// NewNetwork returns a Network that writes length-prefixed frames on TLS. A nil dial opens plain TCP connections;
// others must return connections that support read deadlines.
func NewNetwork(dial DialFunc) Network {
	if dial == nil {
		resolver := newResolver()
		return &network{dial: resolver.dial, resolver: resolver, limits: defaultLimits}
	}
	return &network{dial: dial, limits: defaultLimits}
}

func (n *network) Dial(ctx context.Context, address string, channel Channel, key *certificate.PrivateKey) (Stream, error) {
	opened, peerKey, err := n.dialWire(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	if hasSyncLanes(opened.connection) {
		return n.newSyncStream(opened, address, key, peerKey), nil
	}
	if channel != ChannelPeer {
		dialed := newStream(opened, peerKey, &n.limits, nil, nil)
		dialed.isExec = channel == ChannelExec
		return dialed, nil
	}
	streamContext, cancel := context.WithCancel(context.Background())
	dialed := newStream(opened, peerKey, &n.limits, nil, cancel)
	isBusy := func() bool { return true }
	go dialed.maintainLanes(streamContext, isBusy, func(ctx context.Context, token laneToken) (*wire, error) {
		return n.dialLane(ctx, address, key, laneKey{peerKey, token})
	})
	return dialed, nil
}

func (n *network) DialConnection(ctx context.Context, address string) (net.Conn, error) {
	return n.dial(ctx, address)
}

func (n *network) dialWire(ctx context.Context, address string, channel Channel, key *certificate.PrivateKey) (_ *wire, peerKey certificate.PublicKey, _ error) {
	ctx, cancel := context.WithTimeout(ctx, n.limits.handshakeTimeout)
	defer cancel()
	protocols, idleTimeout := listOfferedALPNs(channel), n.limits.idleTimeout
	if role, found := findConcentratorRole(ctx); found {
		protocols, idleTimeout = []string{role.protocol}, n.limits.keepaliveInterval+concentratorReplyTimeout
	}
	config, err := newClientTLSConfig(protocols, key)
	if err != nil {
		return nil, peerKey, err
	}
	raw, err := n.dial(ctx, address)
	if err != nil {
		return nil, peerKey, err
	}
	dialed := newSocket(raw, idleTimeout)
	dialed.configureTCP(channel)
	connection := tls.Client(dialed, config)
	if peerKey, err = runHandshake(ctx, connection); err != nil {
		_ = raw.Close()
		if errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE) ||
			errors.Is(err, context.DeadlineExceeded) || errors.Is(err, os.ErrDeadlineExceeded) {
			err = fmt.Errorf("%w: %w", ErrHandshakeDropped, err)
		}
		return nil, peerKey, fmt.Errorf("open %s stream to %s: %w", channel, address, err)
	}
	dialed.observeSilence(ctx, &n.limits)
	return newWire(connection, nil), peerKey, nil
}

func runHandshake(ctx context.Context, connection *tls.Conn) (certificate.PublicKey, error) {
	raw := connection.NetConn().(*socket)
	raw.isHandshaking = true
	defer func() { raw.isHandshaking = false }()
	if err := connection.HandshakeContext(ctx); err != nil {
		return certificate.PublicKey{}, fmt.Errorf("TLS handshake: %w", err)
	}
	return getPeerKey(connection.ConnectionState())
}

// server holds what the connections of one call of Serve share.
type server struct {
	limits   *limits
	config   *tls.Config
	handler  Handler
	throttle *handshakeThrottle
	// Nothing that clients and workers hold can displace the messages of managers.
	managerBytes, sharedBytes *fairshare.Quota[certificate.PublicKey]
	// laneReaders maps a laneKey to its *laneReader.
	laneReaders sync.Map
	// awaitedLanes maps the laneKey of a Sync stream to the chan *wire on which its writer waits for lanes.
	awaitedLanes sync.Map
}

func (n *network) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler Handler) error {
	monitor, _ := ctx.Value(monitorKey{}).(*fairshare.Monitor)
	managerLimits := fairshare.QuotaLimits{KeyLimit: n.limits.maxKeyBytes}
	sharedLimits := fairshare.QuotaLimits{Total: maxSharedBytes, KeyLimit: n.limits.maxKeyBytes, KeyReserve: keyReserveBytes}
	server := &server{
		limits: &n.limits, config: newServerTLSConfig(listALPNs(append(allChannels, channelLane)...), getKey), handler: handler,
		managerBytes: fairshare.NewQuota[certificate.PublicKey](monitor.NewResource("peer_message_bytes"), managerLimits),
		sharedBytes:  fairshare.NewQuota[certificate.PublicKey](monitor.NewResource("message_bytes"), sharedLimits),
		throttle:     newHandshakeThrottle(&n.limits, monitor),
	}
	server.config.NextProtos = append([]string{getSyncLanesALPN()}, server.config.NextProtos...)
	if role, found := findConcentratorRole(ctx); found {
		server.config, server.throttle = role.newServerTLSConfig(), newHandshakeThrottle(getConcentratorLimits(n.limits), monitor)
	}
	server.config.GetConfigForClient = server.admitHandshake
	admission := newAdmission(server.throttle.limits, monitor)
	defer admission.closeWaiting()

	enableReadinessAnnouncement(ctx, server.config)
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Go(func() {
		<-ctx.Done()
		_ = listener.Close()
	})
	group.Go(func() {
		admission.admitConnections(ctx, func(pending *pendingConnection) {
			group.Go(func() { server.serveConnection(ctx, pending) })
		})
	})
	for {
		raw, err := listener.Accept()
		switch {
		case err == nil:
			admission.queueConnection(newSocket(raw, n.limits.idleTimeout))
		case ctx.Err() != nil:
			return nil
		case isTemporary(err):
			time.Sleep(acceptRetryDelay)
		default:
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		}
	}
}

func isTemporary(err error) bool {
	var temporary interface{ Temporary() bool }
	return errors.As(err, &temporary) && temporary.Temporary()
}

func (s *server) serveConnection(ctx context.Context, pending *pendingConnection) {
	s.throttle.openCount.Add(1)
	defer s.throttle.openCount.Add(-1)
	raw, releaseSlot := pending.socket, pending.release
	defer releaseSlot()
	defer raw.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepOpen := context.AfterFunc(ctx, func() { _ = raw.Close() })
	// The handshake needs a deep stack. On its own goroutine, that stack is not kept for the life of the stream.
	connection := tls.Server(raw, s.config)
	var peerKey certificate.PublicKey
	var err error
	var handshake sync.WaitGroup
	handshake.Go(func() { peerKey, err = s.throttle.runHandshake(connection, pending) })
	handshake.Wait()
	if err != nil {
		return
	}
	channel := getChannel(connection)
	if channel == channelLane {
		s.acceptLane(newWire(connection, nil), peerKey, releaseSlot)
		return
	}
	keepOpen()
	budget := &streamBudget{quota: s.managerBytes, key: peerKey}
	if channel == ChannelClient || channel == ChannelWorker || channel == ChannelForward || channel == ChannelExec {
		budget.quota = s.sharedBytes
	}
	opened := newWire(connection, budget)
	raw.configureTCP(channel)
	if channel == ChannelPeer {
		opened.laneAnnouncements = rate.NewLimiter(rate.Every(laneCheckInterval), maxLaneAnnouncementBurst)
		opened.expectLanes = func(token laneToken) *laneReader { return s.expectLanes(ctx, laneKey{peerKey, token}) }
	}
	if channel == ChannelWorker {
		opened.source = newPooledReader(connection, raw)
		raw.idleTimeout = s.limits.workerIdleTimeout
		raw.enableBacklog()
	}
	accepted := newStream(opened, peerKey, s.limits, releaseSlot, cancel)
	accepted.isExec = channel == ChannelExec
	defer context.AfterFunc(ctx, accepted.Close)()
	if hasSyncLanes(connection) {
		go s.maintainSyncLanes(ctx, accepted)
	}
	s.callHandler(ctx, channel, accepted)
	accepted.Close()
	<-accepted.done
	opened.releaseReceivedBytes()
}

func (s *server) callHandler(ctx context.Context, channel Channel, accepted Stream) {
	defer panics.Recover(nil)
	s.handler(ctx, channel, accepted)
}
