package manager_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/lab/netem"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// leaseLossCounter is a log handler that counts the workers' warnings of a lost lease.
type leaseLossCounter struct{ count *atomic.Int64 }

func (leaseLossCounter) Enabled(context.Context, slog.Level) bool { return true }
func (c leaseLossCounter) WithAttrs([]slog.Attr) slog.Handler     { return c }
func (c leaseLossCounter) WithGroup(string) slog.Handler          { return c }
func (c leaseLossCounter) Handle(_ context.Context, record slog.Record) error {
	if strings.HasPrefix(record.Message, "lost the lease") {
		c.count.Add(1)
	}
	return nil
}

func waitForLeases(cluster *testcluster.Cluster) {
	for _, worker := range cluster.Workers {
		cluster.WaitUntil(func(context.Context) error { return worker.CheckReady() })
	}
}

func countDownWorkers(cluster *testcluster.Cluster) (count uint64) {
	cluster.WaitUntil(func(ctx context.Context) error {
		info, err := cluster.Client.GetCluster(ctx)
		count = info.GetFleet().GetDownWorkers()
		return err
	})
	return count
}

// Sent at once, the deploy's assignment updates would occupy each manager's link for 16 s, which exceeds the lease, the
// idle timeout of a stream and the heartbeat timeout.
// It takes minutes under the race detector.
//
//test:norace
func TestLargeDeployOnSlowLinksLosesNoLeaseAndMovesNoTask(t *testing.T) {
	t.Parallel()
	runVirtualSubtest(t, "scale", func(t *testing.T, start testcluster.StartFunc) { checkLargeDeployOnSlowLinks(t, start, true) })
	runVirtualSubtest(t, "deploy", func(t *testing.T, start testcluster.StartFunc) { checkLargeDeployOnSlowLinks(t, start, false) })
}

// With commitsSpecFirst, the blocks stay small and only assignment updates load the limited links.
func checkLargeDeployOnSlowLinks(t *testing.T, start testcluster.StartFunc, commitsSpecFirst bool) {
	const workerCount, specBytes, linkBytesPerSecond = 96, 64 << 10, 384 << 10
	var uplinks [certificate.ManagerCount]netem.Uplink
	var lostLeaseCount atomic.Int64
	// The virtual clock stops when the test ends, so the uplinks must have sent their queues by then.
	t.Cleanup(func() { time.Sleep(time.Minute) })
	cluster := start(testcluster.Options{
		Workers: workerCount, Logger: slog.New(leaseLossCounter{&lostLeaseCount}),
		ConfigureManager: func(index int, config *manager.Config) {
			config.Listener = uplinks[index].WrapListener(config.Listener)
		},
		WrapDial: func(index int, dial transport.DialFunc) transport.DialFunc { return uplinks[index].WrapDial(dial) },
	})
	operation := newDeployOperation(0)
	operation.GetDeployService().Spec.Task.Env = []string{"DATA=" + strings.Repeat("x", specBytes)}
	if commitsSpecFirst {
		cluster.Apply(operation)
	}
	waitForLeases(cluster)
	// A worker logs the loss of a lease only after a heartbeat at which it held one.
	time.Sleep(streampb.HeartbeatInterval)
	for index := range uplinks {
		uplinks[index].SetRate(linkBytesPerSecond)
	}

	if commitsSpecFirst {
		require.NoError(t, cluster.Client.ScaleService(t.Context(), "web", workerCount).Err)
	} else {
		operation.GetDeployService().Spec.Replicas = new(uint32(workerCount))
		require.NoError(t, cluster.Client.Execute(t.Context(), operation).Err)
	}
	deployedAt, maxDownCount := time.Now(), uint64(0)
	cluster.WaitUntil(func(context.Context) error {
		maxDownCount = max(maxDownCount, countDownWorkers(cluster))
		if runningCount := len(listRunningTasks(cluster)); runningCount < workerCount || time.Since(deployedAt) < streampb.HeartbeatTimeout+streampb.HeartbeatInterval {
			time.Sleep(200 * time.Millisecond)
			return fmt.Errorf("%d of %d tasks run; %d leases were lost and %d workers were down", runningCount, workerCount, lostLeaseCount.Load(), maxDownCount)
		}
		return nil
	})
	if lostLeaseCount.Load() != 0 || maxDownCount != 0 {
		t.Errorf("%d leases were lost and %d workers were down, expected none", lostLeaseCount.Load(), maxDownCount)
	}
	for _, worker := range cluster.Workers {
		if running := worker.Driver.ListRunning(); len(running) != 1 {
			t.Errorf("%s runs tasks %v, expected one", worker.Spec.Name, running)
		}
	}
}

// delayedReplyStream delays each heartbeat reply that carries no assignment update by the current value of delay.
type delayedReplyStream struct {
	transport.Stream
	delay   *atomic.Int64
	pending *sync.WaitGroup
}

func (s *delayedReplyStream) Send(message api.Message) {
	response, _ := message.(*workerpb.WorkerResponse)
	if response.GetHeartbeat() == nil || response.SizeVT() > (&workerpb.WorkerResponse{Heartbeat: response.Heartbeat}).SizeVT() {
		s.Stream.Send(message)
		return
	}
	s.pending.Go(func() {
		time.Sleep(time.Duration(s.delay.Load()))
		s.Stream.Send(message)
	})
}

// To a manager, the stopped worker is the same as a healthy one that cannot reconnect through the overloaded link.
func TestNoWorkerIsReportedUnresponsiveWhileRepliesAreLate(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var delay atomic.Int64
		var pending sync.WaitGroup
		t.Cleanup(pending.Wait)
		cluster := start(testcluster.Options{Workers: 4, WrapNetwork: func(_ int, network transport.Network) transport.Network {
			return hookedNetwork{network, func(stream transport.Stream) transport.Stream { return &delayedReplyStream{stream, &delay, &pending} }}
		}})
		waitForLeases(cluster)
		delay.Store(int64(streampb.HeartbeatInterval))
		cluster.Workers[0].Stop()
		time.Sleep(streampb.HeartbeatTimeout + 2*streampb.HeartbeatInterval)
		if downCount := countDownWorkers(cluster); downCount != 0 {
			t.Errorf("%d workers are down while replies are late, expected none", downCount)
		}
		delay.Store(0)
		cluster.WaitUntil(func(context.Context) error {
			if downCount := countDownWorkers(cluster); downCount != 1 {
				return fmt.Errorf("%d workers are down after the overload, expected the stopped one", downCount)
			}
			return nil
		})
	})
}
