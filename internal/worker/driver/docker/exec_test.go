package docker

import (
	"net"
	"testing"

	"github.com/moby/moby/client"
	"github.com/stretchr/testify/require"
)

type halfClosableConnection struct {
	net.Conn
	isInputClosed bool
}

func (c *halfClosableConnection) CloseWrite() error {
	c.isInputClosed = true
	return nil
}

func TestEndOfInputReachesTheEngineOnlyWithoutATerminal(t *testing.T) {
	for _, hasTerminal := range []bool{false, true} {
		connection := &halfClosableConnection{}
		process := &execProcess{hasTerminal: hasTerminal, attached: client.HijackedResponse{Conn: connection}}
		require.NoError(t, process.CloseWrite())
		require.Equal(t, !hasTerminal, connection.isInputClosed, "hasTerminal is %t", hasTerminal)
	}
}
