package manager_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// A worker tells only one manager that all its orders have failed, so the leader omits that manager's reports as oversized.
// Those cause empty blocks at the rate of the in-memory links, which would take minutes under the race detector.
//
//test:norace
func TestUnchangedVolumeUpdatesDoNotKeepAManagersReportsOutOfTheBlocks(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		const serviceCount, mountCount = 2, 60
		c, workerKey, storeKey := start(testcluster.Options{}), certificate.GenerateKey(), certificate.GenerateKey()
		c.Apply(&api.Operation{Kind: &api.Operation_AddWorker{AddWorker: &api.AddWorker{Spec: &api.WorkerSpec{
			Name: "faulty", Key: new(workerKey.Public())[:], CpuMillis: 1000, MemoryMib: 1000, Runtime: api.Runtime_RUNTIME_CONTAINER,
		}}}})
		var streams []transport.Stream
		for _, member := range c.Managers {
			c.WaitUntil(func(ctx context.Context) error {
				stream, err := link.Dial(ctx, c.NewNetwork(), transport.ChannelWorker, workerKey, c.Trust, member.Identity)
				if err == nil {
					t.Cleanup(stream.Close)
					streams = append(streams, stream)
					go func() {
						for stream.Receive(&workerpb.WorkerResponse{}) == nil {
							continue
						}
					}()
				}
				return err
			})
		}
		var heartbeatNumber uint64
		updatesByManager := make([][]*statepb.VolumeUpdate, len(streams))
		sendStatus := func() {
			heartbeatNumber++
			for index, stream := range streams {
				stream.Send(&workerpb.WorkerRequest{
					Agent: &workerpb.AgentDescription{InstanceId: 1}, Heartbeat: &workerpb.Heartbeat{Number: heartbeatNumber},
					Volumes: &workerpb.VolumeStatus{
						Store:           &api.VolumeStoreStatus{Key: new(storeKey.Public())[:]},
						PossessionProof: storeKey.ProvePossession(c.Trust.ClusterID(), workerKey.Public()),
						Updates:         updatesByManager[index],
					},
				})
			}
			time.Sleep(time.Second)
		}
		sendStatus()
		sendStatus()
		for serviceIndex := range serviceCount {
			mounts := lo.Times(mountCount, func(index int) *api.Mount {
				return &api.Mount{Source: fmt.Sprint("data-", serviceIndex, "-", index), Target: fmt.Sprint("/data", index)}
			})
			c.Apply(&api.Operation{Kind: &api.Operation_DeployService{DeployService: &api.DeployService{Spec: &api.ServiceSpec{
				Name: fmt.Sprint("db", serviceIndex), Task: &api.TaskSpec{Image: "db@sha256:" + strings.Repeat("a", 64), Container: &api.ContainerSpec{Mounts: mounts}},
			}}}})
		}
		sendStatus()
		assignment, _, _ := c.Managers[0].GetCommittedState().Fleet().GetAssignment(0)
		require.Len(t, assignment.CopyOrders, serviceCount*mountCount)

		// This manager does not lead in the first terms.
		const index = 3
		for _, order := range assignment.CopyOrders {
			updatesByManager[index] = append(updatesByManager[index], &statepb.VolumeUpdate{
				CopyId: order.Marker.CopyId, MarkerVersion: order.Marker.Version, Outcome: statepb.CopyOutcome_COPY_OUTCOME_FAILED,
				Message: strings.Repeat("x", statepb.MaxStatusUpdateMessageBytes),
			})
		}
		sendStatus()
		sequence := c.Managers[0].GetCommittedState().GetReportSequence(index)
		sendStatus()
		sendStatus()
		require.Greater(t, c.Managers[0].GetCommittedState().GetReportSequence(index), sequence, "no report has committed for 2 s")
	})
}
