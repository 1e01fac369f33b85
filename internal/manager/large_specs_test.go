package manager_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/delta"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

const largeServiceCount, largeSpecBytes = 10, 100_000

// deployLargeServices adds services without replicas, and returns the operations that give each of them replicas.
func deployLargeServices(c *testcluster.Cluster) (listScaleOperations func(replicas uint32) []*api.Operation) {
	var deploys []*api.Operation
	for index := range largeServiceCount {
		operation := newDeployOperation(0)
		spec := operation.GetDeployService().Spec
		spec.Name, spec.Task.Env = fmt.Sprint("large-", index), []string{fmt.Sprint("A=", index, strings.Repeat("x", largeSpecBytes))}
		deploys = append(deploys, operation)
	}
	c.Apply(deploys...)
	return func(replicas uint32) []*api.Operation {
		return lo.Map(deploys, func(deploy *api.Operation, _ int) *api.Operation {
			scale := &api.ScaleService{Name: deploy.GetDeployService().Spec.Name, Replicas: replicas}
			return &api.Operation{Kind: &api.Operation_ScaleService{ScaleService: scale}}
		})
	}
}

// A manager pauses the pushes to a worker for as long as its last message takes at the worker's share of bytes.
func TestSmallSpecDoesNotWaitForTheLargeSpecsOfOtherServices(t *testing.T) {
	const maxPushBytes, totalBytes = 200 << 10, largeServiceCount * largeSpecBytes
	for name, supportsDeferredSpecs := range map[string]bool{"current agent": true, "earlier agent": false} {
		t.Run(name, func(t *testing.T) {
			c := startLimitedKeyCluster(t)
			listScaleOperations := deployLargeServices(c.Cluster)
			stream := lo.Must(c.dialFirstManager(transport.ChannelWorker, c.workerKey))
			defer time.AfterFunc(testcluster.Timeout, stream.Close).Stop()
			var base delta.Base
			receiveSpecs := func() (specs [][]byte, size int) {
				response := &workerpb.WorkerResponse{}
				size, err := link.ReceiveBounded(stream, response)
				require.NoError(t, err)
				require.NoError(t, base.Expand(response, api.MaxMessageBytes))
				stream.Send(&workerpb.WorkerRequest{
					ProbeReply: response.Probe, Heartbeat: &workerpb.Heartbeat{}, Status: &workerpb.WorkerStatus{ChangeCounter: 1 << 40},
				})
				return append(response.AssignmentUpdate.GetSpecs(), response.DeferredSpecs...), size
			}
			stream.Send(&workerpb.WorkerRequest{SupportsDeferredSpecs: supportsDeferredSpecs, Heartbeat: &workerpb.Heartbeat{AcceptsPush: true}})
			for specs := [][]byte(nil); len(specs) == 0; {
				specs, _ = receiveSpecs()
			}

			small := newDeployOperation(1)
			small.GetDeployService().Spec.Name, small.GetDeployService().Spec.Task.Image = "small", "small"
			c.Apply(append(listScaleOperations(1), small)...)
			received, largestSize, bytesUntilSmall := map[certificate.Hash]bool{}, 0, 0
			for receivedBytes := 0; len(received) < largeServiceCount+1; {
				specs, size := receiveSpecs()
				receivedBytes, largestSize = receivedBytes+size, max(largestSize, size)
				for _, encoded := range specs {
					hash := certificate.HashTaskSpec(encoded)
					require.False(t, received[hash], "a spec of %d bytes has been repeated", len(encoded))
					received[hash] = true
					if len(encoded) < largeSpecBytes {
						bytesUntilSmall = receivedBytes
					}
				}
			}
			if supportsDeferredSpecs {
				require.Less(t, largestSize, maxPushBytes)
				require.Less(t, bytesUntilSmall, maxPushBytes)
			} else {
				require.Greater(t, largestSize, totalBytes)
			}
		})
	}
}

func TestTasksWithDeferredSpecsStart(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{Workers: 1, Concentrators: 1})
	listScaleOperations := deployLargeServices(c)
	// A change can arrive before the deferred specs of its predecessor.
	for _, replicas := range []uint32{1, 0, 1, 2} {
		c.Apply(listScaleOperations(replicas)...)
	}
	for index := range largeServiceCount {
		c.WaitForService(fmt.Sprint("large-", index), 2)
	}
}
