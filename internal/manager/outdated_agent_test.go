package manager_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestAgentThatPredatesStoresGetsNoLeaseForAWorkerWithOne(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := startProbedCluster(t, start)
		newProbe := func(architecture string, volumes *workerpb.VolumeStatus) probe {
			return newWorkerProbe(&workerpb.WorkerRequest{
				Agent:     &workerpb.AgentDescription{Runtime: api.Runtime_RUNTIME_CONTAINER.Enum(), Architecture: architecture},
				Heartbeat: &workerpb.Heartbeat{Number: 1}, Volumes: volumes,
			}, hasHeartbeatReply)
		}
		earlierAgent, currentAgent := newProbe("", nil), newProbe("amd64", &workerpb.VolumeStatus{Store: &api.VolumeStoreStatus{Problem: "no disk"}})
		cluster.waitForResponses(earlierAgent)
		cluster.WaitUntil(func(ctx context.Context) error {
			cluster.waitForResponses(currentAgent)
			result, _, err := cluster.Client.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_WORKERS})
			if err == nil && result.Workers[0].VolumeStore == nil {
				return errors.New("the store is not confirmed")
			}
			return err
		})
		time.Sleep(time.Second)
		for index := range certificate.ManagerCount {
			require.Error(t, cluster.sendProbe(index, earlierAgent, time.Second))
			require.ErrorContains(t, cluster.sendProbe(index, earlierAgent, time.Second), "upgrade the agent")
		}
		cluster.waitForResponses(currentAgent)
	})
}
