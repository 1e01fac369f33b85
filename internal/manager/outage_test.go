package manager_test

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/streampb"
	"github.com/quorate/quorate/internal/wire/transport"
)

const (
	// outageDuration is long enough for every worker to appear unresponsive to a manager that receives nothing.
	outageDuration = streampb.HeartbeatTimeout + 2*time.Second
	// reconnectionDelay is long enough for an eviction, and far below the grace period of streampb.HeartbeatTimeout.
	reconnectionDelay = 2 * time.Second
)

// hangingStream delivers nothing in either direction while isHung is set, and keeps its connection open.
type hangingStream struct {
	transport.Stream
	isHung *atomic.Bool
}

func (s *hangingStream) Send(message api.Message) {
	if !s.isHung.Load() {
		s.Stream.Send(message)
	}
}

func (s *hangingStream) Receive(message api.Message) error {
	err := s.Stream.Receive(message)
	for err == nil && s.isHung.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return err
}

func TestManagerOutagesMarkNoWorkerDownAndMoveNoTask(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name          string
		hung, stopped []int
		// These workers reconnect after the managers have returned, when their last heartbeat is long past.
		stoppedWorkerCount int
	}{
		{name: "one hangs, so that each of its views is skipped", hung: []int{1}},
		{name: "all hang", hung: []int{0, 1, 2, 3}, stoppedWorkerCount: 1},
		// Late replies to running workers extend the heartbeat timeout, so only this case depends on the grace period.
		{name: "all hang while no worker runs", hung: []int{0, 1, 2, 3}, stoppedWorkerCount: 4},
		{name: "all restart", stopped: []int{0, 1, 2, 3}, stoppedWorkerCount: 1},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
				var isHung [certificate.ManagerCount]atomic.Bool
				cluster := start(testcluster.Options{Workers: 4, WrapNetwork: func(index int, network transport.Network) transport.Network {
					return hookedNetwork{network, func(stream transport.Stream) transport.Stream { return &hangingStream{stream, &isHung[index]} }}
				}})
				cluster.Apply(newDeployOperation(12))
				cluster.WaitForService("web", 12)
				before := listRunningTasks(cluster)

				for _, worker := range cluster.Workers[:testCase.stoppedWorkerCount] {
					worker.Stop()
				}
				for _, index := range testCase.hung {
					isHung[index].Store(true)
				}
				for _, index := range testCase.stopped {
					cluster.Managers[index].Stop()
				}
				time.Sleep(outageDuration)
				for _, index := range testCase.hung {
					isHung[index].Store(false)
				}
				for _, index := range testCase.stopped {
					cluster.Managers[index].Start()
				}
				waitForClusterTime(cluster, time.Now().Add(reconnectionDelay))
				for _, worker := range cluster.Workers[:max(1, testCase.stoppedWorkerCount)] {
					worker.Start()
				}
				for _, manager := range cluster.Managers {
					manager.WaitUntilReady()
				}
				waitForClusterTime(cluster, time.Now().Add(reconnectionDelay))

				result, _, err := cluster.Client.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_EVENTS})
				if err != nil || len(result.Events) == 0 {
					t.Fatalf("the audit trail is %v, with error %v", result, err)
				}
				for _, event := range result.Events {
					if event.Action == "worker.down" {
						t.Errorf("a worker was marked down: %v", event)
					}
				}
				if after := listRunningTasks(cluster); !slices.Equal(after, before) {
					t.Errorf("tasks %v run after the outage, expected %v", after, before)
				}
			})
		})
	}
}

func waitForClusterTime(cluster *testcluster.Cluster, instant time.Time) {
	cluster.WaitUntil(func(ctx context.Context) error {
		info, err := cluster.Client.GetCluster(ctx)
		if err == nil && info.TimeMs < instant.UnixMilli() {
			return fmt.Errorf("cluster time is %d ms, expected at least %d", info.TimeMs, instant.UnixMilli())
		}
		return err
	})
}
