package worker_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// runQueue is one processor on virtual time, which serves its callers in the order of their arrival.
type runQueue chan struct{}

func (q runQueue) runFor(duration time.Duration) {
	q <- struct{}{}
	time.Sleep(duration)
	<-q
}

// Write implements io.Writer. It waits for a turn on the processor, and discards data.
func (q runQueue) Write(data []byte) (int, error) {
	q.runFor(0)
	return len(data), nil
}

// queueInput returns a connection on which the input of connection waits for the processor.
func (q runQueue) queueInput(connection net.Conn) net.Conn {
	agentEnd, relayEnd := net.Pipe()
	go func() {
		defer relayEnd.Close()
		_, _ = io.Copy(io.MultiWriter(q, relayEnd), connection)
	}()
	go func() {
		defer connection.Close()
		_, _ = io.Copy(connection, relayEnd)
	}()
	return agentEnd
}

// costlyConsumer needs the processor for updateTime to apply a view.
type costlyConsumer struct {
	processor  runQueue
	updateTime *atomic.Int64
	// nameCount is the number of names in the last view.
	nameCount atomic.Int64
}

var overloadedNetwork = directory.Selection{Scope: "front"}

func (*costlyConsumer) ListSelections() []directory.Selection {
	return []directory.Selection{overloadedNetwork}
}

func (*costlyConsumer) GetSelectionSignal() <-chan struct{} { return nil }

func (c *costlyConsumer) ApplyView(_ certificate.PublicKey, view discovery.View) {
	c.processor.runFor(time.Duration(c.updateTime.Load()))
	c.nameCount.Store(int64(view[overloadedNetwork].Len()))
}

func TestAgentsThatLackCPUTimeKeepTheirLeasesAndHaveNoBacklog(t *testing.T) {
	// One update for each agent takes longer than a lease lasts.
	const workerCount, overloadedUpdateTime, changeInterval, changeCount = 12, 600 * time.Millisecond, 500 * time.Millisecond, 60
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := start(testcluster.Options{Workers: workerCount})
		processor, slots, updateTime := make(runQueue, 1), make(chan struct{}, 1), new(atomic.Int64)
		var consumers []*costlyConsumer
		for _, w := range c.Workers {
			consumer := &costlyConsumer{processor: processor, updateTime: updateTime}
			consumers, w.Endpoints, w.DirectorySlots = append(consumers, consumer), consumer, slots
			w.WrapDial = func(dial transport.DialFunc) transport.DialFunc {
				return func(ctx context.Context, address string) (net.Conn, error) {
					connection, err := dial(ctx, address)
					if err != nil {
						return nil, err
					}
					return processor.queueInput(connection), nil
				}
			}
			w.Start()
		}
		deployService := func(name string, replicas uint32) {
			task := &api.TaskSpec{Image: "nginx", Networks: []*api.NetworkAttachment{{Name: overloadedNetwork.Scope}}}
			spec := &api.ServiceSpec{Name: name, Replicas: &replicas, Task: task}
			c.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}})
		}
		deployService("web", workerCount)
		time.Sleep(5 * time.Second)

		updateTime.Store(int64(overloadedUpdateTime))
		defer updateTime.Store(0)
		for change := range changeCount {
			deployService(fmt.Sprint("service-", change), 0)
			time.Sleep(changeInterval)
			for index, w := range c.Workers {
				require.NoError(t, w.CheckReady(), "worker %d after %d changes", index, change)
				// A change waits for one turn of all agents until a poll, and for one more until its update is applied. The
				// update's own input waits for one other update.
				delay := time.Duration(int64(change+2)-consumers[index].nameCount.Load()) * changeInterval
				require.LessOrEqual(t, delay, 2*((workerCount+1)*overloadedUpdateTime+changeInterval), "the delay of worker %d", index)
			}
		}
		updateTime.Store(0)
		time.Sleep(overloadedUpdateTime + changeInterval*11/10)
		for index, consumer := range consumers {
			require.EqualValues(t, changeCount+1, consumer.nameCount.Load(), "the names of worker %d, one poll after the overload", index)
		}
	})
}
