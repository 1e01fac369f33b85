package transport

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quic-go/quic-go"

	"github.com/quorate/quorate/certificate"
)

// This file holds the alternatives that are being compared on a lossy network. QUORATE_EXPERIMENT selects them, as a
// comma-separated list of NAME or NAME=NUMBER.

var experiments = strings.Split(os.Getenv("QUORATE_EXPERIMENT"), ",")

// HasExperiment reports whether the alternative called name is selected.
func HasExperiment(name string) bool { return slices.Contains(experiments, name) }

func getExperimentNumber(name string, defaultValue int) int {
	for _, experiment := range experiments {
		if text, found := strings.CutPrefix(experiment, name+"="); found {
			defaultValue, _ = strconv.Atoi(text)
		}
	}
	return defaultValue
}

var (
	laneCount   = getExperimentNumber("lanes", 24)
	fixedParity = getExperimentNumber("parity", -1)
	usesQUIC    = HasExperiment("quic-streams") || HasExperiment("quic-datagrams")
)

func applySocketExperiments(raw syscall.RawConn) {
	const tcpCongestion, tcpThinLinearTimeouts, tcpRTOMinMicroseconds, tcpDelayedACKMaxMicroseconds = 13, 16, 45, 46
	_ = raw.Control(func(descriptor uintptr) {
		var err error
		if HasExperiment("bbr") {
			err = syscall.SetsockoptString(int(descriptor), syscall.IPPROTO_TCP, tcpCongestion, "bbr")
		}
		for option, value := range map[int]int{tcpThinLinearTimeouts: 1, tcpRTOMinMicroseconds: 20_000, tcpDelayedACKMaxMicroseconds: 20_000} {
			if err == nil && HasExperiment("short-timeouts") {
				err = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, option, value)
			}
		}
		if err != nil {
			panic(err)
		}
	})
}

// dialQUIC opens one QUIC connection in place of all lanes.
func dialQUIC(ctx context.Context, address string, key *certificate.PrivateKey, token laneToken) (*wire, error) {
	config, err := newClientTLSConfig([]string{"lane"}, key)
	if err != nil {
		return nil, err
	}
	connection, err := quic.DialAddr(ctx, address, config, &quic.Config{EnableDatagrams: true, InitialPacketSize: 1400})
	if err != nil {
		return nil, err
	}
	greeting, err := connection.OpenStream()
	if err != nil {
		return nil, err
	}
	_, _ = greeting.Write(token[:])
	_, err = greeting.Read(make([]byte, 1))
	return &wire{quic: connection}, err
}

// sendQUICShard sends a shard on its own stream, or a parity shard as a datagram. Parity shards are spaced, because
// QUIC would otherwise put the copies of a small message into one packet.
func sendQUICShard(connection *quic.Conn, header shardHeader, shard []byte) {
	message := header.appendFrame(nil, shard)[frameHeaderSize:]
	parityNumber := header.index - header.dataCount + 1
	send := func() {
		if parityNumber > 0 && HasExperiment("quic-datagrams") {
			_ = connection.SendDatagram(message)
		} else if stream, err := connection.OpenUniStreamSync(connection.Context()); err == nil {
			_, _ = stream.Write(message)
			_ = stream.Close()
		}
	}
	if parityNumber > 0 {
		time.AfterFunc(time.Duration(parityNumber)*time.Millisecond, send)
	} else {
		send()
	}
}

func (s *server) serveQUIC(ctx context.Context, address net.Addr, getKey func() *certificate.PrivateKey) {
	listener, err := quic.ListenAddr(address.String(), newServerTLSConfig([]string{"lane"}, getKey),
		&quic.Config{EnableDatagrams: true, InitialPacketSize: 1400, MaxIncomingUniStreams: 4096})
	if err != nil {
		panic(err)
	}
	defer listener.Close()
	for {
		connection, err := listener.Accept(ctx)
		if err != nil {
			return
		}
		go s.readQUIC(ctx, connection)
	}
}

func (s *server) readQUIC(ctx context.Context, connection *quic.Conn) {
	greeting, err := connection.AcceptStream(ctx)
	if err != nil {
		return
	}
	var key laneKey
	key.peerKey, _ = getPeerKey(connection.ConnectionState().TLS)
	_, _ = io.ReadFull(greeting, key.token[:])
	found, ok := s.laneReaders.Load(key)
	for ; !ok; found, ok = s.laneReaders.Load(key) {
		time.Sleep(maxPollDelay)
	}
	reader := found.(*laneReader)
	_, _ = greeting.Write([]byte{0})
	go func() {
		for message, err := connection.ReceiveDatagram(reader.ctx); err == nil; message, err = connection.ReceiveDatagram(reader.ctx) {
			go func() { _ = reader.addShard(message) }()
		}
	}()
	for stream, err := connection.AcceptUniStream(reader.ctx); err == nil; stream, err = connection.AcceptUniStream(reader.ctx) {
		go func() {
			message, _ := io.ReadAll(stream)
			_ = reader.addShard(message)
		}()
	}
}
