package client

import (
	"bytes"
	"context"
	"crypto/hpke"
	"errors"
	"fmt"
	"slices"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
)

// PutSecret encrypts value, and stores it as the newest version of the secret name. No manager sees the value.
// If the manager set changes before the command executes, PutSecret seals the value again for the new set.
// It refuses a write that fails CheckSecretWrite.
func (c *Client) PutSecret(ctx context.Context, name string, value []byte, mode api.WriteMode, labels []*api.Label) Outcome {
	return c.PutSecretIf(ctx, nil, name, value, mode, labels)
}

// PutSecretIf is PutSecret with the preconditions of SubmitIf.
func (c *Client) PutSecretIf(
	ctx context.Context, preconditions *api.Preconditions, name string, value []byte, mode api.WriteMode, labels []*api.Label,
) Outcome {
	for {
		if err := c.WaitUntilReady(ctx); err != nil {
			return newRefusedOutcome(err)
		}
		operation, err := c.SealSecret(name, value, mode, labels)
		if err != nil {
			return newRefusedOutcome(err)
		}
		if mode != api.WriteMode_WRITE_MODE_CREATE {
			// If the cluster rejects the check's query, its result for the command says why.
			err := c.CheckSecretWrite(ctx, name)
			if _, isRejected := errors.AsType[*RejectedError](err); err != nil && !isRejected {
				return newRefusedOutcome(err)
			}
		}
		outcome := c.ExecuteIf(ctx, preconditions, operation)
		if outcome.Result.GetCode() != api.ResultCode_RESULT_CODE_WRONG_EPOCH {
			return outcome
		}
		if _, err := c.waitForEpoch(ctx, operation.GetPutSecret().Shares.Epoch+1); err != nil {
			return outcome
		}
	}
}

// SealSecret returns the operation of PutSecret, for a command with several operations. It is sealed to the newest
// manager set that the client knows, and any other set rejects it with RESULT_CODE_WRONG_EPOCH.
func (c *Client) SealSecret(name string, value []byte, mode api.WriteMode, labels []*api.Label) (*api.Operation, error) {
	if len(value) > api.MaxSecretBytes {
		return nil, fmt.Errorf("%w: secret %q has %d bytes, limit %d", ErrTooLarge, name, len(value), api.MaxSecretBytes)
	}
	trust := c.Trust()
	payload, shares, err := secret.Seal(name, value, trust.Current(), trust.Genesis().RecoveryKey)
	if err != nil {
		return nil, err
	}
	put := &api.PutSecret{Name: name, Mode: mode, Payload: payload, Shares: shares, Labels: labels}
	return &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: put}}, nil
}

// ReshareSecrets gives the current managers shares of every secret version that has none for them, as after a
// restore, and returns the number of those versions. recoveryKey never leaves the process.
func (c *Client) ReshareSecrets(ctx context.Context, recoveryKey hpke.PrivateKey) (int, error) {
	current, _, err := c.waitForGrant(ctx)
	if err != nil {
		return 0, err
	}
	return c.reshareSecrets(ctx, recoveryKey, current.trust.Current(), nil)
}

// checkRecoveryKey checks that recoveryKey is the cluster's.
func (c *Client) checkRecoveryKey(recoveryKey hpke.PrivateKey) error {
	if recoveryKey == nil {
		return errors.New("the cluster has secrets or removed ones, and splitting them afresh requires the recovery key")
	}
	if trust := c.Trust(); !bytes.Equal(recoveryKey.PublicKey().Bytes(), trust.Genesis().RecoveryKey) {
		return fmt.Errorf("the recovery key is not that of cluster %s", trust.ClusterID())
	}
	return nil
}

// sharedSecret is a secret, or a removed one, of which the managers need shares.
type sharedSecret struct {
	*api.SecretInfo
	isRemoved bool
}

// listSharedSecrets returns at most limit secrets and as many removed ones, or all for the limit 0.
func (c *Client) listSharedSecrets(ctx context.Context, limit uint32) (secrets []sharedSecret, err error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Limit: limit})
	if err != nil {
		return nil, fmt.Errorf("list the secrets: %w", err)
	}
	for _, info := range result.Secrets {
		secrets = append(secrets, sharedSecret{info, false})
	}
	// Below the feature level of tombstones, their query is invalid.
	result, _, err = c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_REMOVED_SECRETS, Limit: limit})
	if err != nil && GetResultCode(err) != api.ResultCode_RESULT_CODE_INVALID {
		return nil, fmt.Errorf("list the removed secrets: %w", err)
	}
	for _, tombstone := range result.GetTombstones() {
		secrets = append(secrets, sharedSecret{tombstone.Secret, true})
	}
	return secrets, nil
}

// reshareSecrets stores shares for managers. It lists the secrets again if one is removed meanwhile.
// onMalformed is passed to splitSecrets.
func (c *Client) reshareSecrets(ctx context.Context, recoveryKey hpke.PrivateKey, managers *certificate.Managers, onMalformed func(error)) (count int, err error) {
	for range maxAttempts {
		secrets, readErr := c.listSharedSecrets(ctx, 0)
		if readErr != nil {
			return count, readErr
		}
		// One malformed secret must not keep the others unreadable.
		operations, splitErr := c.splitSecrets(secrets, recoveryKey, managers, onMalformed)
		err = nil
		for chunk := range slices.Chunk(operations, maxReshareOperations) {
			if err = c.Execute(ctx, chunk...).Err; err != nil {
				break
			}
			count += len(chunk)
		}
		if err == nil {
			return count, splitErr
		}
		if code := GetResultCode(err); code != api.ResultCode_RESULT_CODE_NOT_FOUND && code != api.ResultCode_RESULT_CODE_CONFLICT {
			break
		}
	}
	return count, fmt.Errorf("store new shares: %w", err)
}

// splitSecrets returns an operation for each version that lacks shares for managers, and an error for those that
// cannot be split. If onMalformed is not nil, it receives those errors instead, and the versions get void shares.
// So does a superseded or removed version, without an error, because no new task needs it.
func (c *Client) splitSecrets(
	secrets []sharedSecret, recoveryKey hpke.PrivateKey, managers *certificate.Managers, onMalformed func(error),
) ([]*api.Operation, error) {
	var operations []*api.Operation
	var failures []error
	setHash := managers.Hash()
	for _, info := range secrets {
		for index, version := range info.Versions {
			if slices.ContainsFunc(version.ManagerSetHashes, func(hash []byte) bool { return bytes.Equal(hash, setHash[:]) }) {
				continue
			}
			if err := c.checkRecoveryKey(recoveryKey); err != nil {
				return nil, err
			}
			shares, err := secret.Reshare(recoveryKey, info.Name, version, managers)
			if err != nil {
				err = fmt.Errorf("%w: it is malformed, or sealed to an earlier recovery key", err)
				if onMalformed != nil {
					onMalformed(err)
				} else if index == len(info.Versions)-1 && !info.isRemoved {
					failures = append(failures, fmt.Errorf("%w, so update or remove it", err))
					continue
				}
				shares = secret.CreateVoidShares(managers)
			}
			reshare := &api.ReshareSecret{Name: info.Name, Version: version.Version, Shares: shares, Digest: version.Digest, IsRemoved: info.isRemoved}
			operations = append(operations, &api.Operation{Kind: &api.Operation_ReshareSecret{ReshareSecret: reshare}})
		}
	}
	return operations, errors.Join(failures...)
}
