package manager_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/lab/netem"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// addSendBuffer keeps the in-memory connections of dial, whose writes wait for a reader, from blocking a shared uplink.
func addSendBuffer(t *testing.T, dial transport.DialFunc) transport.DialFunc {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return new(netem.Uplink).WrapDial(func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			if err == nil {
				context.AfterFunc(t.Context(), func() { _ = connection.Close() })
			}
			return connection, err
		})(ctx, address)
	}
}

type bufferedListener struct {
	net.Listener
	t *testing.T
}

func (l bufferedListener) Accept() (net.Conn, error) {
	return addSendBuffer(l.t, func(context.Context, string) (net.Conn, error) { return l.Listener.Accept() })(l.t.Context(), "")
}

// The leader needs 24 s to send the block to its three peers.
func TestBlockThatOutlastsTheViewTimeoutCommits(t *testing.T) {
	const specBytes, linkBytesPerSecond, timeout = 64 << 10, 8 << 10, 2 * time.Minute
	t.Parallel()
	runVirtualSubtest(t, "deploy", func(t *testing.T, start testcluster.StartFunc) {
		var uplinks [certificate.ManagerCount]netem.Uplink
		// The virtual clock stops when the test ends, so the uplinks must have sent their queues by then.
		t.Cleanup(func() { time.Sleep(24 * time.Hour) })
		cluster := start(testcluster.Options{
			ConfigureManager: func(index int, config *manager.Config) {
				config.Listener = uplinks[index].WrapListener(bufferedListener{config.Listener, t})
			},
			WrapDial: func(index int, dial transport.DialFunc) transport.DialFunc {
				return uplinks[index].WrapDial(addSendBuffer(t, dial))
			},
		})
		operation := newDeployOperation(0)
		cluster.Apply(operation)
		for index := range uplinks {
			uplinks[index].SetRate(linkBytesPerSecond)
		}
		operation.GetDeployService().Spec.Task.Env = []string{"DATA=" + strings.Repeat("x", specBytes)}
		// The order of goroutines may let one command commit, so all of several must.
		var violation error
		for count := 0; count < 5 && violation == nil; count++ {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			violation = cluster.Client.Execute(ctx, operation).Err
			cancel()
		}
		knownissue.ExpectFailure(t, "HALT-17", violation)
	})
}
