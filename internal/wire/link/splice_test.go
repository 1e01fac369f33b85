package link_test

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/link/linktest"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

func startSplice(stream transport.Stream) (net.Conn, <-chan error) {
	local, remote := net.Pipe()
	result := make(chan error, 1)
	go func() { result <- link.Splice(stream, remote, func(int) error { return nil }) }()
	return local, result
}

func TestSpliceWaitsForASlowReaderAndDeliversEveryByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left, right := linktest.NewPipe(t.Context(), certificate.PublicKey{}, certificate.PublicKey{})
		sender, _ := startSplice(left)
		receiver, _ := startSplice(right)
		sent := make([]byte, 1<<20)
		_, _ = rand.Read(sent)
		go func() {
			_, _ = sender.Write(sent)
			_ = sender.Close()
		}()
		synctest.Wait()
		received, err := io.ReadAll(receiver)
		require.NoError(t, err)
		require.Equal(t, sent, received)
	})
}

func TestSpliceEndsAStreamThatIgnoresTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		left, right := linktest.NewPipe(t.Context(), certificate.PublicKey{}, certificate.PublicKey{})
		_, result := startSplice(right)
		for range 20 {
			left.Send(&streampb.ForwardChunk{Data: []byte{1}})
		}
		require.ErrorContains(t, <-result, "exceeded the window")
	})
}
