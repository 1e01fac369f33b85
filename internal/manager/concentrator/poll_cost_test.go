package concentrator_test

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/trunk"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestManagerListsNoNetworksForAWorkerThatHasPolledBefore(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var readerCount, changeBytes atomic.Int64
		c := startReplicaCluster(start, func(update *workerpb.ReplicaUpdate, send func(api.Message)) {
			readerCount.Add(int64(len(update.Readers)))
			changeBytes.Add(int64(len(update.NetworkChanges)))
			send(update)
		}, directory.Selection{Scope: "front"})
		time.Sleep(streampb.HeartbeatInterval)
		c.isFaultActive.Store(true)
		c.checkChangesArrive(t)
		require.Zero(t, readerCount.Load())
		require.NotZero(t, changeBytes.Load())
	})
}

// writeCounter counts the writes of a connection, each of which is a packet.
type writeCounter struct {
	net.Conn
	count *atomic.Int64
}

func (c writeCounter) Write(data []byte) (int, error) {
	c.count.Add(1)
	return c.Conn.Write(data)
}

func TestPollsAndTheirUpdatesTravelWithHeartbeats(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const roundCount = 10
		var requestCount, responseCount atomic.Int64
		c := &replicaCluster{viewRecorder: &viewRecorder{selections: []directory.Selection{{Scope: "front"}}}}
		c.Cluster = start(testcluster.Options{Workers: 1, Concentrators: 1, WrapConcentrated: func(connection net.Conn, isTrunk bool) net.Conn {
			if isTrunk {
				// The reply to a heartbeat takes longer than the update, as it does on a network.
				return delayedConnection{connection}
			}
			return writeCounter{connection, &responseCount}
		}})
		c.Workers[0].Endpoints = c.viewRecorder
		c.Workers[0].WrapDial = func(dial transport.DialFunc) transport.DialFunc {
			return func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := dial(ctx, address)
				return writeCounter{connection, &requestCount}, err
			}
		}
		c.Workers[0].Start()
		c.deployOnNetworks("web", 1, nil, "front")
		c.waitForReplicas()
		time.Sleep(2 * streampb.HeartbeatInterval)

		requestCount.Store(0)
		responseCount.Store(0)
		// Each poll finds a change of the network, and the worker's assignment stays the same.
		for index := range roundCount * certificate.ManagerCount * 2 {
			c.deployOnNetworks("idle", 0, []string{"alias-" + string(rune('a'+index%26))}, "front")
			time.Sleep(streampb.HeartbeatInterval / certificate.ManagerCount / 2)
		}
		require.NotNil(t, (*c.view.Load())[directory.Selection{Scope: "front"}].FindNested("idle"))
		require.InDelta(t, roundCount*certificate.ManagerCount, requestCount.Load(), 8, "messages to all managers")
		require.InDelta(t, roundCount, responseCount.Load(), 2, "messages from one concentrator")
	})
}

type delayedConnection struct{ net.Conn }

func (c delayedConnection) Read(buffer []byte) (int, error) {
	defer time.Sleep(time.Millisecond)
	return c.Conn.Read(buffer)
}

// heartbeatRecorder measures the longest time between two heartbeats on the streams of a manager.
type heartbeatRecorder struct {
	mutex      sync.Mutex
	lastAt     time.Time
	longestGap time.Duration
}

func (r *heartbeatRecorder) takeLongestGap() (gap time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	gap, r.longestGap = max(r.longestGap, time.Since(r.lastAt)), 0
	return gap
}

type heartbeatInterceptor struct {
	*trunk.Stream
	recorder *heartbeatRecorder
}

func (i heartbeatInterceptor) EditMessage(encoded []byte) []byte {
	if request := new(workerpb.WorkerRequest); request.UnmarshalVT(encoded) == nil && request.Heartbeat != nil {
		r := i.recorder
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.longestGap, r.lastAt = max(r.longestGap, time.Since(r.lastAt)), time.Now()
	}
	return encoded
}

// slowConsumer takes delay for each poll.
type slowConsumer struct {
	*viewRecorder
	delay atomic.Int64
}

func (c *slowConsumer) ListSelections() []directory.Selection {
	time.Sleep(time.Duration(c.delay.Load()))
	return c.selections
}

func TestHeartbeatsDoNotWaitForPolls(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var recorders [certificate.ManagerCount]heartbeatRecorder
		c := &replicaCluster{viewRecorder: &viewRecorder{selections: []directory.Selection{{Scope: "front"}}}}
		c.Cluster = start(testcluster.Options{Workers: 1, Concentrators: 1, ConfigureManager: func(index int, config *manager.Config) {
			config.InterceptStream = func(stream *trunk.Stream) trunk.Interceptor { return heartbeatInterceptor{stream, &recorders[index]} }
		}})
		consumer := &slowConsumer{viewRecorder: c.viewRecorder}
		c.Workers[0].Endpoints = consumer
		c.Workers[0].Start()
		c.deployOnNetworks("web", 1, nil, "front")
		c.waitForReplicas()
		for index := range recorders {
			recorders[index].takeLongestGap()
		}
		for _, delay := range []time.Duration{0, 700 * time.Millisecond, 0, 8 * time.Second, 0} {
			consumer.delay.Store(int64(delay))
			time.Sleep(10 * time.Second)
			for index := range recorders {
				require.LessOrEqual(t, recorders[index].takeLongestGap(), streampb.HeartbeatInterval*11/10+5*time.Millisecond,
					"manager %d, while a poll takes %s", index, delay)
			}
		}
	})
}
