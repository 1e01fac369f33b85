package taskexec

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// Client is the operator's end of one session. Closing its tunnel ends it, and makes the worker kill the process.
type Client struct{ *connection }

// Connect runs the TLS handshake with whoever is at the other end of tunnel. clientKey is that of the grant.
func Connect(tunnel *Tunnel, clientKey *certificate.PrivateKey) (*Client, error) {
	secured, err := secureTunnel(tunnel, clientKey, func(t *Tunnel, config *tls.Config) *tls.Conn { return tls.Client(t, config) })
	if err != nil {
		return nil, err
	}
	return &Client{secured}, nil
}

// CheckPeer fails unless the tunnel is open, and its other end has proved the worker's key in grant.
func (c *Client) CheckPeer(grant *api.ExecGrant) error {
	if string(c.peerKey[:]) != string(grant.GetWorkerKey()) {
		return fmt.Errorf("the tunnel leads to key %s, which is not that of the task's worker", c.peerKey)
	}
	return context.Cause(c.tunnel.ctx)
}

// TerminalSize is in characters.
type TerminalSize = struct{ Rows, Columns uint16 }

// EncodeTerminalSize returns size as a message.
func EncodeTerminalSize(size TerminalSize) *workerpb.TerminalSize {
	return &workerpb.TerminalSize{Rows: uint32(size.Rows), Columns: uint32(size.Columns)}
}

// Streams holds the operator's side of a process or a connection.
type Streams struct {
	// Input may be nil. A read that blocks can outlast Client.Run.
	Input          io.Reader
	Stdout, Stderr io.Writer
	// Resizes, unless nil, delivers the new sizes of the terminal.
	Resizes <-chan TerminalSize
	// OnOutputEnd, unless nil, is called after the last write.
	OnOutputEnd func()
}

// Run sends request, whose receipt certifies grant, and copies streams until the worker sends the exit code.
func (c *Client) Run(grant *api.ExecGrant, request *workerpb.ExecRequest, streams Streams) (exitCode int, _ error) {
	defer c.Close()
	if err := c.CheckPeer(grant); err != nil {
		return 0, err
	}
	if err := c.sendMessage(request); err != nil {
		return 0, err
	}
	if streams.Input != nil {
		go c.sendInput(streams.Input)
	}
	if streams.Resizes != nil {
		go c.sendResizes(streams.Resizes)
	}
	for {
		output := &workerpb.ExecOutput{}
		if err := c.receiveMessage(output); err != nil {
			return 0, err
		}
		if err := errors.Join(writeData(streams.Stdout, output.Stdout), writeData(streams.Stderr, output.Stderr)); err != nil {
			return 0, err
		}
		switch {
		case output.Error != "":
			return 0, errors.New("the worker says " + link.QuoteRemoteText(output.Error))
		case output.ExitCode != nil:
			return int(*output.ExitCode), nil
		case output.IsEnd && streams.OnOutputEnd != nil:
			streams.OnOutputEnd()
		}
	}
}

// sendInput ends the session after a failed read, because the process must not take partial input for the whole.
func (c *Client) sendInput(input io.Reader) {
	writer := dataWriter{c.connection, func(data []byte) api.Message { return &workerpb.ExecInput{Data: data} }}
	if _, err := io.Copy(writer, input); err != nil {
		c.tunnel.cancel(fmt.Errorf("read the input: %w", err))
		return
	}
	// Run reports the failure of the connection.
	_ = c.sendMessage(&workerpb.ExecInput{IsEnd: true})
}

func (c *Client) sendResizes(sizes <-chan TerminalSize) {
	for {
		select {
		case size, isOpen := <-sizes:
			if !isOpen || c.sendMessage(&workerpb.ExecInput{Resize: EncodeTerminalSize(size)}) != nil {
				return
			}
		case <-c.tunnel.ctx.Done():
			return
		}
	}
}

func writeData(writer io.Writer, data []byte) (err error) {
	if len(data) > 0 && writer != nil {
		_, err = writer.Write(data)
	}
	return err
}

// Renew passes the receipt of a later grant to the worker. It does not block.
func (c *Client) Renew(receipt *api.Receipt) {
	c.tunnel.stream.Send(&workerpb.ExecChunk{Renewal: receipt})
}

// Close ends the session. It does not block.
func (c *Client) Close() { _ = c.tunnel.Close() }
