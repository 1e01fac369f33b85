package concentrator_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// cutConnection drops all data, and its own Close, while isCut is set.
type cutConnection struct {
	net.Conn
	isCut *atomic.Bool
}

func (c cutConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.isCut.Load() {
			return count, err
		}
	}
}

func (c cutConnection) Write(data []byte) (int, error) {
	if c.isCut.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c cutConnection) Close() error {
	if c.isCut.Load() {
		return c.SetDeadline(time.Now())
	}
	return c.Conn.Close()
}

// withholdingNetwork is that of a manager that sends its workers nothing after the greeting.
type withholdingNetwork struct{ transport.Network }

func (n withholdingNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		if channel == transport.ChannelWorker {
			stream = withholdingStream{stream}
		}
		handler(ctx, channel, stream)
	})
}

type withholdingStream struct{ transport.Stream }

func (s withholdingStream) Send(message api.Message) {
	if _, isResponse := message.(*workerpb.WorkerResponse); !isResponse {
		s.Stream.Send(message)
	}
}

// concentratorFailure is what happens to the concentrator that serves all workers.
type concentratorFailure struct {
	isKilled, losesTrunk, losesWorkers bool
	// maxOutage is how long a worker may lack its lease.
	maxOutage time.Duration
}

// Each failure has a test of its own, because the race detector runs virtual time on one thread for each process.
func TestKilledConcentratorEvictsNoWorker(t *testing.T) {
	checkFailureBesideAFaultyManager(t, concentratorFailure{isKilled: true})
}

func TestFrozenConcentratorEvictsNoWorker(t *testing.T) {
	checkFailureBesideAFaultyManager(t, concentratorFailure{losesTrunk: true, losesWorkers: true})
}

func TestConcentratorCutOffFromItsManagerEvictsNoWorker(t *testing.T) {
	checkFailureBesideAFaultyManager(t, concentratorFailure{losesTrunk: true, maxOutage: 25 * time.Second})
}

func TestConcentratorCutOffFromItsWorkersEvictsNoWorker(t *testing.T) {
	checkFailureBesideAFaultyManager(t, concentratorFailure{losesWorkers: true, maxOutage: time.Second})
}

func checkFailureBesideAFaultyManager(t *testing.T, failure concentratorFailure) {
	t.Parallel()
	const workerCount, faultyIndex = 6, 2
	for concentratorCount := 1; concentratorCount <= 2; concentratorCount++ {
		t.Run(fmt.Sprintf("one of %d", concentratorCount), func(t *testing.T) {
			t.Parallel()
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				var isTrunkCut, areWorkersCut atomic.Bool
				var changeCount atomic.Int64
				c := start(testcluster.Options{
					Workers: workerCount, Concentrators: concentratorCount,
					WrapConcentrated: func(connection net.Conn, isTrunk bool) net.Conn {
						return cutConnection{connection, map[bool]*atomic.Bool{true: &isTrunkCut, false: &areWorkersCut}[isTrunk]}
					},
					ConfigureManager: func(index int, config *manager.Config) {
						if index != faultyIndex {
							config.OnCommit = func(commit manager.Commit) { changeCount.Add(int64(len(commit.Effects.TaskChanges))) }
							return
						}
						config.Network, config.Concentrators = withholdingNetwork{config.Network}, nil
						config.EditReport = func(report *statepb.Report) { report.UnresponsiveWorkers = []uint32{0, 1, 2, 3, 4, 5} }
					},
				})
				owner := c.Managers[0]
				failed := owner.Concentrators[0]
				for _, other := range owner.Concentrators[1:] {
					other.Stop()
					c.WaitUntil(func(context.Context) error {
						return lo.Validate(failed.CountWorkers() == workerCount, "not all workers have moved to the first concentrator")
					})
					require.NoError(t, other.Start())
				}
				deployService(c, 2*workerCount, &api.TaskSpec{})
				time.Sleep(15 * time.Second)
				require.Equal(t, workerCount, failed.CountWorkers())

				changeCount.Store(0)
				isTrunkCut.Store(failure.losesTrunk)
				areWorkersCut.Store(failure.losesWorkers)
				if failure.isKilled {
					failed.Stop()
				}
				const pollInterval = 250 * time.Millisecond
				outages := make([]time.Duration, workerCount)
				for range 75 * time.Second / pollInterval {
					time.Sleep(pollInterval)
					for index, worker := range c.Workers {
						if worker.CheckReady() != nil {
							outages[index] += pollInterval
						}
					}
					workers, err := c.Client.ListWorkers(t.Context())
					require.NoError(t, err)
					for _, worker := range workers {
						require.False(t, worker.Down, "worker %s is down", worker.Spec.Name)
					}
				}
				require.Zero(t, changeCount.Load(), "task changes")
				for _, outage := range outages {
					require.LessOrEqual(t, outage, failure.maxOutage)
				}
				deployService(c, 3*workerCount, &api.TaskSpec{})
				isTrunkCut.Store(false)
				areWorkersCut.Store(false)
			})
		})
	}
}
