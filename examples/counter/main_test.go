package main

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// pipeListener accepts the connections in its channel, until that is closed.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	close       func()
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	l.close()
	return nil
}

func TestRequestAfterTheStopSignalOnAnAcceptedConnectionGetsItsResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		connections, result := make(chan net.Conn), make(chan error, 1)
		listener := pipeListener{connections: connections, close: sync.OnceFunc(func() { close(connections) })}
		ctx, sendStopSignal := context.WithCancel(t.Context())
		go func() { result <- serveConnections(ctx, listener, http.NotFoundHandler()) }()
		client, accepted := net.Pipe()
		connections <- accepted
		sendStopSignal()
		time.Sleep(3 * time.Second)
		require.Empty(t, result)

		_, err := io.WriteString(client, "GET / HTTP/1.1\r\nHost: counter\r\n\r\n")
		require.NoError(t, err)
		response, err := io.ReadAll(client)
		require.NoError(t, err)
		require.Contains(t, string(response), "404 Not Found")
		require.NoError(t, <-result)
	})
}
