package worker_test

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/directory"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker/network/discovery"
)

// directoryFault sends whatever a faulty manager sends instead of update.
type directoryFault func(update *workerpb.DirectoryUpdate, send func(*workerpb.DirectoryUpdate))

type faultyDirectoryNetwork struct {
	transport.Network
	fault directoryFault
}

func (n faultyDirectoryNetwork) Serve(ctx context.Context, listener net.Listener, getKey func() *certificate.PrivateKey, handler transport.Handler) error {
	return n.Network.Serve(ctx, listener, getKey, func(ctx context.Context, channel transport.Channel, stream transport.Stream) {
		handler(ctx, channel, &faultyDirectoryStream{stream, n.fault})
	})
}

type faultyDirectoryStream struct {
	transport.Stream
	fault directoryFault
}

func (s *faultyDirectoryStream) Send(message api.Message) {
	if response, _ := message.(*workerpb.WorkerResponse); response.GetDirectory() != nil {
		s.fault(response.Directory.CloneVT(), func(update *workerpb.DirectoryUpdate) { s.Stream.Send(&workerpb.WorkerResponse{Directory: update}) })
		return
	}
	s.Stream.Send(message)
}

// endpointCounter records the number of endpoints of the name "web" in each view.
type endpointCounter struct {
	selections []directory.Selection

	mutex  sync.Mutex
	counts []int
}

func (c *endpointCounter) ListSelections() []directory.Selection { return c.selections }
func (*endpointCounter) GetSelectionSignal() <-chan struct{}     { return nil }

// ApplyView records the lowest count of all selections.
func (c *endpointCounter) ApplyView(_ certificate.PublicKey, view discovery.View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.counts = append(c.counts, slices.Min(lo.Map(c.selections, func(selection directory.Selection, _ int) (count int) {
		for service := range view[selection].FindNested("web").ListLeaves() {
			count += service.Nested.Len()
		}
		return count
	})))
}

func (c *endpointCounter) listCounts() []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.counts)
}

func createDirectoryFaults() map[string]directoryFault {
	var first atomic.Pointer[workerpb.DirectoryUpdate]
	return map[string]directoryFault{
		"withholds": func(*workerpb.DirectoryUpdate, func(*workerpb.DirectoryUpdate)) {},
		"delays": func(update *workerpb.DirectoryUpdate, send func(*workerpb.DirectoryUpdate)) {
			time.AfterFunc(1500*time.Millisecond, func() { send(update) })
		},
		"repeats its first update": func(update *workerpb.DirectoryUpdate, send func(*workerpb.DirectoryUpdate)) {
			first.CompareAndSwap(nil, update)
			send(first.Load())
		},
		"omits proofs": func(update *workerpb.DirectoryUpdate, send func(*workerpb.DirectoryUpdate)) {
			update.Proofs = update.Proofs[1:]
			send(update)
		},
		"changes a proof": func(update *workerpb.DirectoryUpdate, send func(*workerpb.DirectoryUpdate)) {
			nodes := update.Proofs[0].Nodes
			nodes[len(nodes)/2] ^= 1
			send(update)
		},
	}
}

func TestFaultyManagerDelaysEndpointsByOnePollAtMost(t *testing.T) {
	// Two intervals of 500 ms with 10% of jitter, and the time in which the managers confirm the start of a task.
	const maxDelay = 1100*time.Millisecond + 100*time.Millisecond
	// With the aliases, updates are too large for a manager to send it at once.
	for _, aliasCount := range []int{0, 30} {
		for name, fault := range createDirectoryFaults() {
			if aliasCount > 0 && name != "withholds" {
				continue
			}
			t.Run(fmt.Sprintf("%s/%d aliases", name, aliasCount), func(t *testing.T) {
				testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
					var faultCount, largestSize atomic.Int64
					c := start(testcluster.Options{Workers: 1, WrapNetwork: func(index int, network transport.Network) transport.Network {
						if index != 1 {
							return network
						}
						return faultyDirectoryNetwork{network, func(update *workerpb.DirectoryUpdate, send func(*workerpb.DirectoryUpdate)) {
							faultCount.Add(1)
							largestSize.Store(max(largestSize.Load(), int64(update.SizeVT())))
							fault(update, send)
						}}
					}})
					consumer, task := &endpointCounter{}, &api.TaskSpec{Image: "nginx"}
					aliases := lo.Times(aliasCount, func(index int) string { return fmt.Sprint(strings.Repeat("a", 60), index) })
					for _, network := range lo.Times(8, func(index int) string { return fmt.Sprint("network-", index) }) {
						consumer.selections = append(consumer.selections, directory.Selection{Scope: network})
						task.Networks = append(task.Networks, &api.NetworkAttachment{Name: network, Aliases: aliases})
					}
					c.Workers[0].Endpoints = consumer
					c.Workers[0].Start()
					// The agent polls only under a lease.
					time.Sleep(5 * time.Second)

					// The polls have jitter, so the faulty manager may not have been the first to be asked after any of 8 changes.
					for replicas := 1; replicas <= 8 || faultCount.Load() == 0 && replicas <= 24; replicas++ {
						c.Apply(lo.Map([]string{"web", "db", "cache", "queue"}, func(service string, _ int) *api.Operation {
							spec := &api.ServiceSpec{Name: service, Replicas: new(uint32(replicas)), Task: task}
							return &api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: spec}}}
						})...)
						time.Sleep(maxDelay)
						require.Equal(t, replicas, lo.LastOrEmpty(consumer.listCounts()))
					}
					require.IsNonDecreasing(t, consumer.listCounts())
					require.NotZero(t, faultCount.Load(), "the faulty manager has had nothing to send")
					require.Equal(t, aliasCount > 0, largestSize.Load() > 32<<10)
				})
			})
		}
	}
}
