package transport

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
)

// stalledConnection returns each timeout stallDuration late, as in a process that is not scheduled.
type stalledConnection struct {
	net.Conn
	stallDuration time.Duration
}

func (c stalledConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err != nil {
		time.Sleep(c.stallDuration)
	}
	return count, err
}

func TestStalledProcessReadsAgainBeforeItGivesUpItsPeer(t *testing.T) {
	for name, test := range map[string]struct {
		stallDuration, dataDelay time.Duration
		expectedError            error
	}{
		"data during the stall": {2 * time.Second, 4 * time.Second, nil},
		"silent peer":           {2 * time.Second, time.Minute, os.ErrDeadlineExceeded},
		"no stall":              {0, 3100 * time.Millisecond, os.ErrDeadlineExceeded},
	} {
		synctest.Test(t, func(t *testing.T) {
			local, remote := net.Pipe()
			defer local.Close()
			defer time.AfterFunc(test.dataDelay, func() { _, _ = remote.Write([]byte{1}) }).Stop()
			_, err := newSocket(stalledConnection{local, test.stallDuration}, 3*time.Second).Read(make([]byte, 1))
			require.ErrorIs(t, err, test.expectedError, name)
		})
	}
}

func TestConnectionThatHasTimedOutIsReset(t *testing.T) {
	listener := listenOnLoopback(t)
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	silent := newSocket(dialed, time.Millisecond)
	_, err = silent.Read(make([]byte, 1))
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.NoError(t, silent.Close())
	_, err = accepted.Read(make([]byte, 1))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestServerKeepsASilentWorkerForTheHeartbeatTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		listener, key, silences := pipeListener{make(chan net.Conn), ctx.Done()}, certificate.GenerateKey(), make(chan time.Duration)
		go func() {
			_ = NewNetwork(nil).Serve(ctx, listener, func() *certificate.PrivateKey { return key }, func(_ context.Context, _ Channel, stream Stream) {
				_ = stream.Receive(&Encoded{})
				receivedAt := time.Now()
				_ = stream.Receive(&Encoded{})
				silences <- time.Since(receivedAt)
			})
		}()
		n := NewNetwork(listener.dial).(*network)
		n.limits.keepaliveInterval = time.Hour
		stream, err := n.Dial(ctx, "manager", ChannelWorker, key)
		require.NoError(t, err)
		defer stream.Close()
		stream.Send(&Encoded{Data: []byte{8, 1}})
		startDraining(stream)
		require.Equal(t, 10*time.Second, <-silences)
	})
}
