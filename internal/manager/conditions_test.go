package manager_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// distantConnection delivers its writes 30 ms late. Each manager sends to its peers on the connections that it dials.
type distantConnection struct {
	net.Conn
	lastWritten chan struct{}
}

func (c *distantConnection) Write(data []byte) (int, error) {
	previous, written, copied := c.lastWritten, make(chan struct{}), bytes.Clone(data)
	c.lastWritten = written
	time.AfterFunc(30*time.Millisecond, func() {
		defer close(written)
		if previous != nil {
			<-previous
		}
		_, _ = c.Conn.Write(copied)
	})
	return len(data), nil
}

// At this rate, 100,000 workers need 50 s.
func TestManagersApplyTwoThousandConditionsASecond(t *testing.T) {
	t.Parallel()
	const workerCount, minRate = 4000, 2000
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{WrapDial: func(_ int, dial transport.DialFunc) transport.DialFunc {
			return func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := dial(ctx, address)
				return &distantConnection{Conn: connection}, err
			}
		}})
		keys := lo.Times(workerCount, func(int) certificate.PublicKey { return certificate.GenerateKey().Public() })
		for operations := range slices.Chunk(lo.Map(keys, func(key certificate.PublicKey, index int) *api.Operation {
			spec := &api.WorkerSpec{Name: fmt.Sprint("w", index), Key: key[:], Region: "north", CpuMillis: 1000, MemoryMib: 1000, Runtime: api.Runtime_RUNTIME_CONTAINER}
			return &api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: spec}}}
		}), 500) {
			c.Apply(operations...)
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		for index, key := range keys {
			// The long address stands for the key of a store.
			agent := &workerpb.AgentDescription{
				CpuMillis: 2000, MemoryMib: 2000, Address: fmt.Sprintf("worker-%05d.rack-12.north.fleet.internal.example.com", index), Architecture: "amd64",
				Tunnel: &api.WorkerTunnel{PublicKey: key[:], Port: 51820},
			}
			for _, member := range c.Managers {
				require.NoError(t, member.GetWitness().BindAgent(key, agent, startedAt))
				require.NoError(t, member.GetWitness().RecordHeartbeat(key, 0, &workerpb.Heartbeat{}, startedAt))
			}
		}
		appliedCount := 0
		for appliedCount < workerCount && time.Since(startedAt) < workerCount*time.Second/minRate {
			time.Sleep(100 * time.Millisecond)
			appliedCount = 0
			for _, spec := range c.Managers[0].GetCommittedState().Fleet().ListWorkers() {
				appliedCount += lo.Ternary(spec.CpuMillis == 2000, 1, 0)
			}
		}
		t.Logf("%d conditions in %v", appliedCount, time.Since(startedAt))
		require.Equal(t, workerCount, appliedCount)
	})
}
