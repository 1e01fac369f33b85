package concentrator_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
)

// stalledConnection delays each write until the time in resumeAt.
type stalledConnection struct {
	net.Conn
	resumeAt *atomic.Pointer[time.Time]
}

func (c stalledConnection) Write(data []byte) (int, error) {
	time.Sleep(time.Until(*c.resumeAt.Load()))
	return c.Conn.Write(data)
}

// watchedConnection calls onClose in Close.
type watchedConnection struct {
	net.Conn
	onClose func()
}

func (c watchedConnection) Close() error {
	c.onClose()
	return c.Conn.Close()
}

// The concentrator sends nothing for long enough that its workers search for other paths. As in an overload, their dials time out.
func TestStalledConcentratorKeepsItsConnectionsAndItsTrunk(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const workerCount, stallDuration = 4, 4 * time.Second
		var resumeAt atomic.Pointer[time.Time]
		resumeAt.Store(new(time.Now()))
		var hasStalled atomic.Bool
		var trunkCount, closedCount atomic.Int64
		c := start(testcluster.Options{Workers: workerCount, Concentrators: 1, WrapConcentrated: func(connection net.Conn, isTrunk bool) net.Conn {
			if isTrunk {
				trunkCount.Add(1)
			}
			return stalledConnection{connection, &resumeAt}
		}})
		for _, worker := range c.Workers {
			worker.WrapDial = func(dial transport.DialFunc) transport.DialFunc {
				return func(ctx context.Context, address string) (net.Conn, error) {
					if hasStalled.Load() {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					connection, err := dial(ctx, address)
					if err != nil {
						return nil, err
					}
					return watchedConnection{connection, func() { closedCount.Add(1) }}, nil
				}
			}
			worker.Start()
		}
		time.Sleep(15 * time.Second)
		trunkCount.Store(0)
		closedCount.Store(0)
		hasStalled.Store(true)
		for range 3 {
			resumeAt.Store(new(time.Now().Add(stallDuration)))
			for range 100 {
				time.Sleep(100 * time.Millisecond)
				for index, worker := range c.Workers {
					require.NoError(t, worker.CheckReady(), "worker %d", index)
				}
			}
		}
		require.Zero(t, trunkCount.Load(), "new trunks")
		require.Zero(t, closedCount.Load(), "closed connections of workers")
	})
}

func TestSearchThatDataHasCancelledDoesNotMakeTheNextOneDialTheManager(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		var resumeAt atomic.Pointer[time.Time]
		resumeAt.Store(new(time.Now()))
		c := start(testcluster.Options{Workers: 1, Concentrators: 2, WrapConcentrated: func(connection net.Conn, _ bool) net.Conn {
			return stalledConnection{connection, &resumeAt}
		}})
		owner := c.Managers[0]
		var managerDialCount atomic.Int64
		c.Workers[0].WrapDial = func(dial transport.DialFunc) transport.DialFunc {
			return func(ctx context.Context, address string) (net.Conn, error) {
				if address == owner.Identity.Address {
					managerDialCount.Add(1)
				}
				if time.Now().Before(*resumeAt.Load()) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return dial(ctx, address)
			}
		}
		owner.Concentrators[1].Stop()
		c.Workers[0].Start()
		waitForWorkers(c, owner, 1)
		require.NoError(t, owner.Concentrators[1].Start())
		resumeAt.Store(new(time.Now().Add(4 * time.Second)))
		time.Sleep(10 * time.Second)

		managerDialCount.Store(0)
		owner.Concentrators[0].Stop()
		waitForWorkers(c, owner, 1)
		require.Zero(t, managerDialCount.Load())
	})
}
