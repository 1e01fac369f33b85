package manager_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/samber/lo"
	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
)

func TestRemovalOfALogReaderIsPushedToTheWorkers(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c := startLimitedKeyCluster(t, start)
		readerKey, err := secret.GenerateSealingKey()
		require.NoError(t, err)
		c.Apply(&api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: "viewer"}}})
		operatorKey := c.viewerKey.Public()
		c.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "reader", Key: operatorKey[:], Role: api.Role_ROLE_DEPLOYER}}})
		grant := &api.GrantLogAccess{Service: "web", ReaderKey: readerKey.PublicKey().Bytes()}
		reader := c.Dial(client.Config{Key: c.viewerKey, Trust: c.Trust})
		require.NoError(t, reader.Execute(t.Context(), &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: grant}}).Err)

		stream, err := c.dialFirstManager(transport.ChannelWorker, c.workerKey)
		require.NoError(t, err)
		var hasReply, hasNotice, hasEmptyNotice atomic.Bool
		go func() {
			for response := new(workerpb.WorkerResponse); stream.Receive(response) == nil; response = new(workerpb.WorkerResponse) {
				switch {
				case response.Heartbeat.GetNumber() != 0:
					hasReply.Store(true)
				case response.Heartbeat.EqualVT(&workerpb.HeartbeatReply{RevokedLogReaders: [][]byte{operatorKey[:]}}):
					hasNotice.Store(true)
				case response.Heartbeat.EqualVT(&workerpb.HeartbeatReply{}):
					hasEmptyNotice.Store(true)
				}
			}
		}()
		c.WaitUntil(func(context.Context) error {
			stream.Send(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1}})
			return lo.Validate(hasReply.Load(), "the worker has no heartbeat reply")
		})
		c.Apply(&api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: "reader"}}})
		c.WaitUntil(func(context.Context) error {
			return lo.Validate(hasNotice.Load(), "the worker has no notice of the removal")
		})
		require.False(t, hasEmptyNotice.Load())
		c.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "reader", Key: operatorKey[:], Role: api.Role_ROLE_DEPLOYER}}})
		c.WaitUntil(func(context.Context) error {
			return lo.Validate(hasEmptyNotice.Load(), "the worker has no notice of the restored rights")
		})
	})
}

func TestManagerThatStartsFromASnapshotListsARemovedLogReader(t *testing.T) {
	t.Parallel()
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		c, operatorKey := startLimitedKeyCluster(t, start), certificate.GenerateKey()
		publicKey, sealingKey := operatorKey.Public(), lo.Must(secret.GenerateSealingKey()).PublicKey().Bytes()
		c.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: &api.Operator{Name: "reader", Key: publicKey[:], Role: api.Role_ROLE_DEPLOYER}}})
		grant := &api.Operation{Kind: &api.Operation_GrantLogAccess{GrantLogAccess: &api.GrantLogAccess{Service: "web", ReaderKey: sealingKey}}}
		require.NoError(t, c.Dial(client.Config{Key: operatorKey, Trust: c.Trust}).Execute(t.Context(), grant).Err)
		c.Apply(&api.Operation{Kind: &api.Operation_RemoveOperator{RemoveOperator: &api.RemoveOperator{Name: "reader"}}})
		// These writes outweigh the interval between snapshots.
		for range 8 {
			payload, shares, err := secret.Seal("large", make([]byte, 400<<10), c.Trust.Current(), sealingKey)
			require.NoError(t, err)
			c.applyOnFirstManager(&api.Operation{Kind: &api.Operation_PutSecret{PutSecret: &api.PutSecret{Name: "large", Payload: payload, Shares: shares}}})
		}
		c.metrics = prometheus.NewRegistry()
		c.Managers[0].Start()
		c.Managers[0].WaitUntilReady()

		stream, err := c.dialFirstManager(transport.ChannelWorker, c.workerKey)
		require.NoError(t, err)
		var reply atomic.Pointer[workerpb.HeartbeatReply]
		go func() {
			for response := new(workerpb.WorkerResponse); stream.Receive(response) == nil; response = new(workerpb.WorkerResponse) {
				if response.Heartbeat.GetNumber() != 0 {
					reply.CompareAndSwap(nil, response.Heartbeat)
				}
			}
		}()
		c.WaitUntil(func(context.Context) error {
			stream.Send(&workerpb.WorkerRequest{Heartbeat: &workerpb.Heartbeat{Number: 1}})
			return lo.Validate(reply.Load() != nil, "the worker has no heartbeat reply")
		})
		require.Equal(t, [][]byte{publicKey[:]}, reply.Load().RevokedLogReaders)
	})
}
