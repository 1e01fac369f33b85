package client_test

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/client"
	"github.com/quorate/quorate/internal/verify/knownissue"
	"github.com/quorate/quorate/internal/verify/testcluster"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
)

// commandDelayingNetwork sends each command only after waitForRelease has returned.
type commandDelayingNetwork struct {
	transport.Network
	waitForRelease func()
}

func (n commandDelayingNetwork) Dial(ctx context.Context, address string, channel transport.Channel, key *certificate.PrivateKey) (transport.Stream, error) {
	stream, err := n.Network.Dial(ctx, address, channel, key)
	if err != nil {
		return nil, err
	}
	return &commandDelayingStream{stream, n.waitForRelease}, nil
}

type commandDelayingStream struct {
	transport.Stream
	waitForRelease func()
}

func (s *commandDelayingStream) Send(message api.Message) {
	request, _ := message.(*api.ClientRequest)
	if len(request.GetCommands()) == 0 {
		s.Stream.Send(message)
		return
	}
	request = request.CloneVT()
	go func() {
		s.waitForRelease()
		s.Stream.Send(request)
	}()
}

func TestDelayedReplacementDoesNotTargetTheSuccessor(t *testing.T) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		oldName := cluster.Managers[0].Identity.Name
		held, delayedErrors := make(chan struct{}), make(chan error, 1)
		notifyHeld := sync.OnceFunc(func() { close(held) })
		holdCtx, release := context.WithCancel(t.Context())
		defer release()
		network := commandDelayingNetwork{cluster.NewNetwork(), func() { notifyHeld(); <-holdCtx.Done() }}
		delayed := cluster.Dial(cluster.AdminConfig, link.WithNetwork[client.Option](network))
		delayedOptions := client.ReplaceOptions{OldName: oldName, Newcomer: cluster.AddLearner().Identity}
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		go func() { delayedErrors <- delayed.ReplaceManager(ctx, delayedOptions) }()
		<-held
		require.NoError(t, cluster.Client.ReplaceManager(ctx, client.ReplaceOptions{
			OldName: oldName, Newcomer: cluster.AddLearner().Identity,
			Progress: func(step string) {
				if strings.Contains(step, "has begun") {
					release()
				}
			},
		}))
		delayedErr := <-delayedErrors
		require.True(t, client.IsPreconditionFailure(delayedErr), "error: %v", delayedErr)
		info, err := cluster.Client.GetCluster(t.Context())
		require.NoError(t, err)
		require.Nil(t, info.Replacement)
		require.EqualValues(t, 2, info.Managers.Epoch)
	})
}

// runAfterDelayedLevel3Replacement runs test once a replacement without Preconditions.epoch has been delayed past another.
func runAfterDelayedLevel3Replacement(t *testing.T, threshold uint32, test func(*testing.T, *testcluster.Cluster)) {
	testcluster.RunOnVirtualTime(t, func(t *testing.T, start testcluster.StartFunc) {
		cluster := start(testcluster.Options{})
		key := certificate.GenerateKey().Public()
		second := &api.Operator{Name: "second", Role: api.Role_ROLE_ADMIN, Key: key[:]}
		cluster.Apply(&api.Operation{Kind: &api.Operation_AddOperator{AddOperator: second}})
		oldName := cluster.Managers[0].Identity.Name
		held, delayedErrors := make(chan struct{}), make(chan error, 1)
		notifyHeld := sync.OnceFunc(func() { close(held) })
		holdCtx, release := context.WithCancel(t.Context())
		defer release()
		network := commandDelayingNetwork{cluster.NewNetwork(), func() { notifyHeld(); <-holdCtx.Done() }}
		delayed := cluster.Dial(cluster.AdminConfig, link.WithNetwork[client.Option](network))
		delayedOptions := client.ReplaceOptions{OldName: oldName, Newcomer: cluster.AddLearner().Identity}
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
		defer cancel()
		go func() { delayedErrors <- delayed.BeginReplacementAtLevel3(ctx, delayedOptions) }()
		<-held
		require.NoError(t, cluster.Client.ReplaceManager(ctx, client.ReplaceOptions{OldName: oldName, Newcomer: cluster.AddLearner().Identity}))
		cluster.Apply(&api.Operation{Kind: &api.Operation_SetApprovalThreshold{SetApprovalThreshold: &api.SetApprovalThreshold{Threshold: threshold}}})
		release()
		require.ErrorContains(t, <-delayedErrors, "another replacement has")
		test(t, cluster)
	})
}

func TestDelayedProposalOfAReplacementIsWithdrawn(t *testing.T) {
	runAfterDelayedLevel3Replacement(t, 2, func(t *testing.T, cluster *testcluster.Cluster) {
		result, _, err := cluster.Client.Read(t.Context(), &api.Query{Kind: api.QueryKind_QUERY_KIND_PROPOSALS})
		require.NoError(t, err)
		require.Empty(t, result.Proposals)
	})
}

func TestDelayedReplacementWithoutAnEpochIsRejected(t *testing.T) {
	var violation error
	runAfterDelayedLevel3Replacement(t, 1, func(t *testing.T, cluster *testcluster.Cluster) {
		info, err := cluster.Client.GetCluster(t.Context())
		require.NoError(t, err)
		if info.Replacement != nil {
			violation = errors.New("the replacement of the successor has begun")
		}
	})
	knownissue.ExpectFailure(t, "TOOL-27", violation)
}
