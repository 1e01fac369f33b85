package compose

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quorate/quorate/api"
	"github.com/quorate/quorate/certificate"
	"github.com/quorate/quorate/internal/secret"
	"github.com/quorate/quorate/internal/state/spec"
)

// ownFingerprintLabel holds the result of computeOwnFingerprint.
const ownFingerprintLabel = "quorate.stack.fingerprint"

// Sealer is what a deploy needs to write secrets.
type Sealer struct {
	// Trust gives the current manager set and the recovery key.
	Trust *certificate.Trust
	// OperatorKey keys the fingerprints that only this operator can test.
	OperatorKey *certificate.PrivateKey
	// CompareValue is client.Client.CompareSecret. It is nil below feature level 3.
	CompareValue func(info *api.SecretInfo, value []byte) (isEqual bool, err error)
}

// computeOwnFingerprint lets a later deploy by the same operator see that a secret still has its value, without
// asking the managers. A plain hash would let a manager guess weak values, so it is keyed. It covers the payload's digest,
// so it stops matching when anything else writes the secret.
func (s Sealer) computeOwnFingerprint(payloadDigest, value []byte) string {
	seed := s.OperatorKey.Seed()
	key := certificate.HashTagged("quorate/stack-fingerprint/v1", seed[:])
	mac := hmac.New(sha256.New, key[:])
	// Digests have a fixed size, so the concatenation is unambiguous.
	mac.Write(payloadDigest)
	mac.Write(value)
	return hex.EncodeToString(mac.Sum(nil))
}

// GetOwningStack returns the stack whose deploy wrote the secret, or "".
func GetOwningStack(info *api.SecretInfo) string {
	return api.GetLabel(info.GetLabels(), api.StackLabel)
}

// ListOwnerLabels returns the labels with which a secret belongs to a stack. There are none for the name "".
func ListOwnerLabels(stackName string) []*api.Label {
	if stackName == "" {
		return nil
	}
	return []*api.Label{{Key: api.StackLabel, Value: stackName}}
}

// buildLabels returns the labels of a version of declared that has the given fingerprint labels.
func buildLabels(stackName string, declared Secret, fingerprints ...*api.Label) ([]*api.Label, error) {
	return spec.NormalizeLabels(slices.Concat(declared.Labels, ListOwnerLabels(stackName), fingerprints))
}

func getNewestVersion(info *api.SecretInfo) *api.SecretVersionInfo {
	if versions := info.GetVersions(); len(versions) > 0 {
		return versions[len(versions)-1]
	}
	return nil
}

// isReleased reports whether a stack deploy wrote the secret, and no stack owns it any more.
func isReleased(info *api.SecretInfo) bool {
	return GetOwningStack(info) == "" && api.GetLabel(info.GetLabels(), ownFingerprintLabel) != ""
}

// isUnchanged reports whether existing, which may be nil, has the labels and the value of declared.
func (s Sealer) isUnchanged(stackName string, declared Secret, existing *api.SecretInfo) (bool, error) {
	if isReleased(existing) {
		stackName = ""
	}
	expectedLabels, err := buildLabels(stackName, declared)
	storedLabels := slices.DeleteFunc(slices.Clone(existing.GetLabels()), func(label *api.Label) bool {
		return label.Key == ownFingerprintLabel || label.Key == api.FingerprintLabel
	})
	if err != nil || !slices.EqualFunc(expectedLabels, storedLabels, (*api.Label).EqualVT) {
		return false, err
	}
	ownFingerprint := s.computeOwnFingerprint(getNewestVersion(existing).GetDigest(), declared.Value)
	switch {
	case !getNewestVersion(existing).IsReadable():
		// After a restore with a new recovery key, no task can read the stored value.
		return false, nil
	case api.GetLabel(existing.Labels, ownFingerprintLabel) == ownFingerprint:
		return true, nil
	case s.CompareValue == nil:
		return false, nil
	}
	return s.CompareValue(existing, declared.Value)
}

