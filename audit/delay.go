package main

import (
	"bytes"
	"context"
	"net"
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
