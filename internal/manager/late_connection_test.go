package manager_test

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/manager"
	"github.com/quorate/quorate/internal/verify/inprocess"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/driver"
)

// backloggedNetwork serves no new stream of a worker while isBacklogged is set, as a manager with a backlog of handshakes.
type backloggedNetwork struct {
	transport.Network
	isBacklogged *atomic.Bool
}

func (n backloggedNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		for channel == transport.ChannelWorker && n.isBacklogged.Load() {
			if wait.Sleep(ctx, 100*time.Millisecond) != nil {
				return
			}
		}
		handler(ctx, channel, stream)
	})
}

// configureBacklog returns options under which new workers reach only managers 0 and 1 while isBacklogged is set, and
// each condition commits about 1 s late, as in a busy cluster.
func configureBacklog(isBacklogged *atomic.Bool) testcluster.Options {
	const reportLag = 4
	return testcluster.Options{ConfigureManager: func(index int, config *manager.Config) {
		if index >= 2 {
			config.Network = backloggedNetwork{config.Network, isBacklogged}
		}
		delayed := make([][]*statepb.WorkerCondition, reportLag)
		config.EditReport = func(report *statepb.Report) {
			delayed = append(delayed, report.WorkerConditions)
			report.WorkerConditions, delayed = delayed[0], delayed[1:]
		}
	}}
}

// slowPullDriver keeps each task unconfirmed for longer than a condition takes to commit.
type slowPullDriver struct{ inprocess.Driver }

func (slowPullDriver) GetTraits() driver.Traits { return driver.Traits{} }

func (slowPullDriver) Prepare(ctx context.Context, _ driver.Task) error {
	return wait.Sleep(ctx, 3*time.Second)
}

// The workers start at intervals, so at the end of the backlog they have lacked a lease for 0 to 8 s, and the managers'
// evidence of that is at every stage between a heartbeat and a commit.
func TestLeaseThatWasMissingBeforeADeployMovesNoTask(t *testing.T) {
	t.Parallel()
	const workerCount, startInterval = 16, 500 * time.Millisecond
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var isBacklogged atomic.Bool
		cluster := start(configureBacklog(&isBacklogged))
		isBacklogged.Store(true)
		for index, startedAt := 0, time.Now(); index < workerCount; index++ {
			time.Sleep(time.Until(startedAt.Add(time.Duration(index) * startInterval)))
			worker := cluster.AddWorker(inprocess.NewWorkerSpec(index, "north"))
			worker.Driver = slowPullDriver{worker.Driver}
			worker.Start()
		}
		isBacklogged.Store(false)
		waitForLeases(cluster)

		cluster.Apply(newDeployOperation(workerCount))
		waitForRunningTasks(cluster, workerCount)
		endedTasks, err := cluster.Client.ListPastTasks(t.Context(), "web", "", workerCount)
		require.NoError(t, err)
		require.Zero(t, len(endedTasks), "the number of tasks that were stopped")
	})
}

func TestTasksOfAWorkerThatNeverGetsALeaseStartElsewhere(t *testing.T) {
	t.Parallel()
	const workerCount = 4
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var isBacklogged atomic.Bool
		cluster := start(configureBacklog(&isBacklogged))
		for index := range workerCount - 1 {
			cluster.AddWorker(inprocess.NewWorkerSpec(index, "north"))
		}
		waitForLeases(cluster)
		isBacklogged.Store(true)
		isolated := cluster.AddWorker(inprocess.NewWorkerSpec(workerCount-1, "north"))

		cluster.Apply(newDeployOperation(workerCount))
		waitForRunningTasks(cluster, workerCount)
		require.Empty(t, isolated.Driver.ListRunning())
	})
}

func waitForRunningTasks(cluster *testcluster.Cluster, expectedCount int) {
	cluster.WaitUntil(func(context.Context) error {
		if runningCount := len(listRunningTasks(cluster)); runningCount != expectedCount {
			return fmt.Errorf("%d tasks run, expected %d", runningCount, expectedCount)
		}
		return nil
	})
}
