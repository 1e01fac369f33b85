package client

import (
	"bytes"
	"cmp"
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
// It refuses a write that fails CheckSecretWrite. If labels has api.FingerprintLabel, that label gets the fingerprint of value,
// so pass the current labels of a stack's secret: its next deploy then recognizes value.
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
	put := &api.PutSecret{Name: name, Mode: mode, Labels: slices.Clone(labels)}
	var err error
	if index := slices.IndexFunc(labels, func(label *api.Label) bool { return label.GetKey() == api.FingerprintLabel }); index >= 0 {
		fingerprint := &api.Label{Key: api.FingerprintLabel}
		put.Labels[index] = fingerprint
		put.Payload, put.Shares, fingerprint.Value, err = secret.SealWithFingerprint(name, value, trust.Current(), trust.Genesis().RecoveryKey)
	} else {
		put.Payload, put.Shares, err = secret.Seal(name, value, trust.Current(), trust.Genesis().RecoveryKey)
	}
	if err != nil {
		return nil, err
	}
	return &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: put}}, nil
}

// ReshareSecrets gives the current managers shares of every secret version that has no usable ones, as after a restore or a
// replacement with VoidableSecrets, and returns the number of those versions. recoveryKey never leaves the process.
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
		return errors.New("splitting the secrets afresh requires the recovery key")
	}
	if trust := c.Trust(); !bytes.Equal(recoveryKey.PublicKey().Bytes(), trust.Genesis().RecoveryKey) {
		return fmt.Errorf("the recovery key is not that of cluster %s", trust.ClusterID())
	}
	return nil
}

// sharedVersion is a version of a secret, or of a removed one, of which the managers need shares.
type sharedVersion struct {
	*api.SecretVersionInfo
	name      string
	isRemoved bool
	// isNewest is set for the version that new tasks get.
	isNewest bool
}

func (v sharedVersion) String() string {
	if v.isRemoved {
		return fmt.Sprintf("the removed secret %q", v.name)
	}
	return fmt.Sprintf("version %d of secret %q", v.Version, v.name)
}

// hasSharesFor includes void shares.
func (v sharedVersion) hasSharesFor(managers *certificate.Managers) bool {
	setHash := managers.Hash()
	return slices.ContainsFunc(v.ManagerSetHashes, func(hash []byte) bool { return bytes.Equal(hash, setHash[:]) })
}

func (v sharedVersion) makeReshare(shares *api.SecretShares) *api.Operation {
	reshare := &api.ReshareSecret{Name: v.name, Version: v.Version, Shares: shares, Digest: v.Digest, IsRemoved: v.isRemoved}
	return &api.Operation{Kind: &api.Operation_ReshareSecret{ReshareSecret: reshare}}
}

func appendSharedVersions(versions []sharedVersion, info *api.SecretInfo, isRemoved bool) []sharedVersion {
	for index, version := range info.GetVersions() {
		versions = append(versions, sharedVersion{version, info.Name, isRemoved, !isRemoved && index == len(info.Versions)-1})
	}
	return versions
}

// listSharedVersions returns the versions of at most limit secrets and as many removed ones, or of all for the limit 0, and the
// height of its last read.
func (c *Client) listSharedVersions(ctx context.Context, limit uint32) (versions []sharedVersion, height uint64, err error) {
	result, _, err := c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_SECRETS, Limit: limit})
	if err != nil {
		return nil, 0, fmt.Errorf("list the secrets: %w", err)
	}
	for _, info := range result.Secrets {
		versions = appendSharedVersions(versions, info, false)
	}
	// Below the feature level of tombstones, their query is invalid.
	result, height, err = c.Read(ctx, &api.Query{Kind: api.QueryKind_QUERY_KIND_REMOVED_SECRETS, Limit: limit})
	if err != nil && GetResultCode(err) != api.ResultCode_RESULT_CODE_INVALID {
		return nil, 0, fmt.Errorf("list the removed secrets: %w", err)
	}
	for _, tombstone := range result.GetTombstones() {
		versions = appendSharedVersions(versions, tombstone.Secret, true)
	}
	return versions, height, nil
}

// storeShares executes operations, which are ReshareSecrets, in as many commands as they need, and returns how many have applied.
func (c *Client) storeShares(ctx context.Context, operations []*api.Operation) (count int, err error) {
	for chunk := range slices.Chunk(operations, maxReshareOperations) {
		if err := c.Execute(ctx, chunk...).Err; err != nil {
			return count, fmt.Errorf("store new shares: %w", err)
		}
		count += len(chunk)
	}
	return count, nil
}

// isChangedSecretError reports whether storeShares has failed with err because a secret has changed since it was listed.
func isChangedSecretError(err error) bool {
	code := GetResultCode(err)
	return code == api.ResultCode_RESULT_CODE_NOT_FOUND || code == api.ResultCode_RESULT_CODE_CONFLICT
}

// reshareSecrets stores shares for managers. It lists the secrets again if one is removed meanwhile.
// onMalformed is passed to splitSecrets.
func (c *Client) reshareSecrets(ctx context.Context, recoveryKey hpke.PrivateKey, managers *certificate.Managers, onMalformed func(error)) (count int, err error) {
	for range maxAttempts {
		versions, _, readErr := c.listSharedVersions(ctx, 0)
		if readErr != nil {
			return count, readErr
		}
		// One malformed secret must not keep the others unreadable.
		operations, splitErr := c.splitSecrets(versions, recoveryKey, managers, onMalformed)
		var storedCount int
		storedCount, err = c.storeShares(ctx, operations)
		if count += storedCount; !isChangedSecretError(err) {
			return count, cmp.Or(err, splitErr)
		}
	}
	return count, err
}

// splitSecrets returns an operation for each version that lacks usable shares for managers, and an error for those that
// cannot be split. If onMalformed is not nil, it receives those errors instead, and the versions get void shares.
// So does a superseded or removed version, without an error, because no new task needs it.
func (c *Client) splitSecrets(
	versions []sharedVersion, recoveryKey hpke.PrivateKey, managers *certificate.Managers, onMalformed func(error),
) ([]*api.Operation, error) {
	var operations []*api.Operation
	var failures []error
	for _, version := range versions {
		hasShares := version.hasSharesFor(managers)
		if hasShares && !version.HasVoidShares {
			continue
		}
		if err := c.checkRecoveryKey(recoveryKey); err != nil {
			return nil, err
		}
		shares, err := secret.Reshare(recoveryKey, version.name, version.SecretVersionInfo, managers)
		if err != nil {
			err = fmt.Errorf("%w: it is malformed, or sealed to an earlier recovery key", err)
			if onMalformed != nil {
				onMalformed(err)
			} else if version.isNewest {
				failures = append(failures, fmt.Errorf("%w, so update or remove it", err))
				continue
			}
			if hasShares {
				continue
			}
			shares = secret.CreateVoidShares(managers)
		}
		operations = append(operations, version.makeReshare(shares))
	}
	return operations, errors.Join(failures...)
}