// findUnchangedSecrets returns, for each of s.Secrets, whether the deploy need not write it.
func (s *Stack) findUnchangedSecrets(currentByName map[string]*api.SecretInfo, sealer Sealer) ([]bool, error) {
	isUnchanged := make([]bool, len(s.Secrets))
	var comparisons errgroup.Group
	comparisons.SetLimit(maxConcurrentComparisons)
	for index, declared := range s.Secrets {
		if declared.External {
			continue
		}
		comparisons.Go(func() (err error) {
			isUnchanged[index], err = sealer.isUnchanged(s.Name, declared, currentByName[declared.Name])
			if err != nil {
				return fmt.Errorf("secret %q: %w", declared.Name, err)
			}
			return nil
		})
	}
	return isUnchanged, comparisons.Wait()
}

// planSecrets adds a write for each secret that may differ, and returns the newest versions after the deploy.
func (s *Stack) planSecrets(plan *Plan, current []*api.SecretInfo, sealer Sealer) (map[string]uint64, error) {
	currentByName := map[string]*api.SecretInfo{}
	for _, info := range current {
		currentByName[info.GetName()] = info
	}
	isUnchanged, err := s.findUnchangedSecrets(currentByName, sealer)
	if err != nil {
		return nil, err
	}
	newestVersions := map[string]uint64{}
	for index, declared := range s.Secrets {
		existing := currentByName[declared.Name]
		newestVersions[declared.Name] = getNewestVersion(existing).GetVersion()
		plan.Preconditions.ExpectSecret(declared.Name, existing)
		switch {
		case declared.External && existing == nil:
			return nil, newMissingSecretError(declared.Name)
		case declared.External:
			if GetOwningStack(existing) == s.Name && !slices.Contains(s.undeclaredSecrets, declared.Name) {
				release := &api.ReleaseSecret{Name: declared.Name}
				plan.Operations = append(plan.Operations, &api.Operation{Kind: &api.Operation_ReleaseSecret{ReleaseSecret: release}})
				plan.Changes = append(plan.Changes, Change{Kind: KindSecret, Name: declared.Name, Action: ActionRelease})
			}
			continue
		case isReleased(existing) && isUnchanged[index]:
			// Nothing is written, so the secret stays without an owner.
		case existing != nil && GetOwningStack(existing) != s.Name:
			return nil, newMismatchError("secret %q exists and does not belong to stack %q: declare it with `external: true`, or remove it", declared.Name, s.Name)
		}
		change := Change{Kind: KindSecret, Name: declared.Name, Action: ActionUnchanged}
		if !isUnchanged[index] {
			put, err := sealer.sealSecret(s.Name, declared)
			if err != nil {
				return nil, fmt.Errorf("secret %q: %w", declared.Name, err)
			}
			change.Action, put.Mode = ActionUpdate, api.WriteMode_WRITE_MODE_UPDATE
			if existing == nil {
				change.Action, put.Mode = ActionCreate, api.WriteMode_WRITE_MODE_CREATE
			}
			plan.Operations = append(plan.Operations, &api.Operation{Kind: &api.Operation_PutSecret{PutSecret: put}})
			newestVersions[declared.Name]++
		}
		plan.Changes = append(plan.Changes, change)
	}
	for _, info := range current {
		if _, isDeclared := newestVersions[info.Name]; !isDeclared && GetOwningStack(info) == s.Name && len(plan.Preconditions.Stacks) > 0 {
			plan.Preconditions.ExpectSecret(info.Name, info)
		}
	}
	return newestVersions, nil
}

func (s Sealer) sealSecret(stackName string, declared Secret) (*api.PutSecret, error) {
	payload, shares, sharedFingerprint, err := secret.SealWithFingerprint(
		declared.Name, declared.Value, s.Trust.Current(), s.Trust.Genesis().GetRecoveryKey())
	if err != nil {
		return nil, err
	}
	digest := secret.Digest(payload)
	fingerprints := []*api.Label{{Key: ownFingerprintLabel, Value: s.computeOwnFingerprint(digest[:], declared.Value)}}
	// Below feature level 3, the managers cannot compare a value with this fingerprint.
	if s.CompareValue != nil {
		fingerprints = append(fingerprints, &api.Label{Key: api.FingerprintLabel, Value: sharedFingerprint})
	}
	labels, err := buildLabels(stackName, declared, fingerprints...)
	return &api.PutSecret{Name: declared.Name, Payload: payload, Shares: shares, Labels: labels}, err
}
