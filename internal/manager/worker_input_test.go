package manager_test

import (
	"bytes"
	"context"
	"testing"

	"github.com/samber/lo"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/statepb"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

// addUnknownFields adds a field that no schema has to message, and to each message in it.
func addUnknownFields(message protoreflect.Message) {
	const unknownNumber = 999
	message.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, unknownNumber, protowire.VarintType), 1))
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil:
		case field.IsList():
			for index := range value.List().Len() {
				addUnknownFields(value.List().Get(index).Message())
			}
		default:
			addUnknownFields(value.Message())
		}
		return true
	})
}

// A faulty worker sends such fields, and so does one of a later release. A report must not repeat them.
func TestObservationsWithUnknownFieldsCommit(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startLimitedKeyCluster(t, start)
		readAll := func(ctx context.Context, kind api.QueryKind) *api.QueryResult {
			result, _, err := c.Client.Read(ctx, &api.Query{Kind: kind})
			require.NoError(t, err)
			return result
		}
		taskID := readAll(t.Context(), api.QueryKind_QUERY_KIND_TASKS).Tasks[0].Id
		tunnel := &api.WorkerTunnel{PublicKey: bytes.Repeat([]byte{7}, 32), Port: 51820, AppliedKind: api.TunnelKind_TUNNEL_KIND_WIREGUARD}
		problem := &api.WorkerProblem{Message: "the disk is full"}
		request := &workerpb.WorkerRequest{
			Agent:     &workerpb.AgentDescription{Tunnel: tunnel.CloneVT()},
			Heartbeat: &workerpb.Heartbeat{Number: 1, Problem: problem.CloneVT()},
			Status:    &workerpb.WorkerStatus{StatusUpdates: []*statepb.TaskStatusUpdate{{TaskId: taskID, Started: true, Healthy: true}}},
		}
		addUnknownFields(request.ProtoReflect())
		var streams []transport.Stream
		for _, member := range c.Managers {
			c.WaitUntil(func(ctx context.Context) error {
				stream, err := link.Dial(ctx, c.NewNetwork(), transport.ChannelWorker, c.workerKey, c.Trust, member.Identity)
				if err == nil {
					t.Cleanup(stream.Close)
					streams = append(streams, stream)
				}
				return err
			})
		}
		c.WaitUntil(func(ctx context.Context) error {
			for _, stream := range streams {
				stream.Send(request)
			}
			worker := readAll(ctx, api.QueryKind_QUERY_KIND_WORKERS).Workers[0]
			task := readAll(ctx, api.QueryKind_QUERY_KIND_TASKS).Tasks[0]
			isApplied := worker.Tunnel.EqualVT(tunnel) && worker.Problem.EqualVT(problem) && task.State == api.TaskState_TASK_STATE_RUNNING
			return lo.Validate(isApplied, "the state has worker %v and task %v", worker, task)
		})
	})
}
