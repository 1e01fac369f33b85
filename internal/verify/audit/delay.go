package main

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"time"
)

// dialWithDelay returns a TCP connection that has the round trip roundTrip.
func dialWithDelay(ctx context.Context, address string, roundTrip time.Duration) (net.Conn, error) {
	remote, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	local, proxy := net.Pipe()
	go copyWithDelay(remote, proxy, roundTrip/2, func() {})
	go copyWithDelay(proxy, remote, roundTrip/2, func() {})
	return local, nil
}

// copyWithDelay calls waitForLink before each write, and closes destination when source ends.
func copyWithDelay(destination, source net.Conn, delay time.Duration, waitForLink func()) {
	type chunk struct {
		content []byte
		dueAt   time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		buffer := make([]byte, 64<<10)
		for {
			size, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:size]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		waitForLink()
		// After an error, the copy in the other direction closes source.
		_, _ = destination.Write(next.content)
	}
}

// proxy listens on a manager's public address, and applies the delays and partitions of topology to each connection.
type proxy struct {
	listener    net.Listener
	managerName string
	// backend is the address that the manager listens on.
	backend     string
	topology    *topology
	connections sync.Map
}

func startProxy(ctx context.Context, managerName, address, backend string, links *topology) (*proxy, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, managerName: managerName, backend: backend, topology: links}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forwardBytes(ctx, accepted)
		}
	}()
	return p, nil
}

func (p *proxy) forwardBytes(ctx context.Context, accepted net.Conn) {
	defer accepted.Close()
	remote, err := new(net.Dialer).DialContext(ctx, "tcp", p.backend)
	if err != nil {
		return
	}
	p.connections.Store(accepted, nil)
	defer p.connections.Delete(accepted)
	dialerName := p.topology.findDialer(accepted)
	inbound, outbound := link{from: dialerName, to: p.managerName}, link{from: p.managerName, to: dialerName}
	delay := p.topology.drawRoundTrip(inbound) / 2
	go copyWithDelay(remote, accepted, delay, func() { p.topology.waitForLink(inbound) })
	copyWithDelay(accepted, remote, delay, func() { p.topology.waitForLink(outbound) })
}

// closeConnections closes each connection with the given probability.
func (p *proxy) closeConnections(probability float64) {
	for connection := range p.connections.Range {
		if rand.Float64() < probability {
			_ = connection.(net.Conn).Close()
		}
	}
}
