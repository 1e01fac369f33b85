package progress

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/async/wait"
	"github.com/quorate/quorate/internal/frontend/cli/app"
	"github.com/quorate/quorate/internal/frontend/cli/lists"
	"github.com/quorate/quorate/internal/frontend/cli/output"
)

// pausePollInterval is the time before each read of the pause, so that a short wait costs no read.
const pausePollInterval = time.Second

// awaitFirstScan returns current, the reached goal of a global service without slots, unless orchestration is paused. Such a
// service gets its slots only after the pause.
func awaitFirstScan(ctx context.Context, conn *app.Connection, current observation) (observation, error) {
	cluster, err := conn.GetCluster(ctx)
	if err == nil && cluster.OrchestrationPause != nil {
		current.done, current.remaining = false, 1
	}
	return current, err
}

// explainPause returns observers that name a pause of orchestration as the cause of their wait. It reads the cluster until
// the call of stop.
func explainPause(ctx context.Context, conn *app.Connection, observers []Observer) (explained []Observer, stop func()) {
	var pause atomic.Pointer[api.OrchestrationPause]
	ctx, cancel := context.WithCancel(ctx)
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for wait.Sleep(ctx, pausePollInterval) == nil {
			if cluster, err := conn.Client.GetCluster(ctx); err == nil {
				pause.Store(cluster.OrchestrationPause)
			}
		}
	}()
	explained = lists.Map(observers, func(observe Observer) Observer {
		return func(ctx context.Context) (observation, error) {
			current, err := observe(ctx)
			if paused := pause.Load(); paused != nil && !current.done {
				current.cause, current.isBlocked = "orchestration is "+output.DescribePause(paused), true
			}
			return current, err
		}
	})
	return explained, func() {
		cancel()
		<-stopped
	}
}
