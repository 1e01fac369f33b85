package manager

import (
	"context"
	"errors"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

// compareSecret returns this manager's part of the comparison that the operator with key has requested.
func (m *Manager) compareSecret(
	ctx context.Context, key certificate.PublicKey, request *api.SecretComparison,
) ([]byte, error) {
	// Each response lets the operator test one guess, and is in no event. It is therefore slow, and logged.
	if err := m.resources.secretComparisons.ChargeAndWait(ctx, key, 1); err != nil {
		return nil, err
	}
	status, committed := m.replica.GetStatus(), m.states.GetLatest().State
	managers := status.Trust.Current()
	if status.Index < 0 || committed.Managers().Epoch != managers.Epoch() {
		return nil, errors.New("this manager holds no shares of the current epoch")
	}
	digest, sealed, err := committed.GetShareForComparison(key, request.Name, request.Version, status.Index)
	if err != nil {
		return nil, err
	}
	m.config.Logger.Info("comparing the value of a secret", "secret", request.Name, "key", key)
	// A share that is absent or does not open gives an empty response, which matches nothing: the secret needs a new value.
	share, _ := secret.OpenShare(status.Keys.Sealing, managers, status.Index, request.Name, digest, sealed)
	if share == nil {
		return nil, nil
	}
	return secret.EvaluateComparison(share, request.BlindedValue)
}
