package manager_test

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// deployOnSlowUplinks executes commandCount commands of specBytes, one after the other, and returns the first error.
func deployOnSlowUplinks(t *testing.T, start testcluster.StartFunc, linkBytesPerSecond, commandCount, specBytes int) (err error) {
	const timeout = 2 * time.Minute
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
	for count := 0; count < commandCount && err == nil; count++ {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		err = cluster.Client.Execute(ctx, operation).Err
		cancel()
	}
	return err
}

// The leader needs 6 s to send the block to its three peers.
func TestRepetitionsDoNotSaturateSlowUplinks(t *testing.T) {
	t.Parallel()
	runVirtualSubtest(t, "deploy", func(t *testing.T, start testcluster.StartFunc) {
		require.NoError(t, deployOnSlowUplinks(t, start, 32<<10, 5, 64<<10))
	})
}

// Without a backoff, an idle manager sends six times as much as its uplink carries.
func TestManagersBackOffOnUplinksBelowTheirIdleTraffic(t *testing.T) {
	t.Parallel()
	runVirtualSubtest(t, "deploy", func(t *testing.T, start testcluster.StartFunc) {
		const commandCount, meanLatencyLimit = 20, 3 * time.Second
		startedAt := time.Now()
		require.NoError(t, deployOnSlowUplinks(t, start, 12<<10, commandCount, 0))
		t.Logf("%d commands have taken %v", commandCount, time.Since(startedAt))
		require.Less(t, time.Since(startedAt), commandCount*meanLatencyLimit)
	})
}

// The leader needs 24 s. The order of goroutines decides which commands commit, so all of three runs must.
func TestBlockThatOutlastsTheViewTimeoutCommits(t *testing.T) {
	t.Parallel()
	var violation error
	for attempt := 0; attempt < 3 && violation == nil; attempt++ {
		runVirtualSubtest(t, "deploy", func(t *testing.T, start testcluster.StartFunc) {
			if violation = deployOnSlowUplinks(t, start, 8<<10, 100, 64<<10); violation != nil || attempt == 2 {
				knownissue.ExpectFailure(t, "HALT-17", violation)
			}
		})
	}
}
