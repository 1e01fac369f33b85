package manager

import (
	"context"
	"errors"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/internal/secret"
)

// compareSecret returns this manager's part of the comparison that client has requested.
func (m *Manager) compareSecret(ctx context.Context, client *clientStream, request *api.SecretComparison) ([]byte, error) {
	key := client.stream.PeerKey()
	// Each response lets the operator test one guess, and is in no event. It is therefore slow, and logged.
	if err := m.resources.secretComparisons.ChargeAndWait(ctx, key, 1); err != nil {
		return nil, err
	}
	status, committed := m.replica.GetStatus(), m.states.GetLatest().State
	managers := status.Trust.Current()
	// The shares of two epochs do not combine, so the client would take an equal value for a different one.
	if status.Index < 0 || committed.Managers().Epoch != client.epoch || managers.Epoch() != client.epoch {
		return nil, errors.New("this manager holds no shares of the client's epoch")
	}
	digest, sealed, err := committed.GetShareForComparison(key, request.Name, request.Version, status.Index)
	if err != nil {
		return nil, err
	}
	m.config.Logger.Info("comparing the value of a secret", "secret", request.Name, "key", key)
	share, _ := secret.OpenShare(status.Keys.Sealing, managers, status.Index, request.Name, digest, sealed)
	return secret.EvaluateComparison(share, request.BlindedValue)
}
