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
	go copyWithDelay(remote, proxy, roundTrip/2)
	go copyWithDelay(proxy, remote, roundTrip/2)
	return local, nil
}

// copyWithDelay closes destination when source ends.
func copyWithDelay(destination, source net.Conn, delay time.Duration) {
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
		// After an error, the copy in the other direction closes source.
		_, _ = destination.Write(next.content)
	}
}

// proxy listens on a manager's public address. It gives each connection a random round trip, so that honest
// managers lag behind each other and behind the faulty manager.
type proxy struct {
	listener net.Listener
	// backend is the address that the manager listens on.
	backend     string
	connections sync.Map
}

func startProxy(ctx context.Context, address, backend string, maxRoundTrip time.Duration) (*proxy, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, backend: backend}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forwardBytes(ctx, accepted, rand.N(maxRoundTrip+1))
		}
	}()
	return p, nil
}

func (p *proxy) forwardBytes(ctx context.Context, accepted net.Conn, roundTrip time.Duration) {
	defer accepted.Close()
	remote, err := new(net.Dialer).DialContext(ctx, "tcp", p.backend)
	if err != nil {
		return
	}
	p.connections.Store(accepted, nil)
	defer p.connections.Delete(accepted)
	go copyWithDelay(remote, accepted, roundTrip/2)
	copyWithDelay(accepted, remote, roundTrip/2)
}

// closeConnections closes each connection with the given probability.
func (p *proxy) closeConnections(probability float64) {
	for connection := range p.connections.Range {
		if rand.Float64() < probability {
			_ = connection.(net.Conn).Close()
		}
	}
}
