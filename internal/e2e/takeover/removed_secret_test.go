package takeover

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/wire/link"
	"github.com/quorate/quorate/internal/wire/transport"
	"github.com/quorate/quorate/internal/wire/workerpb"
	"github.com/quorate/quorate/internal/worker"
)

// countReleasedShares asks each honest manager for its share of the secret with workerKey, until one does not respond to that.
func (s *scenario) countReleasedShares(ctx context.Context, workerKey *certificate.PrivateKey) (count int, err error) {
	for index, target := range s.Trust.Current().Set().Managers {
		if index == stolenIndex {
			continue
		}
		stream, err := link.Dial(ctx, transport.NewNetwork(nil), transport.ChannelWorker, workerKey, s.Trust, target)
		if err != nil {
			return count, err
		}
		stream.Send(&workerpb.WorkerRequest{Secret: &workerpb.SecretRequest{Id: 1, Name: secretName, Version: 1}})
		stopClosing := context.AfterFunc(ctx, stream.Close)
		response := &workerpb.WorkerResponse{}
		for err == nil && response.Secret == nil {
			response = &workerpb.WorkerResponse{}
			err = stream.Receive(response)
		}
		stopClosing()
		if stream.Close(); err != nil {
			return count, err
		}
		if len(response.Secret.Share) > 0 {
			count++
		}
	}
	return count, nil
}

func TestStolenManagerGainsNothingFromARemovedSecret(t *testing.T) {
	t.Parallel()
	s := startScenario(t)
	s.populate()
	stored, ctx := s.findRecordedSecret(), t.Context()
	s.Apply(api.MakeServiceRemoval(secretService), api.MakeSecretRemoval(secretName))
	tombstones, err := s.Client.ListRemovedSecrets(ctx, "")
	require.NoError(t, err)

	// The attacker needs a second share. It cannot restore the secret, and a worker that it also holds gets none.
	stolenKey := s.stolenKeys.Signing
	s.proposeCommands("is not signed by", s.signSession(s.operatorKey.Public(), stolenKey, tombstones[0].MakeRestore())...)
	s.requireRefusal(transport.ChannelWorker, transport.ChannelClient)
	colluder := s.Workers[0]
	colluder.Stop()
	identity, err := worker.LoadIdentity(colluder.DataDirectory)
	require.NoError(t, err)
	s.WaitUntil(func(ctx context.Context) error {
		count, err := s.countReleasedShares(ctx, identity.Key)
		require.Zero(t, count, "shares of a removed secret")
		return err
	})
	colluder.Start()

	// The replacement splits the tombstone's key afresh.
	successor := s.replaceManager(s.Managers[stolenIndex])
	_, operation := s.findRecordedCommand(func(operation *api.Operation) bool { return operation.GetReshareSecret().GetIsRemoved() })
	oldShares, _ := s.openShares(stored.Payload, stored.Shares, s.stolenKeys)
	for _, member := range append(slices.Delete(slices.Clone(s.Managers[:certificate.ManagerCount]), stolenIndex, stolenIndex+1), successor) {
		s.WaitUntil(func(context.Context) error {
			shares, count := s.openShares(stored.Payload, operation.GetReshareSecret().Shares, s.loadKeys(member))
			if count == 0 {
				return errors.New("the manager has not erased its keys of epoch 1")
			}
			shares[stolenIndex] = oldShares[stolenIndex]
			require.False(t, s.revealsSecret(stored.Payload, shares), "the old share and that of %s reveal the secret", member.Identity.Name)
			return nil
		})
	}

	// A restarted agent has no cached value, so the tasks start only if the new shares work.
	for _, running := range s.Workers {
		running.Start()
	}
	require.NoError(t, s.Client.RestoreService(ctx, secretService).Err)
	s.WaitForService(secretService, secretReplicas)
}
